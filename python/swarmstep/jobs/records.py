"""The documents in one column of a data set's file: JSON, CSV, Parquet or Arrow."""

import csv
import json
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import IO, Any

from ..errors import JobError
from . import extras, unpacking
from .terminal import first_line, say

JSON_LINES, JSON, CSV, BINARY = (".jsonl", ".ndjson"), (".json",), (".csv", ".tsv"), (".parquet", ".arrow")
SUFFIXES = (*JSON_LINES, *JSON, *CSV, *BINARY)
HALF_A_LETTER = re.compile("[\ud800-\udfff]")
_PARQUET_MARK, _ARROW_FILE_MARK = b"PAR1\x15", b"ARROW1\0\0"
_ROWS_AT_ONCE = 256
_READ_AHEAD_BYTES = 1 << 20
_LONGEST_FIELD = 2**31 - 1
_MOST_COLUMNS_NAMED = 12
_MOST_BAD = 0.1
"""A file with a larger share of bad lines is wrong as a whole: in its column or its encoding, say."""
_FEWEST_JUDGED = 1000
_MOST_BAD_NAMED = 10
_HOLE = "\0" * 256
"""What a download or a disk has left unwritten."""

Values = Iterator[tuple[Any, str]]
"""Each value in the column, with its place for messages. A bad line's is a `JobError`."""


class _CutShort(JobError):
    """A last line that breaks off, or a stretch of zeros. Nobody can tell how much the file lacks."""


class NoText(JobError):
    """Sound JSON or CSV, with no text in the column."""


@dataclass
class BadLines:
    """How many have been left out, and whether any share of a file may be."""

    count: int = 0
    are_unlimited: bool = False


def documents(values: Values, path: Path, column: str, all_bad: BadLines) -> Iterator[str]:
    seen, nulls, bad, named = 0, 0, 0, list[JobError]()

    def judge() -> None:
        if bad > _MOST_BAD * seen and (bad == seen or not all_bad.are_unlimited):
            more = f". That makes {bad:,} bad lines of {seen:,}, which --skip-bad-lines leaves out" * (bad < seen)
            raise type(named[0])(f"{named[0]}{more}")

    for value, place in values:
        seen += 1
        if isinstance(value, str):
            if has_half_a_letter(value):
                say(f"Note: {place} has half of a surrogate pair, which becomes a question mark.")
                value = HALF_A_LETTER.sub("?", value)
            yield value.replace("\r\n", "\n").replace("\r", "\n")
        elif value is None:
            nulls += 1
        elif isinstance(value, _CutShort) and not all_bad.are_unlimited:
            raise value
        else:
            if not isinstance(value, JobError):
                value = NoText(f'{place}: "{column}" is no text, but {value!r:.40}: name another --column')
            bad, all_bad.count, named = bad + 1, all_bad.count + 1, [*named, value][:_MOST_BAD_NAMED]
            if seen >= _FEWEST_JUDGED and not all_bad.are_unlimited:
                judge()
    judge()
    for problem in named:
        say(f"Left out: {problem}.")
    if bad > len(named):
        say(f"Left out: {bad - len(named):,} more bad lines of {path}.")
    if nulls:
        say(f'Note: "{column}" has no value in {nulls:,} rows of {path}, which are left out.')


def has_half_a_letter(text: str) -> bool:
    """That is also what a byte becomes that is not of its file's encoding."""
    try:
        return not text.isascii() and not text.encode()
    except UnicodeError:
        return True


def is_binary(path: Path) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return path.suffix.lower() in BINARY or file.read(8).startswith((_PARQUET_MARK, _ARROW_FILE_MARK))


def may_have(path: Path, column: str) -> bool:
    """Whether a JSON or CSV file that cannot be read may have this column, for all that its first bytes show."""
    with suppress(OSError), path.open("rb") as file:
        start = (file.readline if unpacking.suffix(path) in CSV else file.read)(_READ_AHEAD_BYTES).lower()
        return not column.isascii() or b"\0" in start or column.lower().encode() in start
    return True


def of_binary(path: Path, column: str) -> Values:
    arrow = extras.pyarrow()
    try:
        with path.open("rb") as file:
            start = file.peek(8)
            if start.startswith(_PARQUET_MARK) or path.suffix.lower() == ".parquet":
                table = arrow.parquet.ParquetFile(
                    file, buffer_size=_READ_AHEAD_BYTES, pre_buffer=False, page_checksum_verification=True
                )
                schema, batches = table.schema_arrow, table.iter_batches(_ROWS_AT_ONCE, columns=[column])
            elif start.startswith(_ARROW_FILE_MARK):
                table = arrow.ipc.open_file(file)
                schema, batches = table.schema, map(table.get_batch, range(table.num_record_batches))
            else:
                stream = arrow.ipc.open_stream(file)
                schema, batches = stream.schema, _to_the_end(stream, file)
            if column not in schema.names:
                raise _no_column(str(path), column, schema.names)
            if schema.names.count(column) > 1:
                raise JobError(f'{path} has several columns that are named "{column}": give them names of their own')
            for number, value in enumerate(chain.from_iterable(_listed(it[column]) for it in batches), 1):
                place = f"{path}, row {number}"
                yield _decoded(value, place) if isinstance(value, bytes) else value, place
    except (OSError, UnicodeError, arrow.ArrowException) as error:
        raise JobError(f"cannot read {path}, which may be damaged or cut short: {first_line(error)}") from error


