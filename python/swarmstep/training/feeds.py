"""Where batches come from: a data set whose rows the swarm draws, or a stream of this peer's own."""

import itertools
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sized
from typing import TYPE_CHECKING, Any, NamedTuple, TypedDict

import numpy as np
import torch
from torch.utils.data import DataLoader, IterableDataset

from ..errors import DataSetError
from ..peer.records import Batch
from .examples import Examples
from .probe import Collate

if TYPE_CHECKING:
    from .optimizer import Optimizer

KEPT_ROWS = 64
"""Experiments on a stream have so many of its rows, or a few batches' if that is more."""

Size = Callable[[], int]
"""Gives the rows of the next batch."""


class Loading(TypedDict, total=False):
    """The settings of PyTorch's `DataLoader` that do not choose rows."""

    num_workers: int
    pin_memory: bool
    timeout: float
    worker_init_fn: Callable[[int], None] | None
    multiprocessing_context: Any
    prefetch_factor: int | None
    generator: torch.Generator | None
    persistent_workers: bool


class Drawn(NamedTuple):
    """A batch, with what it will count as."""

    ids: Batch | int
    """For a stream, the number of rows."""
    batch: Any


def check_loading(loading: Loading) -> None:
    if unknown := sorted(loading.keys() - Loading.__annotations__.keys()):
        raise TypeError(
            f"{unknown[0]!r} is not among the loader's settings ({', '.join(Loading.__annotations__)}): the swarm "
            "chooses the rows and their order, and `collate` makes a batch of them"
        )


def is_data_set(data: object) -> bool:
    if isinstance(data, DataLoader):
        raise TypeError("give the data set itself and not a DataLoader: pass its settings, such as num_workers, too")
    return isinstance(data, Sized) and hasattr(data, "__getitem__") and not isinstance(data, IterableDataset)


class DataSet:
    def __init__(self, optimizer: "Optimizer", data: Any, rows: Sized | None, collate: Collate) -> None:
        self._optimizer, self._data, self._collate = optimizer, data, collate
        self._rows: Sized = data if rows is None else rows
        self.examples = Examples(data)
        self._check = optimizer._use_rows(self._rows)
        if len(data) != len(self._rows):
            raise DataSetError(
                f"the data set has {len(data)} rows, and the run's {len(self._rows)}. If its first rows are the run's, "
                f"give Subset(data, range({len(self._rows)}))"
            )
        self._check.prepare(self._rows)
        self._check.check(self._rows, np.empty(0, np.int64))
        self._watch = self._check.watch()
        self._draws = _Draws(self.draw)
        self._loader: tuple[Loading, DataLoader[Any]] | None = None

    def draw(self, size: int) -> Batch | None:
        """`None` once the run has ended."""
        if self._optimizer.ended:
            return None
        batch = self._optimizer._draw(size)
        self._check.check(self._rows, np.array(batch.rows))
        return batch

    def batches(self, size: Size, limit: int | None, loading: Loading) -> Generator[Drawn, None, None]:
        """Workers draw long before the loop gets a batch, but it gets them in the order drawn."""
        if self._loader is None or self._loader[0] != loading:
            self._loader = (
                loading,
                DataLoader(self._data, batch_sampler=self._draws, collate_fn=self._collate, **loading),
            )
        waiting = self._draws.begin(size, limit)
        try:
            for batch in self._loader[1]:
                ids = waiting.popleft()
                if self._watch is not None:
                    self._watch.look(batch, np.array(ids.rows))
                yield Drawn(ids, batch)
                if waiting is not self._draws.waiting:
                    raise DataSetError("a later pass over the rows has replaced this one")
        finally:
            # This may run as the interpreter exits, or in a forked child.
            if waiting and self._optimizer._node.is_open():
                self._optimizer._node.give_back([(it.start, it.stop) for batch in waiting for it in batch.ids])


class _Draws:
    """A `batch_sampler` that outlasts a pass, as a loader's workers may."""

    def __init__(self, draw: Callable[[int], Batch | None]) -> None:
        self._draw = draw
        self.begin(lambda: 1, 0)

    def begin(self, size: Size, limit: int | None) -> deque[Batch]:
        self._size, self._limit = size, limit
        self.waiting: deque[Batch] = deque()
        return self.waiting

    def __iter__(self) -> Iterator[list[int]]:
        for batch in itertools.islice(iter(lambda: self._draw(self._size()), None), self._limit):
            self.waiting.append(batch)
            yield list(batch.rows)


class Stream:
    """Its first rows are experimented on before they are trained on, so none is lost."""

    def __init__(self, data: Iterable[Any], size: int, collate: Collate, loading: Loading) -> None:
        if isinstance(data, IterableDataset):
            # Workers give rows, which experiments need, and batches are made here.
            data = itertools.chain.from_iterable(DataLoader(data, size, collate_fn=list, **loading))
        elif loading.get("num_workers"):
            raise TypeError("workers can read only a data set with a length, or an IterableDataset")
        rest, self._collate, kept = iter(data), collate, max(KEPT_ROWS, 3 * size)
        first = list(itertools.islice(rest, kept))
        self._rows = itertools.chain(first, rest)
        self.examples = Examples(deque(first, maxlen=kept))

    def batches(self, size: Size, limit: int | None, _: Loading) -> Generator[Drawn, None, None]:
        for rows in itertools.islice(iter(lambda: list(itertools.islice(self._rows, size())), []), limit):
            self.examples.data.extend(rows)
            yield Drawn(len(rows), self._collate(rows))
