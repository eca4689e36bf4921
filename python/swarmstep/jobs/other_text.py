"""Checks that more shards suit a job: those that are held out, and those that are added to it."""

import hashlib
import json
from contextlib import suppress
from pathlib import Path
from typing import Any

from .. import _core
from ..errors import JobError
from . import tokenizing
from .cache import Shards
from .description import Index, LanguageModel, token_bytes
from .sources import Unavailable, read_index
from .terminal import say


def check(index: Index, folder: Path, job: LanguageModel) -> None:
    """Raises unless these shards were made as the job's own were, from other text."""
    if _is_same_text(index, folder, job.index):
        raise _trained_on(folder)
    _check_tokenizer(index, job.index, folder)
    if index.tokens_per_row != job.index.tokens_per_row:
        raise JobError(f"the shards in {folder} must be made with the run's --length, {job.index.tokens_per_row}")
    # This takes seconds to import.
    if index.largest_token > job.index.largest_token:
        from . import models

        models.check_rows(models.configure(job.config), index)


def added_in(peers_folder: Path | str | None) -> list[dict[str, Any]]:
    """The data sets that a peer knows to have been added to the job, each with its index's digest and its rows."""
    return [it for it in json.loads(_core.data_sets(str(peers_folder))) if it["index"]] if peers_folder else []


def check_not_added(index: Index, folder: Path, added: list[dict[str, Any]]) -> None:
    """Raises if these shards have the text of one of the `added` data sets."""
    for data in (it for it in added if it["rows"] == index.rows):
        if data["index"] == index.digest():
            raise _trained_on(folder)
        # They may be the same rows in shards of another size.
        for source in data.get("sources", []):
            with suppress(Unavailable):
                if _is_same_text(index, folder, read_index(data["index"], source)):
                    raise _trained_on(folder)
                break


def _trained_on(folder: Path) -> JobError:
    return JobError(f"the run trains on the shards in {folder}: make these from other text")


def _check_tokenizer(index: Index, runs: Index, folder: Path) -> None:
    """A name proves nothing: it is a path on somebody's machine, and may since have been used for another."""
    is_same = _has_same_tokens(index, runs, folder)
    if is_same is None and index.tokenizer == runs.tokenizer:
        say(f"Note: {index.tokenizer} is not here to compare with, and the shards are too old to identify it.")
    elif not is_same or (None not in (index.start, runs.start) and index.start != runs.start):
        raise JobError(
            f"the shards in {folder} must be made with the run's --tokenizer, {runs.tokenizer}, as it was when the "
            "run's shards were made"
        )
    if index.start and runs.start is None:
        say("Note: these shards have start tokens, which the run's older ones lack. That adds to the loss.")


def _has_same_tokens(index: Index, runs: Index, folder: Path) -> bool | None:
    if index.tokenizer_hash and runs.tokenizer_hash:
        return index.tokenizer_hash == runs.tokenizer_hash
    if not index.vocabulary or not runs.vocabulary:
        return None
    if index.vocabulary == runs.vocabulary or index.largest_token == runs.largest_token:
        return index.vocabulary == runs.vocabulary
    # Each hash is of the tokens up to the largest in its own text. So it takes a tokenizer that gives both.
    fits = []
    for name in dict.fromkeys([index.tokenizer, str(folder.parent / index.tokenizer), runs.tokenizer]):
        with suppress(JobError):
            tokenizer = tokenizing.named(name)
            fits.append(all(tokenizer.vocabulary(it.largest_token) == it.vocabulary for it in (index, runs)))
    return any(fits) if fits else None


def _is_same_text(index: Index, folder: Path, runs: Index) -> bool:
    """Whether it has a shard of the run's, or begins as the first. One text has one order, at any size of shard."""
    if set(index.hashes) & set(runs.hashes):
        return True
    shards = Shards(index, [str(folder)], None, 0)
    if index.rows != runs.rows or (rows := shards.rows(range(min(runs.rows, runs.rows_per_shard)))) is None:
        return False
    return hashlib.sha256(rows.astype(f"<u{token_bytes(runs.largest_token)}").tobytes()).hexdigest() == runs.hashes[0]
