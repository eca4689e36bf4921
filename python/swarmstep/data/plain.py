"""Reads plain data, such as an array or a list, as flat numbers and text.

It never runs a data set's own code: that has broken sound loops, in this process and in a forked one. So it goes by
exact types, since a subclass may read its rows in a way of its own.

A row has *parts*: a dictionary's values, a tuple's items, or a table's columns. Within a part all numbers are joined,
and so are all texts. So the same rows read alike whether they are kept in an array, a list or a `datasets.Dataset`.
"""

import dataclasses
import datetime
import decimal
import sys
from collections import Counter, UserDict, defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence, Sized
from itertools import chain, pairwise
from pathlib import PurePath
from typing import Any

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.int64]

TEXT = " text"
"""Ends the name of a part's text."""
TEXT_SEPARATOR = "\0"
WHOLE_ROW = "[...]"
"""The name of the one part of a row that is not split."""
MOST_ITEMS = 32
"""A longer tuple or list is one part."""
MOST_DEPTH = 16
ADVICE = "the array, tensor, list or datasets.Dataset that its rows are made from, such as the list of its files"

_NUMBERS = (int, float, np.integer, np.floating, np.bool_)
_PYTHON_NUMBERS = {int, float, bool}
_READ_AS_TEXT = (str, PurePath, datetime.date, datetime.time, datetime.timedelta, decimal.Decimal)


class NotPlainError(Exception):
    """Reading a row would run the data set's own code."""


