"""What can be checked of a `Dataset` with code of its own.

Its rows are usually made from plain data that it holds, which can be found and compared. And the DataLoader shows what
it has fetched: if that is the run's rows, but not those that were drawn, the data set has them in another order.
"""

import functools
import inspect
from collections import UserDict, deque
from collections.abc import Callable, Iterator, Sized
from contextlib import suppress
from types import BuiltinMethodType, FunctionType, MethodType, MethodWrapperType, ModuleType
from typing import Any

import numpy as np

from ..errors import DataSetError
from .plain import MOST_ITEMS, Columns, Indices, NotPlainError, Picked, is_container, is_only_a_length, is_plain, unwrap
from .summary import Hashes

MOST_VISITS = 512
MOST_DEPTH = 4
WATCHED_ROWS = 16
FEWEST_MISPLACED = 3
"""A data set may put another row in the place of one that it cannot read."""


def sources(data: Sized) -> Iterator[Sized]:
    """The plain data of the same length that `data` refers to, the nearest first."""
    if type(picked := unwrap(data)) is Picked:
        if is_plain(picked.indices) and hasattr(type(picked.data), "__len__"):
            yield from (Picked(source, picked.indices) for source in sources(picked.data))
        return
    queue, seen, length = deque([(data, 0)]), {id(data): data}, len(data)
    while queue and len(seen) < MOST_VISITS:
        holder, depth = queue.popleft()
        for held in _referents(holder):
            if id(held) not in seen:
                seen[id(held)] = held
                if _has_plain_rows(held, length):
                    yield held
                elif depth < MOST_DEPTH:
                    queue.append((held, depth + 1))


def _has_plain_rows(value: Any, count: int) -> bool:
    with suppress(TypeError):
        return is_container(value) and len(value) == count and not is_only_a_length(value) and is_plain(value)
    return False


def _referents(holder: Any) -> list[Any]:
    """Its attributes or items. For a function, the variables that it uses."""
    kind = type(holder)
    if kind is FunctionType:
        variables = [*map(holder.__globals__.get, holder.__code__.co_names), *(holder.__defaults__ or ())]
        for cell in holder.__closure__ or ():
            with suppress(ValueError):
                variables.append(cell.cell_contents)
        return variables
    if kind is functools.partial:
        return [holder.func, *holder.args, *holder.keywords.values()]
    if kind in (MethodType, BuiltinMethodType, MethodWrapperType):
        return [holder.__self__]
    if kind in (list, tuple, dict):
        return list(holder.values() if kind is dict else holder) if len(holder) <= MOST_ITEMS else []
    if issubclass(kind, type | ModuleType):
        return []
    try:
        attributes = list(object.__getattribute__(holder, "__dict__").values())
    except AttributeError:
        attributes = []
    return [*attributes, inspect.getattr_static(kind, "__getitem__", None)]


class LoaderWatch:
    """Looks at the first rows that a DataLoader fetches. Rows that have been changed on the way tell it nothing."""

    def __init__(self, hashes: Hashes, hash_rows: Callable[[Sized, Indices], Hashes]) -> None:
        self._hashes, self._hash_rows = hashes, hash_rows
        self._seen = self._misplaced = 0

    @property
    def has_passed(self) -> bool:
        return self._seen >= WATCHED_ROWS and not self._is_wrong

    @property
    def _is_wrong(self) -> bool:
        return self._misplaced >= FEWEST_MISPLACED and 2 * self._misplaced > self._seen

    def look(self, batch: Any, rows: Indices) -> None:
        if self.has_passed:
            return
        places = np.arange(min(len(rows), WATCHED_ROWS))
        misplaced = 0
        for fetched in _uncollated(batch, len(rows)):
            with suppress(NotPlainError):
                hashes = self._hash_rows(fetched, places)
                # A collate function may sort the batch.
                strangers = hashes[~np.isin(hashes, self._hashes[rows]) & (hashes != 0)]
                misplaced = max(misplaced, sum(bool((self._hashes == it).any()) for it in strangers))
        self._seen, self._misplaced = self._seen + len(places), self._misplaced + misplaced
        if self._is_wrong:
            raise DataSetError(
                "the DataLoader's data set gives the run's rows in another order, so rows would count twice: every "
                "peer needs the organiser's data in the same order. Leave out any shuffle, as the swarm shuffles"
            )


def _uncollated(batch: Any, count: int) -> Iterator[Sized]:
    """The ways in which a batch may be so many rows."""
    batch = batch.data if isinstance(batch, UserDict) else batch
    if _has_plain_rows(batch, count):
        yield batch
    if isinstance(batch, list | tuple | dict):
        items = batch.items() if isinstance(batch, dict) else enumerate(batch)
        columns = {f"[{key!r}]": it for key, it in items if _has_plain_rows(it, count)}
        yield Columns(columns)
        # `Trainer` needs a name for it. One part of several may be other rows on purpose, such as negatives.
        if len(batch) == 1:
            yield from columns.values()
