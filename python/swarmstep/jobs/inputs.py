"""The files that `swarmstep shard` is to read, whether they are on this machine or on the hub."""

import hashlib
import json
import secrets
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import accumulate
from multiprocessing.pool import ThreadPool
from pathlib import Path

from ..errors import JobError
from . import corpus, hub, splits

_MOST_BYTES_OF_SETTINGS = 1_000_000
"""A larger file on the hub is taken for data, without being fetched to see."""


@dataclass(frozen=True)
class Input:
    path: Path
    size: int
    version: str
    """It changes when the file does."""
    data_set: hub.DataSet | None = None


def find(
    words: list[str], subset: str | None, split: str | None, column: str, read: corpus.Reader, scratch: Path
) -> list[Input]:
    data_sets = {word: hub.DataSet(word, scratch) for word in words if hub.is_address(word)}
    if subset and not data_sets and not any(splits.subsets(Path(word)) for word in words):
        raise JobError("--subset is for a data set whose card lists subsets: otherwise name the subset's folder")
    remote = {file: Input(file, *facts, it) for it in data_sets.values() for file, facts in it.files.items()}

    def read_any(file: Path) -> Iterator[tuple[str, bool]]:
        if file not in remote:
            return read(file)
        return read(_fetch(remote[file])) if remote[file].size <= _MOST_BYTES_OF_SETTINGS else iter([])

    paths = [data_sets[word].matches(subset) if word in data_sets else Path(word) for word in words]
    return [remote.get(file) or _local(file) for file in corpus.files(paths, subset, split, column, read_any)]


def _local(file: Path) -> Input:
    facts = file.stat()
    # A pipe has other text each time.
    return Input(
        file, facts.st_size, f"{file.resolve()} {facts.st_mtime_ns}" if file.is_file() else secrets.token_hex()
    )


def _fetch(input: Input) -> Path:
    if input.data_set is not None:
        input.data_set.download(input.path)
    return input.path


def in_turn(inputs: list[Input]) -> Iterator[Path]:
    """Each file, which is here until the next is asked for. That one is fetched meanwhile."""
    # Unlike an executor's, this thread does not keep the process alive.
    with ThreadPool(1) as thread:

        def ask_for(at: int) -> Callable[[], Path]:
            is_remote = at < len(inputs) and inputs[at].data_set is not None
            return thread.apply_async(_fetch, [inputs[at]]).get if is_remote else lambda: inputs[at].path

        coming = ask_for(0)
        for at, input in enumerate(inputs):
            path, coming = coming(), ask_for(at + 1)
            yield path
            if input.data_set is not None:
                path.unlink()


def part(inputs: list[Input], number: int, parts: int) -> list[Input]:
    """One of so many stretches of about equal size, counted from 1. A file goes where its middle is."""
    ends = list(accumulate(it.size + 1 for it in inputs))
    middles = (2 * end - it.size - 1 for it, end in zip(inputs, ends, strict=True))
    return [it for it, middle in zip(inputs, middles, strict=True) if middle * parts // (2 * ends[-1]) == number - 1]


def listing(inputs: list[Input]) -> str:
    """The same on two machines if they have found the same files, wherever they keep them."""
    facts = [(it.path.name, it.size, it.data_set and it.version) for it in inputs]
    return hashlib.sha256(json.dumps(facts).encode()).hexdigest()
