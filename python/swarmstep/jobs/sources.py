"""The places that have a job's shards: web servers and folders."""

import hashlib
import http.client
import string
import threading
import time
import urllib.request
from concurrent.futures import Future, wait
from pathlib import Path
from urllib.parse import quote, urlsplit, urlunsplit

from .description import Index
from .terminal import first_line

_SILENCE_S = 20
_SLOWEST_BYTES_PER_S = 10_000


class Unavailable(Exception):
    """A shard cannot be had now."""


def is_url(source: str) -> bool:
    return source.lower().startswith(("http://", "https://"))


def url_of(source: str, name: str) -> str:
    """Where a source has this file. Raises `ValueError` if nothing could ever be fetched from it."""
    parts = urlsplit(source)
    if not parts.hostname or parts.port == 0 or " " in parts.netloc or "\\" in source:
        raise ValueError("write it like https://example.org/shards")
    if "@" in parts.netloc:
        raise ValueError("a URL cannot have a user or a password")
    if "#" in source or source != source.strip() or not source.isprintable():
        raise ValueError("a URL cannot have a #, an invisible letter, or a blank at its end")
    path, query = (quote(it, string.punctuation) for it in (f"{parts.path.rstrip('/')}/{name}", parts.query))
    host = parts.netloc
    if not host.isascii():
        host = parts.hostname.encode("idna").decode() + (f":{parts.port}" if parts.port else "")
    return urlunsplit((parts.scheme, host, path, query, ""))


def read(index: Index, shard: int, source: str) -> bytes:
    """A shard that has been checked by its hash."""
    name, length = index.file_name(shard), index.shard_bytes(shard)
    try:
        if is_url(source):
            data = _download(url_of(source, name), length)
        else:
            with Path(source, name).open("rb") as file:
                data = file.read(length)
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise Unavailable(getattr(error, "strerror", None) or first_line(error)) from error
    if len(data) != length or hashlib.sha256(data).hexdigest() != index.hashes[shard]:
        raise Unavailable("its copy is damaged")
    return data


def _download(url: str, length: int) -> bytes:
    """No more than `length` bytes, in bounded time. It takes a thread, as urllib has no limit for slow headers."""
    limit_s = _SILENCE_S + length / _SLOWEST_BYTES_PER_S
    deadline, outcome = time.monotonic() + limit_s, Future[bytes]()

    def fetch() -> None:
        try:
            data, request = bytearray(), urllib.request.Request(url, headers={"User-Agent": "swarmstep"})
            with urllib.request.urlopen(request, timeout=_SILENCE_S) as response:
                while len(data) < length and (more := response.read1(length - len(data))):
                    data += more
                    if time.monotonic() > deadline:
                        return
            outcome.set_result(bytes(data))
        except Exception as error:  # The caller raises it.
            outcome.set_exception(error)

    threading.Thread(target=fetch, daemon=True).start()
    if not wait([outcome], limit_s).done:
        raise TimeoutError("the download is too slow")
    return outcome.result()
