"""A job's rows, from shards that are fetched when they are needed, checked by their hashes, and cached."""

import functools
import hashlib
import http.client
import time
import urllib.request
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from .description import Index, shard_name, token_bytes
from .terminal import first_line, say

_SHARDS_IN_MEMORY = 4
_SILENCE_S = 20
_SLOWEST_BYTES_PER_S = 10_000
_FIRST_RETRY_S, _LAST_RETRY_S = 5.0, 600.0
_BETWEEN_WARNINGS_S = 60


class _Unavailable(Exception):
    """A shard cannot be had now."""


def is_url(source: str) -> bool:
    return source.lower().startswith(("http://", "https://"))


class Shards:
    """Reads from the first source that has a shard intact. Downloads stay in `folder`, up to `limit_bytes` of them."""

    def __init__(self, index: Index, sources: Sequence[str], folder: Path, limit_bytes: int) -> None:
        self._index, self._sources, self._folder, self._limit_bytes = index, sources, folder, limit_bytes
        self._shard = functools.lru_cache(_SHARDS_IN_MEMORY)(self._load)
        # For each shard that no source had: when to try again, and how long that wait is.
        self._retries: dict[int, tuple[float, float]] = {}
        self._quiet_until = 0.0

    def rows(self, numbers: Sequence[int]) -> NDArray[np.int64] | None:
        """These rows, or `None` if one is in a shard that cannot be had now."""
        index, kind = self._index, f"<u{token_bytes(self._index.largest_token)}"
        places = [divmod(number, index.rows_per_shard) for number in numbers]
        try:
            rows = [
                np.frombuffer(self._shard(at), kind, index.tokens_per_row, row * index.row_bytes) for at, row in places
            ]
        except _Unavailable:
            return None
        return np.array(rows, np.int64)

    def _load(self, shard: int) -> bytes:
        retry_at, wait_s = self._retries.get(shard, (0.0, _FIRST_RETRY_S / 2))
        if time.monotonic() < retry_at:
            raise _Unavailable
        cached = self._folder / self._index.file_name(shard)
        with suppress(_Unavailable):
            data = _read(self._index, shard, str(self._folder))
            with suppress(OSError):
                cached.touch()
            return data
        problems = []
        for source in self._sources:
            try:
                data = _read(self._index, shard, source)
            except _Unavailable as problem:
                problems.append(f"{source}: {problem}")
                continue
            self._retries.pop(shard, None)
            if is_url(source):
                self._keep(cached, data)
            return data
        now, wait_s = time.monotonic(), min(2 * wait_s, _LAST_RETRY_S)
        self._retries[shard] = now + wait_s, wait_s
        if now >= self._quiet_until:
            self._quiet_until = now + _BETWEEN_WARNINGS_S
            say(
                f"Leaving out the rows of shard {cached.name:.8} for now ({'; '.join(problems)}). That makes "
                f"{len(self._retries)} of {len(self._index.hashes)} shards. If it goes on, tell the organiser."
            )
        raise _Unavailable

    def _keep(self, path: Path, data: bytes) -> None:
        """Makes room by deleting the least recently used. A write that fails or is cut short costs only a download."""
        with suppress(OSError):
            self._folder.mkdir(parents=True, exist_ok=True)
            room = self._limit_bytes - len(data)
            for kept in sorted(self._folder.glob(shard_name("*")), key=lambda it: -it.stat().st_mtime_ns):
                if (room := room - kept.stat().st_size) < 0:
                    kept.unlink()
            if len(data) <= self._limit_bytes:
                path.write_bytes(data)


def _read(index: Index, shard: int, source: str) -> bytes:
    name, length = index.file_name(shard), index.shard_bytes(shard)
    try:
        if is_url(source):
            data = _download(f"{source.rstrip('/')}/{name}", length)
        else:
            with Path(source, name).open("rb") as file:
                data = file.read(length)
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise _Unavailable(getattr(error, "strerror", None) or first_line(error)) from error
    if len(data) != length or hashlib.sha256(data).hexdigest() != index.hashes[shard]:
        raise _Unavailable("its copy is damaged")
    return data


def _download(url: str, length: int) -> bytes:
    """No more than `length` bytes, in bounded time."""
    data, deadline = bytearray(), time.monotonic() + _SILENCE_S + length / _SLOWEST_BYTES_PER_S
    request = urllib.request.Request(url, headers={"User-Agent": "swarmstep"})
    with urllib.request.urlopen(request, timeout=_SILENCE_S) as response:
        while len(data) < length and (more := response.read1(length - len(data))):
            data += more
            if time.monotonic() > deadline:
                raise TimeoutError("the download is too slow")
    return bytes(data)
