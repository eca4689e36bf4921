"""Cuts files of tokens into rows, and writes those as shards, in one shuffled order."""

import hashlib
from bisect import bisect_right
from collections.abc import Iterator
from contextlib import ExitStack, closing
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from . import synced, workers
from .description import shard_path, token_bytes

_MOST_SHARDS_IN_A_FOLDER = 9_900
"""The model hub takes 10,000 files in one, and a data set has a few of its own."""
_BYTES_PER_TASK = 8_000_000
_MOST_WORKERS = 8
"""More would only wait for the disk."""


@dataclass(frozen=True)
class Shuffle:
    """Peers read neighbouring rows, so the shuffle is made here, once and over all of them."""

    files: list[tuple[Path, int]]
    """Each with its number of tokens. They count as one."""
    width: int
    """The bytes of a token in those."""
    largest_token: int
    tokens_per_row: int
    shard_bytes: int
    folder: Path
    listing: Path
    """A file that gets the path of each shard, below the folder, before that is written."""

    @property
    def rows(self) -> int:
        return sum(tokens for _, tokens in self.files) // self.tokens_per_row

    @property
    def rows_per_shard(self) -> int:
        return max(1, self.shard_bytes // (self.tokens_per_row * token_bytes(self.largest_token)))

    @property
    def is_nested(self) -> bool:
        return self.rows > self.rows_per_shard * _MOST_SHARDS_IN_A_FOLDER

    def write(self, jobs: int, scratch: Path) -> Iterator[str]:
        """Gives the shards' hashes."""
        order = np.arange(self.rows, dtype=np.min_scalar_type(self.rows))
        np.random.default_rng(0).shuffle(order)
        step = self.rows_per_shard * max(1, _BYTES_PER_TASK // self.shard_bytes)
        tasks = (order[start : start + step] for start in range(0, self.rows, step))
        with closing(workers.in_order(self._write_some, tasks, min(jobs, _MOST_WORKERS), scratch)) as results:
            for _, hashes in results:
                yield from hashes

    def _write_some(self, rows: NDArray[np.integer]) -> list[str]:
        hashes, kind = [], f"<u{token_bytes(self.largest_token)}"
        for start in range(0, len(rows), self.rows_per_shard):
            read = b"".join(self._read(rows[start : start + self.rows_per_shard].tolist()))
            data = np.frombuffer(read, f"<u{self.width}").astype(kind).tobytes()
            hashes.append(hashlib.sha256(data).hexdigest())
            path = self.folder / (name := shard_path(hashes[-1], self.is_nested))
            with self.listing.open("a") as listing:
                listing.write(f"\n{name}")
            synced.make_folder(path.parent)
            synced.write(path, data)
        return hashes

    def _read(self, rows: list[int]) -> Iterator[bytes]:
        """Through a memory map, all of the file would come to count as this process's memory."""
        starts = list(accumulate((tokens * self.width for _, tokens in self.files), initial=0))
        with ExitStack() as stack:
            files = [stack.enter_context(path.open("rb", buffering=0)) for path, _ in self.files]
            for row in rows:
                at, end = (it * self.tokens_per_row * self.width for it in (row, row + 1))
                while at < end:
                    file = bisect_right(starts, at) - 1
                    files[file].seek(at - starts[file])
                    if not (data := files[file].read(min(end, starts[file + 1]) - at)):
                        raise OSError(f"{self.files[file][0]} has been cut short")
                    at += len(data)
                    yield data
