"""Text files as people save them: in UTF-8, UTF-16 or UTF-32, with any line ends, and perhaps compressed."""

import codecs
import io
import re
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TextIO

from ..errors import JobError
from . import records, unpacking

SUFFIXES = (".txt", ".md", *records.SUFFIXES)
"""The files that are taken from a folder. Each may also end as a compressed file does."""
_BLOCK_LETTERS = 1 << 16
# UTF-32's little-endian mark begins with UTF-16's.
_MARKS = {
    codecs.BOM_UTF32_LE: "utf-32",
    codecs.BOM_UTF32_BE: "utf-32",
    codecs.BOM_UTF16_LE: "utf-16",
    codecs.BOM_UTF16_BE: "utf-16",
    codecs.BOM_UTF8: "utf-8-sig",
}
_WIDE = ("utf-16", "utf-32")
_CONTROL_CODE = re.compile("[\x01-\x08\x0e-\x1f\x7f-\x9f]")
_MOST_CONTROL_CODES = 0.01
_MOST_LETTERS_BY_CHANCE = 16
"""No text in another encoding is valid UTF-8 with more letters than this that are not ASCII."""
_NARROW_WORDS = re.compile(rb"(?: [A-Za-z]{2,20}[,.]?){6}")
_RECORD = re.compile(r'\s*(\{\s*(".*)?"text"\s*:|\{".*\}\s*\n\{")')
_ADVICE = "if it is text, save it as UTF-8, or give `shard` its --encoding, such as cp1252 or utf-16-le"


@contextmanager
def opened(path: Path, encoding: str | None = None, errors: str = "strict") -> Iterator[TextIO]:
    """`encoding` is for a file that has no byte order mark, and is not UTF-8."""
    try:
        with unpacking.opened(path) as data:
            start = data.peek(4)
            if marked := next((name for mark, name in _MARKS.items() if start.startswith(mark)), None):
                encoding = marked
            elif encoding is None or (path.is_file() and _is_utf8(path, encoding)):
                encoding = "utf-8"
            with io.TextIOWrapper(data, encoding, errors) as text:
                yield text
    except UnicodeError as error:
        if getattr(error, "reason", None) in ("unexpected end of data", "truncated data"):
            raise JobError(f"{path} ends inside a letter of {encoding}, so it may be cut short: {_ADVICE}") from error
        raise JobError(f"{path} is not text in {encoding}: {_ADVICE}") from error


def _is_utf8(path: Path, named: str) -> bool:
    """Whether a file is UTF-8, which the `named` encoding would garble. Raises if it is so but for some bytes."""
    sound = broken = letters = control_codes = zeros = 0
    with unpacking.opened(path) as data:
        for text in codecs.iterdecode(iter(lambda: data.read(_BLOCK_LETTERS), b""), "utf-8", "surrogateescape"):
            flaws = len(records.HALF_A_LETTER.findall(text))
            sound, broken = sound + len(text) - len(text.encode("ascii", "ignore")) - flaws, broken + flaws
            letters, zeros = letters + len(text), zeros + text.count("\0")
            control_codes += len(_CONTROL_CODE.findall(text))
    is_surely_utf8 = not broken and sound > _MOST_LETTERS_BY_CHANCE
    if named.startswith(_WIDE) and (zeros or _has_many(control_codes, letters)) and not is_surely_utf8:
        return False
    if 0 < broken < sound:
        raise JobError(f"{path} is UTF-8 but for {broken:,} of its bytes, so no one encoding reads it: mend those")
    if broken and named.startswith(_WIDE):
        raise JobError(f"{path} is not UTF-8, and in {named} it has no blank and no line end: save it as UTF-8")
    # In an older encoding, ASCII is itself.
    return sound > broken or named.startswith(_WIDE)


def _has_many(control_codes: int, letters: int) -> bool:
    # One alone may be the mark that ends a file of DOS.
    return control_codes > max(1, _MOST_CONTROL_CODES * letters)


def pieces(
    path: Path, encoding: str | None = None, column: str = "text", bad: records.BadLines | None = None
) -> Iterator[tuple[str, bool]]:
    """A file's text in pieces, each with whether it ends a document. A record is one, and so is a plain file."""
    if (kind := unpacking.suffix(path)) not in records.SUFFIXES and not records.is_binary(path):
        return _plain_pieces(path, encoding)
    values = _values(path, kind, encoding, column)
    return ((text, True) for text in records.documents(values, path, column, bad or records.BadLines()))


def _values(path: Path, kind: str, encoding: str | None, column: str) -> records.Values:
    if kind in records.BINARY or records.is_binary(path):
        yield from records.of_binary(path, column)
        return
    if kind in records.CSV:
        is_bare = path.is_file() and records.has_bare_quotes(_lines(path, encoding))
        yield from records.of_csv(_lines(path, encoding), path, column, is_bare)
    else:
        # A stray byte costs only its line.
        with opened(path, encoding, "surrogateescape") as file:
            yield from records.of_json(file, path, column, partial(_refuse_bytes, file.encoding))


def _refuse_bytes(encoding: str, text: str, place: str) -> None:
    if records.has_half_a_letter(_refuse_nul(text, place)):
        raise JobError(f"{place} is not text in {encoding}: {_ADVICE}")


def _lines(path: Path, encoding: str | None) -> Iterator[str]:
    with opened(path, encoding) as file:
        yield from (_refuse_nul(line, f"{path}, line {number}") for number, line in enumerate(file, 1))


def _plain_pieces(path: Path, encoding: str | None) -> Iterator[tuple[str, bool]]:
    with opened(path, encoding) as file:
        rest, letters, control_codes = "", 0, 0
        while block := file.read(_BLOCK_LETTERS):
            _refuse_nul(block, str(path))
            if file.encoding.startswith("utf-16"):
                _refuse_narrow_text(block, path)
            if not letters and unpacking.suffix(path) not in SUFFIXES and _RECORD.match(block):
                raise JobError(f"{path} holds JSON: save it as .jsonl, or as .txt to train on it as it is")
            letters, control_codes = letters + len(block), control_codes + len(_CONTROL_CODE.findall(block))
            # Files that were joined have marks in their middle.
            text = rest + block.replace("\ufeff", "")
            # Tokenizers take a blank with the word after it.
            cut = len(text[: max(text.rfind(" "), 0)].rstrip()) or len(text)
            if len(block) < _BLOCK_LETTERS:
                cut = len(text)
            yield text[:cut], False
            rest = text[cut:]
        if _has_many(control_codes, letters):
            raise JobError(f"{path} has {control_codes:,} control codes in {letters:,} letters: {_ADVICE}")
        yield rest, True


def _refuse_nul(text: str, place: str) -> str:
    """UTF-16 with no mark, and an archive, can be valid UTF-8."""
    if "\0" in text:
        raise JobError(f"{place} has zero bytes: unpack it if it is an archive, and {_ADVICE}")
    return text


def _refuse_narrow_text(text: str, path: Path) -> None:
    """Any two letters of ASCII are one of UTF-16."""
    if any(_NARROW_WORDS.search(text.encode(order)) for order in ("utf-16-le", "utf-16-be")):
        raise JobError(f"{path} is read as UTF-16, and has text that is not: save all of it as UTF-8")
