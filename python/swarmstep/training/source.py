"""Reads and collates rows for the checks of a loss, which must leave the user's rows as they are."""

import copy
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from torch import Tensor
from torch.utils._pytree import tree_map

Collate = Callable[[list[Any]], Any]

Result = TypeVar("Result")


class Source:
    """In this process, as a `DataLoader` with no workers does."""

    def __init__(self, data: Any, collate: Collate) -> None:
        self.data, self.users_collate = data, collate

    def __len__(self) -> int:
        return len(self.data)

    def fetch(self, numbers: Sequence[int]) -> list[Any]:
        """Rows in a form that `collate` takes."""
        several: Callable[[list[int]], list[Any]] | None = getattr(self.data, "__getitems__", None)
        rows = several(list(numbers)) if several else None
        # A data set may give a whole batch there, whose rows could not be swapped.
        return rows if isinstance(rows, list) and len(rows) == len(numbers) else [self.data[at] for at in numbers]

    def collate(self, rows: Sequence[Any]) -> Any:
        """The function may write to its rows, and the loss to its batch."""
        return self.users_collate([copied(it) for it in rows])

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
