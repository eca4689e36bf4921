"""The places that have a job's shards: web servers and folders."""

import functools
import hashlib
import json
import os
import re
import string
import threading
import time
from concurrent.futures import Future, wait
from contextlib import suppress
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import quote, urlsplit, urlunsplit

from . import unpacking
from .description import INDEX_FILE, MAX_JOB_BYTES, Index
from .terminal import first_line

if TYPE_CHECKING:
    import httpx2

_SILENCE_S = 20
_SLOWEST_BYTES_PER_S = 10_000
_TELLING_BYTES = 512
"""So much of a wrong answer shows what it is."""
_LONGEST_WAIT_S = 24 * 3600
_WEB_PAGE = re.compile(rb"(\xef\xbb\xbf)?\s*(<!doctype html|<html|<head|<\?xml|<!--)", re.IGNORECASE)


class Unavailable(Exception):
    """A shard cannot be had now. `wait_s` is how long the server has asked to be left alone."""

    def __init__(self, reason: str = "", wait_s: float | None = None) -> None:
        super().__init__(reason)
        self.wait_s = wait_s


class NotThere(Unavailable):
    """The source works, and does not have the shard. Waiting will not mend that."""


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
    length = index.shard_bytes(shard)
    # A peer's cache has no inner folders.
    is_flat = not is_url(source) and os.path.exists(Path(source, index.file_name(shard)))
    data = _read(source, index.file_name(shard) if is_flat else index.path(shard), max(length, _TELLING_BYTES))
    if hashlib.sha256(data[:length]).hexdigest() == index.hashes[shard]:
        return data[:length]
    if _WEB_PAGE.match(data):
        raise NotThere("it sends a web page in place of the shard")
    if unpacking.LFS_POINTER.match(data):
        raise NotThere("it has only a Git LFS pointer to the shard")
    raise NotThere("its copy is cut short" if len(data) < length else "its copy is damaged")


def read_index(digest: str, source: str) -> Index:
    """The one with this digest."""
    data = _read(source, INDEX_FILE, MAX_JOB_BYTES)
    with suppress(RecursionError, TypeError, ValueError):
        if (index := Index(**json.loads(data))).digest() == digest:
            return index
    raise NotThere(f"its {INDEX_FILE} is not that of these shards")


def _read(source: str, name: str, length: int) -> bytes:
    try:
        if is_url(source):
            return _download(url_of(source, name), length)
        with Path(source, name).open("rb") as file:
            return file.read(length)
    except (OSError, ValueError) as error:
        kind = NotThere if isinstance(error, FileNotFoundError) else Unavailable
        raise kind(getattr(error, "strerror", None) or first_line(error)) from error


@functools.cache
def _client() -> "httpx2.Client":
    """It heeds the proxies in the environment, trusts what the system trusts, and unpacks what a server has packed."""
    import httpx2

    return httpx2.Client(headers={"User-Agent": "swarmstep"}, timeout=_SILENCE_S, follow_redirects=True)


def _download(url: str, length: int) -> bytes:
    """About `length` bytes at most, in bounded time. It takes a thread, as the client has no limit for slow headers."""
    limit_s = _SILENCE_S + length / _SLOWEST_BYTES_PER_S
    deadline, outcome = time.monotonic() + limit_s, Future[bytes]()

    def fetch() -> None:
        try:
            outcome.set_result(_get(url, length, deadline))
        except Exception as error:  # The caller raises it.
            outcome.set_exception(error)

    threading.Thread(target=fetch, daemon=True).start()
    if not wait([outcome], limit_s).done:
        raise Unavailable("the download is too slow")
    return outcome.result()


def _get(url: str, length: int, deadline: float) -> bytes:
    import httpx2

    data = bytearray()
    try:
        with _client().stream("GET", url) as response:
            _check_status(response)
            for more in response.iter_bytes():
                data += more
                if len(data) > length:
                    break
                if time.monotonic() > deadline:
                    raise Unavailable("the download is too slow")
    except httpx2.RemoteProtocolError as error:
        raise Unavailable("the connection was cut") from error
    except (httpx2.HTTPError, httpx2.InvalidURL, ImportError) as error:
        raise Unavailable(first_line(error)) from error
    return bytes(data)


def _check_status(response: "httpx2.Response") -> None:
    if response.is_success:
        return
    problem, wait_s = f"it answers {response.status_code} {response.reason_phrase}".strip(), _wait_s(response)
    if wait_s is not None:
        raise Unavailable(f"{problem}, and asks for a wait of {wait_s:.0f} s", wait_s)
    is_passing = response.status_code in (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)
    raise (NotThere if response.is_client_error and not is_passing else Unavailable)(problem)


def _wait_s(response: "httpx2.Response") -> float | None:
    """From `Retry-After`, in seconds or as a date, or else from the `RateLimit` that the model hub sends."""
    headers, wait_s = response.headers, None
    if (after := headers.get("Retry-After", "").strip()).isdecimal():
        wait_s = float(after)
    elif after:
        with suppress(ValueError):
            # By the server's clock, which this machine's need not agree with.
            now = parsedate_to_datetime(headers["Date"]).timestamp() if "Date" in headers else time.time()
            wait_s = parsedate_to_datetime(after).timestamp() - now
    elif reset := re.search(r"\br=0;\s*t=(\d+)", headers.get("RateLimit", "")):
        wait_s = float(reset[1])
    return None if wait_s is None else min(max(wait_s, 1), _LONGEST_WAIT_S)