def _to_the_end(stream: Iterable[Any], file: IO[bytes]) -> Iterator[Any]:
    """Arrow takes any four zero bytes for the end of a stream."""
    yield from stream
    if file.read(1):
        raise OSError("it goes on after its last batch")


def _listed(values: Any) -> Any:
    try:
        return values.to_pylist()
    except UnicodeError:
        return values.cast("large_binary").to_pylist()


def _decoded(value: bytes, place: str) -> str | JobError:
    try:
        return value.decode()
    except UnicodeError:
        return JobError(f"{place} is not text in UTF-8")


def of_json(lines: Iterator[str], path: Path, column: str, check: Callable[[str, str], object]) -> Values:
    """Either a record in each line, or all of them in one array. `check` raises for a line that is no text."""
    numbered = ((number, line.lstrip("\ufeff")) for number, line in enumerate(lines, 1))
    is_first, may_spread = True, unpacking.suffix(path) in JSON
    for number, line in numbered:
        if not line or line.isspace():
            continue
        place = f"{path}, line {number}"
        try:
            records = json.loads(line)
            check(line, place)
        except JobError as problem:
            records = problem
        except (RecursionError, ValueError) as error:
            # Only a first line may begin something that is spread over several.
            if is_first and re.match(r"\s*(\[|\{\s*$)" if may_spread else r"\s*(\[\s*(\{|$)|\{\s*$)", line):
                whole, place = "".join([line, *(more for _, more in numbered)]), str(path)
                try:
                    records = json.loads(whole)
                except json.JSONDecodeError as later:
                    raise _no_json(path, number + later.lineno - 1, later) from None
                check(whole, place)
            else:
                records = _no_json(path, number, error)
                # A whole file that is not text has no sound line before this one.
                if is_first or line.endswith("\n"):
                    records = _problem_of(check, line, place) or records
                if not line.endswith("\n") or _HOLE in line:
                    records = _CutShort(records)
        is_first = False
        if isinstance(records, list):
            yield from (_field(it, f"{place}, record {at}", column) for at, it in enumerate(records, 1))
        else:
            yield _field(records, place, column)


def _problem_of(check: Callable[[str, str], object], line: str, place: str) -> JobError | None:
    try:
        check(line, place)
    except JobError as problem:
        return problem
    return None


def has_bare_quotes(lines: Iterable[str]) -> bool:
    """Whether this is TSV with no quoting: each line is a whole record, and some line is none if quotes are marks."""
    records = (line for line in lines if line.strip())
    tabs, is_bare = next(records, "").count("\t"), False
    csv.field_size_limit(_LONGEST_FIELD)
    for line in records:
        if not tabs or line.count("\t") != tabs:
            return False
        try:
            next(csv.reader([line], delimiter="\t", strict=True))
        except csv.Error:
            is_bare = True
    return is_bare


def of_csv(lines: Iterator[str], path: Path, column: str, quotes_are_text: bool) -> Values:
    """The first line names the columns. The delimiter is the one that makes `column` one of them."""
    csv.field_size_limit(_LONGEST_FIELD)
    header = next((line for line in lines if line.strip()), "")
    names = {it: next(csv.reader([header], delimiter=it, skipinitialspace=True), []) for it in ",\t;|"}
    places = {it: _place_among(columns, column) for it, columns in names.items()}
    usual = "\t" if ".tsv" in path.name.lower() else ","
    delimiter = max(names, key=lambda it: (places[it] is not None, len(names[it]), it == usual))
    if (at := places[delimiter]) is None:
        raise _no_column(str(path), column, names[delimiter])
    columns = names[delimiter]
    quote, last = None if quotes_are_text else '"', header
    rows = csv.reader(
        (last := line for line in lines),
        delimiter=delimiter,
        skipinitialspace=f"{delimiter} " in header,
        strict=True,
        quotechar=quote,
    )
    try:
        for number, row in enumerate(rows, 2):
            if not any(map(str.strip, row)) or row == columns:
                continue
            place = f"{path}, row {number}"
            counts = f"{len(row)} fields, and the header {len(columns)}"
            if len(row) <= at and not last.endswith("\n"):
                yield _CutShort(f"{place} breaks off, with {counts}: mend it, or fetch the file again"), place
            elif len(row) <= at or any(row[len(columns) :]):
                yield JobError(f"{place} has {counts}. Put its text in double quotes"), place
            else:
                yield row[at] or None, place
    except csv.Error as error:
        raise JobError(f"{path}, line {rows.line_num + 1}: {error}. Put its text in double quotes") from error


def _place_among(columns: list[str], column: str) -> int | None:
    """People type a spreadsheet's header in either case."""
    alike = [at for at, name in enumerate(columns) if name.strip().casefold() == column.casefold()]
    return columns.index(column) if column in columns else next(iter(alike), None)


def _field(record: Any, place: str, column: str) -> tuple[Any, str]:
    if isinstance(record, dict):
        return record[column] if column in record else _no_column(place, column, record), place
    if isinstance(record, JobError):
        return record, place
    return NoText(f'{place}: each record must be like {{"{column}": "..."}}'), place


def _no_column(place: str, column: str, others: Iterable[str]) -> NoText:
    named = ", ".join(f'"{name:.40}"' for name in list(others)[:_MOST_COLUMNS_NAMED])
    return NoText(f'{place} has no "{column}", but {named or "nothing"}: name the one with the text by --column')


def _no_json(path: Path, line: int, error: Exception) -> JobError:
    return JobError(
        f"{path}, line {line} is no JSON ({getattr(error, 'msg', error)}): mend it, or fetch the file again"
    )
