"""Where batches come from: a data set whose rows the swarm draws, or a stream of this peer's own."""

import itertools
import pickle
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sized
from contextlib import AbstractContextManager, closing, nullcontext
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from torch.utils.data import DataLoader, IterableDataset

from ..errors import DataSetError
from ..peer.records import Batch
from .examples import Examples
from .loader import Loader
from .loader import Loading as Loading
from .source import Collate, Collated, Source, copied

if TYPE_CHECKING:
    from .optimizer import Optimizer

KEPT_ROWS = 64
"""Experiments on a stream have so many of its rows, or a few batches' if that is more."""
MOST_PAUSED_STREAMS = 8
"""For so many iterators, the rows that were read ahead are kept for the next call of `minimize`."""

Size = Callable[[], int]
"""Gives the rows of the next batch."""


class Drawn(NamedTuple):
    """A batch, with what it will count as."""

    ids: Batch | int
    """For a stream, the number of rows."""
    batch: Any


def is_data_set(data: object) -> bool:
    if isinstance(data, DataLoader):
        raise TypeError("give the data set itself and not a DataLoader: pass its settings, such as num_workers, too")
    return isinstance(data, Sized) and hasattr(data, "__getitem__") and not isinstance(data, IterableDataset)


class DataSet:
    def __init__(
        self, optimizer: "Optimizer", data: Any, rows: Sized | None, collate: Collate, loading: Loading
    ) -> None:
        self._optimizer, self._loader = optimizer, Loader(data, collate, loading)
        self._rows: Sized = data if rows is None else rows
        self.examples = Examples(self._loader)
        self._check = optimizer._use_rows(self._rows)
        if len(data) != len(self._rows):
            raise DataSetError(
                f"the data set has {len(data)} rows, and the run's {len(self._rows)}. If its first rows are the run's, "
                f"give Subset(data, range({len(self._rows)}))"
            )
        self._check.prepare(self._rows)
        self._check.check(self._rows, np.empty(0, np.int64))
        self._watch = self._check.watch()
        self.waiting: deque[tuple[Batch, int]] = deque()
        """The batches that have been drawn ahead of the loop, each with the number of its request."""

    @property
    def has_compared_rows(self) -> bool:
        """Whether its plain data has been found to be the run's."""
        return self._watch is not None

    def ready_for_checks(self) -> AbstractContextManager[None]:
        return self._loader.ready_for_checks()

    def draw(self, size: int) -> Batch | None:
        """`None` once the run has ended."""
        if self._optimizer.ended:
            return None
        batch = self._optimizer._draw(size)
        self._check.check(self._rows, np.array(batch.rows))
        return batch

    def batches(self, size: Size, limit: int | None, loading: Loading) -> Generator[Drawn, None, None]:
        """Rows are drawn a fixed number of batches ahead, whatever the checks do, so that all ranks draw together."""
        draws = itertools.islice(iter(lambda: self.draw(size()), None), limit)
        waiting = self.waiting = deque()
        try:
            with closing(self._loader.begin(loading)) as current:
                while True:
                    for ids in itertools.islice(draws, current.depth + 1 - len(waiting)):
                        waiting.append((ids, current.ask(list(ids.rows))))
                    if not waiting:
                        return
                    batch, (ids, _) = current.take(waiting[0][1]), waiting.popleft()
                    if self._watch is not None:
                        self._watch.look(batch.batch if isinstance(batch, Collated) else batch, np.array(ids.rows))
                    yield Drawn(ids, batch)
                    if waiting is not self.waiting:
                        raise DataSetError("a later pass over the rows has replaced this one")
        finally:
            # This may run as the interpreter exits, or in a forked child.
            if waiting and self._optimizer._node.is_open():
                self._optimizer._node.give_back([(it.start, it.stop) for batch, _ in waiting for it in batch.ids])


ReadAhead = dict[int, tuple[Iterator[Any], deque[Any]]]
"""By its `id`, an iterator and the rows that have been read from it and not used."""


class Stream:
    """Its first rows are experimented on before they are trained on, so none is lost."""

    def __init__(self, data: Iterable[Any], size: int, collate: Collate, loading: Loading, ahead: ReadAhead) -> None:
        self._collate, self._unused = collate, deque[Any]()
        if loading.get("num_workers"):
            if not isinstance(data, IterableDataset):
                raise TypeError("workers can read only a data set with a length, or an IterableDataset")
            # Workers give rows, which experiments need, and batches are made here.
            data = itertools.chain.from_iterable(
                map(pickle.loads, DataLoader(data, size, collate_fn=_packed, **loading))
            )
        elif isinstance(data, Iterator):
            _, self._unused = ahead[id(data)] = ahead.pop(id(data), (data, self._unused))
            if len(ahead) > MOST_PAUSED_STREAMS:
                del ahead[next(iter(ahead))]
        self._rest, kept = iter(data), max(KEPT_ROWS, 3 * size)
        self._unused.extend(itertools.islice(self._rest, max(kept - len(self._unused), 0)))
        # `collate` may change the rows that it is given.
        self._kept = deque(map(copied, self._unused), maxlen=kept)
        self.examples = Examples(Source(self._kept, collate))

    def ready_for_checks(self) -> AbstractContextManager[None]:
        return nullcontext()

    def batches(self, size: Size, limit: int | None, _: Loading) -> Generator[Drawn, None, None]:
        for rows in itertools.islice(iter(lambda: self._take(size()), []), limit):
            self._kept.append(copied(rows[0]))
            yield Drawn(len(rows), self._collate(rows))

    def _take(self, count: int) -> list[Any]:
        rows = [self._unused.popleft() for _ in range(min(count, len(self._unused)))]
        return [*rows, *itertools.islice(self._rest, count - len(rows))]


def _packed(rows: list[Any]) -> bytes:
    """Sent as they are, each of the rows' tensors would hold a file descriptor."""
    return pickle.dumps([copied(it) for it in rows])
