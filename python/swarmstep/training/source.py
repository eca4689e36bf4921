"""Reads and collates rows for the checks of a loss, which must leave the user's rows as they are."""

import copy
import functools
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

from torch import Tensor
from torch.utils._pytree import tree_map

Collate = Callable[[list[Any]], Any]

Result = TypeVar("Result")


class Collated(NamedTuple):
    """A batch as the connectors have it."""

    batch: Any
    rows: int = 0
    is_prepared: bool = False
    """Whether the framework has had it. The checks of the loss collate batches of their own."""


class _Unread(NamedTuple):
    """Stands for a row of a data set that gives whole batches, whose rows could not be swapped."""

    number: int


class Source:
    """In this process, as a `DataLoader` with no workers does."""

    def __init__(self, data: Any, collate: Collate) -> None:
        self.data, self.users_collate = data, collate

    def __len__(self) -> int:
        return len(self.data)

    def fetch(self, numbers: Sequence[int]) -> list[Any]:
        """Rows in a form that `collate` takes."""
        if self._gives_whole_batches:
            return [_Unread(at) for at in numbers]
        rows = self._read(numbers)
        return rows if isinstance(rows, list) and len(rows) == len(numbers) else [self.data[at] for at in numbers]

    def collate(self, rows: Sequence[Any]) -> Any:
        """The function may write to its rows, and the loss to its batch."""
        if self._gives_whole_batches:
            return self._collated(copied(self._read([it.number for it in rows])), len(rows))
        return self._collated([copied(it) for it in rows], len(rows))

    def batch_of(self, numbers: Sequence[int]) -> Any:
        """For training."""
        return self._collated(self._read(numbers), len(numbers))

    def _read(self, numbers: Sequence[int]) -> Any:
        several = getattr(self.data, "__getitems__", None)
        return several(list(numbers)) if several else [self.data[at] for at in numbers]

    def _collated(self, read: Any, rows: int) -> Any:
        batch = self.users_collate(read)
        return batch._replace(rows=rows) if isinstance(batch, Collated) else batch

    @functools.cached_property
    def _gives_whole_batches(self) -> bool:
        if not getattr(self.data, "__getitems__", None):
            return False
        return not isinstance(read := self._read([0]), list) or len(read) > 1

    def run(self, function: Callable[..., Result], *arguments: object) -> Result:
        """Calls `function` with a `Source` and the arguments, in the process that reads the rows."""
        return function(self, *arguments)


def copied(row: Any) -> Any:
    return tree_map(_copied, row)


def _copied(leaf: object) -> object:
    # A deep copy of a tensor's row would have all the tensor's memory.
    if isinstance(leaf, Tensor):
        return leaf.clone()
    with suppress(TypeError):
        return copy.deepcopy(leaf)
    return leaf