@dataclasses.dataclass
class Ragged:
    """One part of some rows. Row `i` has `values[offsets[i] : offsets[i + 1]]`. Text is in UTF-8."""

    values: NDArray[Any]
    offsets: Indices

    @classmethod
    def of_lengths(cls, values: NDArray[Any], lengths: Sequence[int]) -> "Ragged":
        return cls(values, np.cumsum([0, *lengths], dtype=np.int64))

    @classmethod
    def of_texts(cls, texts: Iterable[str]) -> "Ragged":
        encoded = [text.encode(errors="surrogatepass") for text in texts]
        return cls.of_lengths(np.frombuffer(b"".join(encoded), np.uint8), list(map(len, encoded)))

    @classmethod
    def of_array(cls, rows: NDArray[Any]) -> "Ragged":
        return cls(flat(rows), np.arange(len(rows) + 1, dtype=np.int64) * (rows.size // len(rows)))

    def texts(self) -> list[str]:
        encoded, ends = self.values.tobytes(), self.offsets.tolist()
        return [encoded[a:b].decode(errors="surrogatepass") for a, b in pairwise(ends)]


@dataclasses.dataclass
class Picked:
    """Some rows of other data."""

    data: Any
    indices: Any

    def __len__(self) -> int:
        return len(self.indices)


@dataclasses.dataclass
class Columns:
    """Rows whose parts are kept apart, each under its name."""

    columns: dict[str, Any]

    def __len__(self) -> int:
        return min(map(len, self.columns.values()), default=0)


class Column:
    """A column of another library's table."""

    def take(self, rows: Indices) -> tuple[str, Ragged] | list[Any]:
        """These rows as Python's objects, or else already flat, after `TEXT` if they are text."""
        raise NotImplementedError


@dataclasses.dataclass
class Reader:
    """Reads rows, and notes the parts in which it met something that it cannot read."""

    wanted: Container[str] | None = None
    """The names of the parts to read. The default is all."""
    splits_rows: bool = True
    unread: dict[str, type] = dataclasses.field(default_factory=dict)
    rows_with: Counter[str] = dataclasses.field(default_factory=Counter)
    """How many of the rows that it has split had each part."""

    def read(self, data: Any, rows: Indices) -> Iterator[tuple[Indices, str, Ragged]]:
        """Each part of these rows, in pieces. A piece comes with its rows' places in `rows`, and the part's name."""
        for places, name, piece in self._read(data, rows, np.arange(len(rows)), None):
            if self.wanted is None or name in self.wanted:
                yield places, name, piece

    def _read(
        self, data: Any, rows: Indices, places: Indices, name: str | None
    ) -> Iterator[tuple[Indices, str, Ragged]]:
        """`name` is the part that `data` is a column of, if it is one."""
        data, torch = unwrap(data), sys.modules.get("torch")
        kind = type(data)
        if kind is Picked:
            picked = take_indices(data.indices, rows)
            picked = np.where(picked < 0, picked + len(data.data), picked) if picked.min() < 0 else picked
            yield from self._read(data.data, picked, places, name)
        elif torch and kind is torch.utils.data.ConcatDataset:
            members = np.searchsorted(data.cumulative_sizes, rows, side="right")
            for member in np.unique(members):
                is_its, start = members == member, data.cumulative_sizes[member - 1] if member else 0
                yield from self._read(data.datasets[member], rows[is_its] - start, places[is_its], name)
        elif kind is Columns and name is None:
            for key, column in data.columns.items():
                if self.wanted is None or key in self.wanted or key + TEXT in self.wanted:
                    yield from self._read(column, rows, places, key)
        else:
            yield from ((places, key, piece) for key, piece in self._pieces(data, rows, name))

    def _pieces(self, data: Any, rows: Indices, name: str | None) -> Iterable[tuple[str, Ragged]]:
        cells: Any
        if type(data) in (list, tuple):
            cells = [data[at] for at in rows.tolist()]
        elif type(data) is range:
            cells = take_indices(data, rows)
        elif type(data) in (np.ndarray, np.memmap) and data.ndim:
            cells = np.asarray(data)[_as_slice(rows)]
        elif _is_dense_tensor(data) and data.ndim:
            cells = _to_numpy(data.detach()[_as_slice(rows)])
        elif isinstance(data, Column):
            cells = data.take(rows)
        else:
            raise NotPlainError(f"a {type(data).__name__} is no plain array, tensor or list")
        if isinstance(cells, tuple):
            return [((name or "") + cells[0], cells[1])]
        if isinstance(cells, np.ndarray):
            if cells.dtype.kind in "biufcmM":
                return [(name or "", Ragged.of_array(cells))]
            cells = cells.tolist()
        return self._of_objects(cells, name)

    def _of_objects(self, cells: list[Any], name: str | None) -> Iterator[tuple[str, Ragged]]:
        if name is None and not (self.splits_rows and set(map(type, cells)) <= {str, *_PYTHON_NUMBERS}):
            parts: dict[str, list[Any]] = defaultdict(lambda: [None] * len(cells))
            for at, row in enumerate(cells):
                for key, cell in _split(row) if self.splits_rows else [(WHOLE_ROW, row)]:
                    parts[key][at] = cell
                    self.rows_with[key] += 1
        else:
            parts = {name or "": cells}
        for key, column in parts.items():
            if self.wanted is None or key in self.wanted or key + TEXT in self.wanted:
                yield from self._of_column(column, key)

    def _of_column(self, cells: list[Any], name: str) -> Iterator[tuple[str, Ragged]]:
        kinds = set(map(type, cells))
        if kinds == {str}:
            yield name + TEXT, Ragged.of_texts(cells)
        elif kinds <= _PYTHON_NUMBERS:
            yield name, Ragged.of_array(_array_of(cells))
        elif kinds <= {list, tuple} and set(map(type, joined := list(chain.from_iterable(cells)))) <= _PYTHON_NUMBERS:
            if joined:
                yield name, Ragged.of_lengths(_array_of(joined), list(map(len, cells)))
        else:
            arrays: list[NDArray[Any]] = []
            lengths, texts = [], []
            for cell in cells:
                leaves = list(self._leaves(cell, name, MOST_DEPTH))
                numbers = [it for it in leaves if not isinstance(it, str) and len(it)]
                arrays += numbers
                lengths.append(sum(map(len, numbers)))
                texts.append(TEXT_SEPARATOR.join(it for it in leaves if isinstance(it, str)))
            if arrays:
                yield name, Ragged.of_lengths(np.concatenate(arrays), lengths)
            if any(texts):
                yield name + TEXT, Ragged.of_texts(texts)

    def _leaves(self, cell: Any, name: str, depth: int) -> Iterator[str | NDArray[Any]]:
        cell = _as_dictionary(cell)
        if isinstance(cell, _READ_AS_TEXT):
            yield str(cell)
        elif isinstance(cell, bytes | bytearray):
            yield np.frombuffer(cell, np.uint8)
        elif isinstance(cell, _NUMBERS):
            yield _array_of([cell])
        elif isinstance(cell, np.ndarray | np.generic) and cell.dtype.kind in "biufcmM":
            yield flat(np.asarray(cell))
        elif _is_dense_tensor(cell):
            yield flat(_to_numpy(cell.detach()))
        elif isinstance(cell, list | tuple) and _are_numbers(cell):
            yield _array_of(cell)
        elif isinstance(cell, dict | list | tuple) and depth:
            items = sorted(dict.items(cell), key=lambda it: str(it[0])) if isinstance(cell, dict) else enumerate(cell)
            for key, item in items:
                # Keys that vary, as in a bag of words, are a row's content.
                if name == WHOLE_ROW and isinstance(cell, dict):
                    yield str(key)
                yield from self._leaves(item, name, depth - 1)
        elif cell is not None:
            self.unread.setdefault(name, type(cell))


def unwrap(data: Any) -> Any:
    """`Picked` or `Columns` in place of a library's container that is one of those. Anything else as it is."""
    kind, torch = type(data), sys.modules.get("torch")
    if torch and kind is torch.utils.data.Subset:
        return Picked(data.dataset, data.indices)
    if torch and kind is torch.utils.data.TensorDataset:
        return Columns({f"[{at}]": tensor for at, tensor in enumerate(data.tensors)})
    if kind in (np.ndarray, np.memmap) and data.dtype.names:
        return Columns({f"[{field!r}]": data[field] for field in data.dtype.names})
    if kind.__module__ == "datasets.arrow_dataset":
        from . import arrow

        return arrow.unwrap(data)
    return data


def columns_of(data: Any) -> list[Any]:
    """A table's columns. Any other data is one column."""
    data = unwrap(data)
    if type(data) is Picked:
        return [Picked(column, data.indices) for column in columns_of(data.data)]
    return list(data.columns.values()) if type(data) is Columns else [data]


def is_only_a_length(data: Any) -> bool:
    """A range has no rows to compare, and nor has a range of a range."""
    data = unwrap(data)
    if type(data) is Picked:
        return is_only_a_length(data.data) and is_only_a_length(data.indices)
    return type(data) is range


def is_container(data: Any) -> bool:
    """Whether its own type is one that is read. What it wraps may not be."""
    kinds: list[type] = [list, tuple, np.ndarray, np.memmap]
    if torch := sys.modules.get("torch"):
        kinds += [torch.Tensor, torch.utils.data.ConcatDataset]
    return type(data) in kinds or unwrap(data) is not data


def is_plain(data: Sized) -> bool:
    try:
        list(Reader().read(data, np.array([0, len(data) - 1])))
    except NotPlainError:
        return False
    return True


def take_indices(indices: Any, rows: Indices) -> Indices:
    """`indices[rows]`, for any plain sequence of integers."""
    if type(indices) is range:
        return np.asarray(indices.start + indices.step * rows)
    taken = np.empty(len(rows), np.int64)
    pieces = list(Reader().read(indices, rows))
    if sum(len(piece.values) for _, name, piece in pieces if not name) != len(rows):
        raise NotPlainError("a Subset's indices are no plain integers")
    for places, _, piece in pieces:
        taken[places] = piece.values
    return taken


def flat(values: NDArray[Any]) -> NDArray[Any]:
    """The values in a type that the Rust half takes. They are copied only if they must be."""
    kind, size = values.dtype.kind, values.dtype.itemsize
    if kind == "c":
        values = np.stack([values.real, values.imag], axis=-1)
    wanted = {"b": "u1", "m": "i8", "M": "i8", "c": "f8", "f": "f4" if size <= 4 else "f8"}.get(kind, f"{kind}{size}")
    return np.require(values, wanted, ["C", "A", "E"]).reshape(-1)


def _as_slice(rows: Indices) -> slice | Indices:
    """Consecutive rows are then read where they lie."""
    is_consecutive = rows[0] >= 0 and rows[-1] - rows[0] == len(rows) - 1 and (np.diff(rows) == 1).all()
    return slice(int(rows[0]), int(rows[-1]) + 1) if is_consecutive else rows


def _array_of(numbers: Sequence[Any]) -> NDArray[Any]:
    values = np.array(numbers)
    # NumPy's type for integers beyond int64 depends on those beside them, and a row's hash must not.
    if values.dtype.kind == "O" or (values.dtype.kind == "f" and (np.abs(values) >= 2.0**63).any()):
        values = np.array([(it + 2**63) % 2**64 - 2**63 if isinstance(it, int) else it for it in numbers])
    return flat(values)


def _are_numbers(items: Iterable[Any]) -> bool:
    return all(issubclass(kind, _NUMBERS) for kind in set(map(type, items)))


def _are_mixed(items: list[Any]) -> bool:
    return len(set(map(type, items))) > 1 and not _are_numbers(items)


def _split(row: Any) -> Iterable[tuple[str, Any]]:
    row = _as_dictionary(row)
    if isinstance(row, dict):
        return [(f"[{str(key) if isinstance(key, str) else key!r}]", cell) for key, cell in dict.items(row)]
    # A tuple's items are columns, as zip() makes them. A list of one kind of thing is a sequence.
    is_record = isinstance(row, tuple) or (isinstance(row, list) and _are_mixed(row))
    if is_record and len(row) <= MOST_ITEMS:
        return [(f"[{at}]", cell) for at, cell in enumerate(row)]
    return [("", row)]


def _as_dictionary(value: Any) -> Any:
    if isinstance(value, UserDict):
        return value.data
    if hasattr(type(value), "__dataclass_fields__"):
        return {field.name: getattr(value, field.name, None) for field in dataclasses.fields(value)}
    return value


def _is_dense_tensor(value: Any) -> bool:
    torch = sys.modules.get("torch")
    if not torch or type(value) is not torch.Tensor:
        return False
    return value.layout == torch.strided and not (value.is_nested or value.is_quantized or value.is_meta)


def _to_numpy(tensor: Any) -> NDArray[Any]:
    is_narrow = tensor.is_floating_point() and tensor.element_size() < 4
    try:
        return np.asarray((tensor.float() if is_narrow else tensor).numpy(force=True))
    except (TypeError, NotImplementedError):
        raise NotPlainError(f"NumPy has no type for {tensor.dtype}") from None
