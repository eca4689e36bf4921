"""Text files as people save them: in UTF-8, UTF-16 or UTF-32, with any line ends, and perhaps gzipped."""

import codecs
import gzip
import io
import json
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TextIO

from ..errors import JobError

SUFFIXES = (".txt", ".md", ".jsonl")
"""The files that are taken from a folder. Each may also end in .gz."""
_BLOCK_LETTERS = 1 << 16
# UTF-32's little-endian mark begins with UTF-16's.
_MARKS = {
    codecs.BOM_UTF32_LE: "utf-32",
    codecs.BOM_UTF32_BE: "utf-32",
    codecs.BOM_UTF16_LE: "utf-16",
    codecs.BOM_UTF16_BE: "utf-16",
    codecs.BOM_UTF8: "utf-8-sig",
}


def files(paths: Iterable[Path]) -> list[Path]:
    """These files, and the text files in these folders, each once."""
    found: dict[Path, Path] = {}
    for path in paths:
        if not path.exists():
            raise JobError(f"there is no {path}")
        inside = sorted(it for it in path.rglob("*") if it.is_file() and _is_text(it)) if path.is_dir() else [path]
        if not inside:
            raise JobError(f"{path} has no file that ends in {' or '.join(SUFFIXES)}: name the files themselves")
        found |= {file.resolve(): file for file in inside}
    return list(found.values())


def _name(path: Path) -> str:
    return path.name.lower().removesuffix(".gz")


def _is_text(path: Path) -> bool:
    return _name(path).endswith(SUFFIXES) and not path.name.startswith(".")


@contextmanager
def opened(path: Path, encoding: str | None = None) -> Iterator[TextIO]:
    """`encoding` is for a file that has no byte order mark."""
    try:
        with path.open("rb") as file:
            data = gzip.GzipFile(fileobj=file) if file.peek(2).startswith(b"\x1f\x8b") else file
            encoding = _encoding(data.peek(4096), encoding)
            with io.TextIOWrapper(data, encoding) as text:
                yield text
    except UnicodeError as error:
        raise JobError(f"{path} is not text in {encoding}: save it as UTF-8") from error
    except (OSError, EOFError, zlib.error) as error:
        raise JobError(f"cannot read {path}: {getattr(error, 'strerror', None) or error}") from error


def _encoding(start: bytes, given: str | None) -> str:
    if known := next((name for mark, name in _MARKS.items() if start.startswith(mark)), given):
        return known
    # In UTF-16 every blank, digit and line end has a zero byte, and always on the same side.
    even, odd = start[::2].count(0), start[1::2].count(0)
    if abs(even - odd) > len(start) / 100:
        return "utf-16-be" if even > odd else "utf-16-le"
    return "utf-8"


def pieces(path: Path, encoding: str | None = None) -> Iterator[tuple[str, bool]]:
    """A file's text in pieces, each with whether it ends a document. A file is one document, or in .jsonl a line is."""
    with opened(path, encoding) as file:
        if _name(path).endswith(".jsonl"):
            for number, line in enumerate(file, 1):
                if record := line.lstrip("\ufeff").strip():
                    yield _text_of(record, f"{path}, line {number}"), True
            return
        rest = ""
        while block := file.read(_BLOCK_LETTERS):
            # Files that were joined have marks in their middle.
            text = rest + block.replace("\ufeff", "")
            # Tokenizers take a blank with the word after it.
            cut = len(text[: max(text.rfind(" "), 0)].rstrip()) or len(text)
            if len(block) < _BLOCK_LETTERS:
                cut = len(text)
            yield text[:cut], False
            rest = text[cut:]
        yield rest, True


def _text_of(record: str, place: str) -> str:
    try:
        text: str = json.loads(record)["text"].encode(errors="replace").decode()
    except (AttributeError, KeyError, TypeError, ValueError):
        raise JobError(f'{place}: each line must be like {{"text": "..."}}') from None
    return text.replace("\r\n", "\n")
