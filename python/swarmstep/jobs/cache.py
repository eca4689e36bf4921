"""A job's rows, from shards that are fetched when they are needed, checked by their hashes, and cached."""

import functools
import random
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from .description import INDEX_FILE, Index, shard_name, token_bytes
from .sources import Unavailable, is_url, read
from .terminal import say

_SHARDS_IN_MEMORY = 4
_FIRST_RETRY_S, _LAST_RETRY_S = 5.0, 600.0
_FREE_FAILURES_OF_A_SERVER = 3
"""A sound server may lack a few shards."""
_MOST_MISSING = 0.1
"""The share of the shards that a folder may lack, and still stand in for the run's sources."""
_BETWEEN_WARNINGS_S = 60


@dataclass
class Backoff:
    """A wait that doubles with each failure in a row."""

    free_failures: int = 0
    wait_s: float = _FIRST_RETRY_S
    until: float = 0.0

    def fail(self) -> None:
        self.free_failures -= 1
        if self.free_failures < 0:
            self.until, self.wait_s = time.monotonic() + self.wait_s, min(2 * self.wait_s, _LAST_RETRY_S)

    def is_over(self) -> bool:
        return time.monotonic() >= self.until


def folder_in(peers_folder: Path, sources: Sequence[str]) -> Path:
    """Where a peer keeps its downloads. That is never among shards that the user has made, or has named as a source."""
    usual = peers_folder / "shards"
    is_source = any(not is_url(it) and Path(it).resolve() == usual.resolve() for it in sources)
    return peers_folder / "downloaded-shards" if is_source or (usual / INDEX_FILE).exists() else usual


class Shards:
    """Reads from the first source that has a shard intact. Downloads stay in `folder`, up to `limit_bytes` of them."""

    def __init__(self, index: Index, sources: Sequence[str], folder: Path | None, limit_bytes: int) -> None:
        self._index, self._sources, self._folder, self._limit_bytes = index, sources, folder, limit_bytes
        self._names = set(map(shard_name, index.hashes))
        self._shard = functools.lru_cache(_SHARDS_IN_MEMORY)(self._load)
        self._failing_shards = defaultdict[int, Backoff](Backoff)
        self._failing_servers = defaultdict[str, Backoff](lambda: Backoff(_FREE_FAILURES_OF_A_SERVER))
        self._probes = Backoff(_FREE_FAILURES_OF_A_SERVER)
        # Until when each server has asked to be left alone.
        self._busy_until = defaultdict[str, float](float)
        # What last went wrong with each source.
        self._problems: dict[str, str] = {}
        # The shard for which `rows` last failed, and those that failed while others could be had.
        self._wanted, self._lost = 0, set[int]()
        self._quiet_until = defaultdict[str, float](float)
        self._trim(limit_bytes)

    def rows(self, numbers: Sequence[int]) -> NDArray[np.int64] | None:
        """These rows, or `None` if one is in a shard that cannot be had now."""
        index, kind, rows = self._index, f"<u{token_bytes(self._index.largest_token)}", []
        for shard, row in (divmod(number, index.rows_per_shard) for number in numbers):
            try:
                rows.append(np.frombuffer(self._shard(shard), kind, index.tokens_per_row, row * index.row_bytes))
            except Unavailable:
                self._wanted = shard
                return None
        return np.array(rows, np.int64)

    def is_outage(self) -> bool:
        """After `rows` has failed: whether to wait for them, since no other shard can be fetched either. Says which.

        To leave rows out in an outage would use up the pass, and so train on the cached ones again and again.
        """
        shard = self._wanted
        name = f"shard {self._index.hashes[shard]:.8}"
        if shard not in self._lost and not self._has_a_busy_source() and self._has_another(shard):
            # The outage may have ended just now.
            self._failing_shards.pop(shard, None)
            with suppress(Unavailable):
                self._fetch(shard, self._sources)
                return True
            if not self._has_a_busy_source():
                self._lost.add(shard)
        if shard not in self._lost:
            self._warn("Waiting for", f"{name}, as no text can be fetched")
            return True
        self._warn("Leaving out the rows of", f"{name} for now, which makes {len(self._lost)} of {len(self._names)}")
        return False

    def _has_a_busy_source(self) -> bool:
        return any(time.monotonic() < until for until in self._busy_until.values())

    def _has_another(self, shard: int) -> bool:
        """Tries one at random. A folder with only a part of the shards is not asked, as it is like a cache."""
        count = len(self._index.hashes)
        if count == 1 or not self._probes.is_over():
            return False
        places = [it for it in self._sources if is_url(it) or self._is_nearly_whole(it)] or self._sources[-1:]
        try:
            self._fetch((shard + random.randrange(1, count)) % count, places)
        except Unavailable:
            self._probes.fail()
            return False
        self._probes = Backoff(_FREE_FAILURES_OF_A_SERVER)
        return True

    def _is_nearly_whole(self, folder: str) -> bool:
        try:
            missing = self._names - {it.name for it in (*Path(folder).iterdir(), *Path(folder).glob("??/*"))}
        except OSError:
            return False
        return len(missing) <= max(1, _MOST_MISSING * len(self._names))

    def _warn(self, action: str, subject: str) -> None:
        if (now := time.monotonic()) >= self._quiet_until[action]:
            self._quiet_until[action] = now + _BETWEEN_WARNINGS_S
            problems = "; ".join(f"{source}: {problem}" for source, problem in self._problems.items())
            say(f"{action} {subject} ({problems}). If it goes on, tell the organiser.")

    def _load(self, shard: int) -> bytes:
        if shard in self._failing_shards and not self._failing_shards[shard].is_over():
            raise Unavailable
        if self._folder is not None:
            with suppress(Unavailable):
                data = read(self._index, shard, str(self._folder))
                with suppress(OSError):
                    (self._folder / self._index.file_name(shard)).touch()
                return data
        return self._fetch(shard, [it for it in self._sources if self._failing_servers[it].is_over()])

    def _fetch(self, shard: int, sources: Sequence[str]) -> bytes:
        for source in sources:
            if time.monotonic() < self._busy_until[source]:
                continue
            try:
                data = read(self._index, shard, source)
            except Unavailable as problem:
                self._problems[source] = str(problem)
                if problem.wait_s is not None:
                    self._busy_until[source] = time.monotonic() + problem.wait_s
                elif is_url(source):
                    self._failing_servers[source].fail()
                continue
            self._failing_servers.pop(source, None)
            self._failing_shards.pop(shard, None)
            self._lost.discard(shard)
            if is_url(source):
                self._keep(shard, data)
            return data
        # A server that has named a time is asked again just then.
        if not self._has_a_busy_source():
            self._failing_shards[shard].fail()
        raise Unavailable

    def _keep(self, shard: int, data: bytes) -> None:
        """A write that fails or is cut short costs only a download."""
        if self._folder is not None and len(data) <= self._limit_bytes:
            self._trim(self._limit_bytes - len(data))
            with suppress(OSError):
                self._folder.mkdir(parents=True, exist_ok=True)
                (self._folder / self._index.file_name(shard)).write_bytes(data)

    def _trim(self, room_bytes: int) -> None:
        """Deletes the least recently used of this run's shards, and no other file."""
        if self._folder is None:
            return
        with suppress(OSError):
            ours = [it for it in self._folder.iterdir() if it.name in self._names]
            for kept in sorted(ours, key=lambda it: -it.stat().st_mtime_ns):
                if (room_bytes := room_bytes - kept.stat().st_size) < 0:
                    kept.unlink()
