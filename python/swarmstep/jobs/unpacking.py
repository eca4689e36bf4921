"""A file's bytes as they were before it was compressed. Its first bytes say how that was, whatever its name."""

import bz2
import gzip
import io
import lzma
import re
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

from ..errors import JobError
from . import extras
from .terminal import first_line

SUFFIXES = (".gz", ".gzip", ".zst", ".zstd", ".bz2", ".xz")
_START_BYTES = 512
_PACKED_BYTES_AT_ONCE = 1 << 15
_LARGEST_ZSTD_WINDOW = 1 << 31
LFS_POINTER = re.compile(rb"version https://\S+/spec/v1\r?\n(ext-.*\n)*oid sha256:")
_NOT_READ = {
    rb"PK\x03\x04": "a zip archive or an office document: unpack it, or save it as text",
    rb"7z\xbc\xaf|Rar!\x1a\x07|\x04\x22\x4d\x18|.{257}ustar[\0 ]": "an archive: unpack it",
    rb"%PDF-\d": "a PDF: save its text in a .txt file",
    rb"SQLite format 3\0": "a database: export its text as .jsonl or .parquet",
}


def suffix(path: Path) -> str:
    """That of what is packed."""
    name = Path(path.name.lower())
    return Path(name.stem).suffix if name.suffix in SUFFIXES else name.suffix


def refuse_pointer(path: Path) -> None:
    """`git clone` without Git LFS leaves three lines in the place of each large file. Reads nothing from a pipe."""
    if path.is_file() and path.stat().st_size < 2 * _START_BYTES and LFS_POINTER.match(path.read_bytes()):
        raise JobError(f"{path} is only a Git LFS pointer to the data: run `git lfs pull` there, or use `hf download`")


@contextmanager
def opened(path: Path) -> Iterator[io.BufferedReader]:
    """Raises `JobError` for a file that cannot be read to its end."""
    try:
        refuse_pointer(path)
        with path.open("rb") as file, io.BufferedReader(_unpacked(file)) as data:
            start = data.peek(_START_BYTES)
            for mark, what in _NOT_READ.items():
                if re.match(mark, start, re.DOTALL):
                    raise JobError(f"{path} is {what}")
            yield data
    except (OSError, EOFError, zlib.error) as error:
        raise JobError(f"cannot read {path}: {getattr(error, 'strerror', None) or first_line(error)}") from error


def _unpacked(file: io.BufferedReader) -> Any:
    start = file.peek(_START_BYTES)
    if start.startswith(b"\x1f\x8b"):
        return gzip.GzipFile(fileobj=file)
    if re.match(rb"BZh[1-9](1AY&SY|\x17rE8P)", start):
        return _Streams(file, bz2.BZ2Decompressor, OSError, padding=b"\0")
    if start.startswith(b"\xfd7zXZ\0"):
        return _Streams(file, partial(lzma.LZMADecompressor, lzma.FORMAT_XZ), lzma.LZMAError, padding=b"\0")
    # The second is a frame to be skipped, with which pzstd begins.
    if re.match(rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18", start):
        extras.require("zstandard")
        import zstandard

        unpacker = zstandard.ZstdDecompressor(max_window_size=_LARGEST_ZSTD_WINDOW)
        return _Streams(file, unpacker.decompressobj, zstandard.ZstdError)
    return file


class _Streams(io.RawIOBase):
    """Packed streams, one after another. Python's own readers stop in silence at a later one that begins badly."""

    def __init__(
        self, file: io.BufferedReader, begin: Callable[[], Any], failure: type[Exception], padding: bytes = b""
    ) -> None:
        self._file, self._begin, self._failure, self._padding = file, begin, failure, padding
        self._stream, self._unpacked = begin(), io.BytesIO()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while not (count := self._unpacked.readinto(buffer)) and (packed := self._next_packed()):
            try:
                self._unpacked = io.BytesIO(self._stream.decompress(packed))
            except self._failure as error:
                raise OSError(f"it is damaged ({error})") from error
        return count

    def _next_packed(self) -> bytes:
        if not self._stream.eof:
            if packed := self._file.read(_PACKED_BYTES_AT_ONCE):
                return packed
            raise EOFError("it is cut short")
        for packed in chain([self._stream.unused_data], iter(partial(self._file.read, _PACKED_BYTES_AT_ONCE), b"")):
            if packed := packed.lstrip(self._padding):
                self._stream = self._begin()
                return packed
        return b""
