"""Reads a `datasets.Dataset`, or one of its columns, straight from its Arrow table.

Its format and its transform are left out, and nothing is decoded: an image is read as its file's bytes or its path.
"""

import dataclasses
import importlib
from typing import Any

import numpy as np

from .plain import TEXT, Column, Columns, Indices, Picked, Ragged, flat

# Neither is a dependency. This module is imported only for data that has brought them.
datasets = importlib.import_module("datasets.arrow_dataset")
pyarrow = importlib.import_module("pyarrow")


def unwrap(data: Any) -> Any:
    """The same rows as plain data. Anything but those two exact types is given back as it is."""
    source, path = data, list[str]()
    while type(source) is getattr(datasets, "Column", None):
        source, path = source.source, [source.column_name, *path]
    if type(source) is not datasets.Dataset or (path and path[0] not in source.data.column_names):
        return data
    table: Any
    if path:
        table = _ArrowColumn(source.data, path)
    else:
        table = Columns({f"[{name!r}]": _ArrowColumn(source.data, [name]) for name in source.data.column_names})
    # `shuffle`, `select` and `filter` leave the table as it is, and note the rows that they have picked.
    return table if source._indices is None else Picked(table, _ArrowColumn(source._indices, ["indices"]))


@dataclasses.dataclass
class _ArrowColumn(Column):
    table: Any
    path: list[str]
    """The column's name, and then those of fields within it."""

    def __len__(self) -> int:
        return len(self.table)

    def take(self, rows: Indices) -> tuple[str, Ragged] | list[Any]:
        cells = self._gather(rows)
        for field in self.path[1:]:
            cells = cells.flatten()[cells.type.get_field_index(field)]
        return _flatten(cells) or cells.to_pylist()

    def _gather(self, rows: Indices) -> Any:
        """Arrow's own `take` would first join the whole column in memory, so this takes from each record batch."""
        starts, order = self.table._offsets, np.argsort(rows, kind="stable")
        ordered = rows[order]
        batches, firsts = np.unique(np.searchsorted(starts, ordered, side="right") - 1, return_index=True)
        pieces = []
        for batch, wanted in zip(batches, np.split(ordered, firsts[1:]), strict=True):
            column, wanted = self.table._batches[batch].column(self.path[0]), wanted - starts[batch]
            is_consecutive = len(wanted) == 1 or (np.diff(wanted) == 1).all()
            pieces.append(column.slice(wanted[0], len(wanted)) if is_consecutive else column.take(wanted))
        cells = pieces[0] if len(pieces) == 1 else pyarrow.concat_arrays(pieces)
        return _storage(cells if (ordered == rows).all() else cells.take(np.argsort(order)))


def _storage(cells: Any) -> Any:
    return cells.storage if isinstance(cells, pyarrow.ExtensionArray) else cells


def _flatten(cells: Any) -> tuple[str, Ragged] | None:
    """Numbers, nested lists of numbers, text and bytes need no Python objects, unless some are missing."""
    types, offsets = pyarrow.types, np.arange(len(cells) + 1, dtype=np.int64)
    is_text = types.is_string(cells.type) or types.is_large_string(cells.type)
    if (is_text or types.is_binary(cells.type) or types.is_large_binary(cells.type)) and not cells.null_count:
        # A slice has its whole batch's buffers, and a copy has its own.
        _, ends, values = pyarrow.concat_arrays([cells]).cast(pyarrow.large_binary()).buffers()
        ends = np.frombuffer(ends, np.int64)[: len(cells) + 1]
        return TEXT * is_text, Ragged(np.frombuffer(values or b"", np.uint8)[: ends[-1]], ends)
    while not cells.null_count:
        if types.is_integer(cells.type) or types.is_floating(cells.type) or types.is_boolean(cells.type):
            return "", Ragged(flat(cells.to_numpy(zero_copy_only=False)), offsets)
        if types.is_fixed_size_list(cells.type):
            offsets = offsets * cells.type.list_size
        elif types.is_list(cells.type) or types.is_large_list(cells.type):
            ends = cells.offsets.to_numpy().astype(np.int64)
            offsets = ends[offsets] - ends[0]
        else:
            break
        cells = _storage(cells.flatten())
    return None
