"""A file's bytes as they were before it was compressed. Its first bytes say how that was, whatever its name."""

import bz2
import gzip
import io
import lzma
import re
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from ..errors import JobError
from . import extras
from .terminal import first_line

SUFFIXES = (".gz", ".zst", ".zstd", ".bz2", ".xz")
_START_BYTES = 512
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
    except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
        raise JobError(f"cannot read {path}: {getattr(error, 'strerror', None) or first_line(error)}") from error


def _unpacked(file: io.BufferedReader) -> Any:
    start = file.peek(_START_BYTES)
    if start.startswith(b"\x1f\x8b"):
        return gzip.GzipFile(fileobj=file)
    if re.match(rb"BZh[1-9](1AY&SY|\x17rE8P)", start):
        return bz2.BZ2File(file)
    if start.startswith(b"\xfd7zXZ\0"):
        return lzma.LZMAFile(file)
    # The second is a frame to be skipped, with which pzstd begins.
    if re.match(rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18", start):
        return extras.pyarrow().CompressedInputStream(file, "zstd")
    return file
