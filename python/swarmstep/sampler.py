"""A DataLoader's batches of rows, and the account of which of them each step has used."""

import inspect
import itertools
import operator
import warnings
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence, Sized
from typing import Any

import numpy as np

from .data.checks import RowCheck
from .data.own_class import LoaderWatch
from .errors import DataSetError, RunEndedError
from .peer.records import Batch

PASSES_BEFORE_WARNING = 3
MOST_EMPTY_PASSES = 100
_numbers = itertools.count(1)
"""Puts the batches of all samplers in order."""


class Sampler:
    """A `batch_sampler` for a DataLoader, made by `Optimizer.sampler`.

    Workers draw batches long before the loop gets them, but it gets them in the order drawn. So each `step` takes the
    oldest batch that no step has taken. Those that are left must all be with the loader, or with a prefetcher that
    stays `ahead` batches ahead of the loop. If they are more or fewer, the loop's batch was not the oldest.
    """

    def __init__(
        self,
        draw: Callable[[int], Batch | None],
        give_back: Callable[[list[tuple[int, int]]], None],
        clear_gradients: Callable[[], None],
        row_check: RowCheck,
        data: Sized,
        batch_size: int | Sequence[int],
        batches: int | None,
        ahead: int,
    ) -> None:
        self._sizes = [operator.index(it) for it in np.atleast_1d(batch_size)]
        if min(self._sizes, default=0) < 1:
            raise ValueError("a batch has at least one row")
        self._draw, self._clear_gradients, self._batches, self._ahead = draw, clear_gradients, batches, ahead
        self._row_check, self._data, self._rows = row_check, data, len(data)
        self._give_back = give_back
        self._watch: LoaderWatch | None = None
        row_check.prepare(data)
        # The iterators of earlier passes from which the loop may still have a batch, or get one.
        self._rivals: weakref.WeakSet[object] = weakref.WeakSet()
        # How many passes in a row have lost their first step to one of those.
        self._rivalled = 0
        self._empty_passes = 0
        self.is_replaced = False
        self.first_taken = 0
        """The number of the oldest batch that the last step took."""
        self._restart()

    def _restart(self) -> None:
        self._drawn: deque[tuple[int, Batch]] = deque()
        self._loader: dict[str, Any] = {}
        self._iterator: Callable[[], object] = lambda: None
        self._count = self._count_at_step = 0
        self._is_miscounted = self._is_spoiled = False
        # How many of the oldest batches have lost their gradients. The loop may count them in its next step, or not.
        self._stale = 0
        # How many batches had left the loader at the last backward pass.
        self._count_at_backward: int | None = None

    def _with_loader(self) -> int:
        return int(self._loader.get("_send_idx", 0) - self._loader.get("_rcvd_idx", 0))

    def _with_loop(self) -> int:
        return len(self._drawn) - self._with_loader() - self._ahead

    def note_backward(self) -> int:
        """Gives the number of the latest batch that the loop has, or 0."""
        self._count_at_backward = self._count - self._with_loader()
        return self._drawn[held - 1][0] if (held := self._with_loop()) > 0 else 0

    def spoil(self) -> None:
        """The gradients are gone. If no step has taken their batches, the next would count them without."""
        self._is_spoiled |= bool(self._drawn)
        self._stale = self._with_loop()

    def abandon(self) -> None:
        """Ends the pass. If no step has taken some of its batches, the gradients may be of rows that none will name."""
        if self._drawn or self._is_miscounted:
            self._clear_gradients()
        may_hold_one = self._count != self._count_at_step or self._count == self._batches
        if self._drawn and may_hold_one and (iterator := self._iterator()) is not None:
            self._rivals.add(iterator)
        # The loop may have left because of the one batch that it has.
        if unseen := list(self._drawn)[self._with_loop() == 1 :]:
            self._give_back([(ids.start, ids.stop) for _, batch in unseen for ids in batch.ids])
        self._restart()

    def __iter__(self) -> Iterator[list[int]]:
        # A generator, so that only an iterator that is really used replaces the last: a DataLoader makes spare ones.
        if self.is_replaced:
            raise DataSetError("a later call of sampler() has replaced this one, so no step would name its rows")
        self.abandon()
        # With no DataLoader, an object that lasts as long as this generator stands for the iterator.
        drawn, mark = self._drawn, _Mark()
        self._iterator = weakref.ref(_calling_loader(mark))
        self._loader = vars(self._iterator())
        if not self._loader.get("_in_order", True):
            raise DataSetError("with in_order=False no step could tell which rows its batch has: leave in_order on")
        self._check_length()
        self._row_check.check(self._data, np.empty(0, np.int64))
        watch = self._watch_loader()
        for size in itertools.islice(itertools.cycle(self._sizes), self._batches):
            if drawn is not self._drawn:
                raise DataSetError("two loops are reading one sampler: give the other a DataLoader of its own")
            if (batch := self._draw(size)) is None:
                # A loop that begins pass after pass would spin.
                self._empty_passes = 0 if self._count else self._empty_passes + 1
                if self._empty_passes > MOST_EMPTY_PASSES:
                    raise RunEndedError
                return
            self._row_check.check(self._data, rows := np.array(batch.rows))
            if watch is not None:
                watch.expect(rows)
            drawn.append((next(_numbers), batch))
            self._count += 1
            yield list(batch.rows)

    def _watch_loader(self) -> LoaderWatch | None:
        """The loader's data set may not be the one that was checked, or may reorder its rows."""
        if self._loader.get("_index_sampler") is not self:
            return None
        watch: LoaderWatch | None = self._watch or self._row_check.watch()
        if watch is not None:
            watch.attach(self._iterator())
        self._watch = watch
        return watch

    def _check_length(self) -> None:
        """The sampler may have been given a list of files in place of the loader's own data set."""
        if self._loader.get("_index_sampler") is not self:
            return
        try:
            length = len(self._loader["_dataset"])
        except (TypeError, NotImplementedError):
            return
        if length != self._rows:
            raise DataSetError(
                f"the DataLoader's data set has {length} rows, and the run's {self._rows}. If its first rows are the "
                f"run's, give the DataLoader Subset(data, range({self._rows}))"
            )

    def __len__(self) -> int:
        if self._batches is None:
            raise TypeError("this sampler has no end: make it with batches=N to give it a length")
        return self._batches

    def state_dict(self) -> dict[str, Any]:
        """A resumed loop gets new rows anyway. Without this, a `StatefulDataLoader` would draw batches to skip them."""
        return {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        pass

    def strike_latest(self, count: int) -> bool:
        """Drops the `count` batches that the loop got last. False, with none dropped, if it has no earlier ones."""
        if count < 1 or (kept := self._with_loop() - count) <= max(self._stale, 0) or self._is_miscounted:
            return False
        # The gradients are the kept batches' only if the last backward pass came just before the loop got these.
        is_at_end = self._ahead > 0 and self._count == self._batches
        self._is_spoiled |= is_at_end or self._count_at_backward != self._count - self._with_loader() - count
        self.note_backward()
        for _ in range(count):
            del self._drawn[kept]
        return True

    def forget(self, count: int) -> bool:
        """Drops up to `count` of the batches that no step has taken. False if there are none."""
        return bool([self._drawn.popleft() for _ in range(min(count, len(self._drawn)))])

    def take(self, count: int) -> list[Batch]:
        """The `count` oldest batches that no step has taken, or none if the loop's may be others."""
        if not self._drawn:
            # No batch is left to show that these belong to a refused step.
            self._clear_gradients()
        if not 1 <= count <= len(self._drawn):
            raise DataSetError(
                f"step() was told of {count} batches, and the sampler has given out {len(self._drawn)} since the last: "
                "use it as the DataLoader's batch_sampler, and call step() once for each batch"
            )
        if 0 < (surplus := self._with_loop() - count) <= self._stale:
            self.forget(surplus)
        self._stale = 0
        taken, with_loader = [self._drawn.popleft() for _ in range(count)], self._with_loader()
        ahead = len(self._drawn) - with_loader
        # At the end of a sampler that has a length, a prefetcher has nothing left to fetch.
        is_at_end = self._count == self._batches and with_loader == 0
        self._is_miscounted |= ahead > self._ahead or (ahead < self._ahead and not is_at_end)
        if self._is_miscounted:
            raise DataSetError(
                "the loop has taken other batches than step() was told of, so their rows are unknown: call "
                "step(batches=N) after accumulating N, and skip() for a batch that is left out, and begin the loader "
                "again. If something beside the DataLoader always fetches N batches ahead, call sampler(..., ahead=N)"
            )
        # Those that are left may then be with the prefetcher, or may have been left out. No later step can tell either.
        is_in_doubt = is_at_end and ahead > 0
        if is_in_doubt and len(self._drawn) + count == self._count:
            self._is_miscounted = True
            raise DataSetError("behind a prefetcher no step of so short a pass would count: give it more batches")
        if len(self._drawn) + count == self._count:
            self._rivalled = self._rivalled + 1 if self._rivals else 0
            if self._rivalled == PASSES_BEFORE_WARNING:
                warnings.warn(
                    "the first step of each of the last passes was dropped, as the loop may have kept a batch of the "
                    "pass before: take a step() or skip() for every batch, and read each pass to its end",
                    stacklevel=6,
                )
        is_void = is_in_doubt or self._is_spoiled or bool(self._rivals)
        self._is_spoiled, self._count_at_step = is_in_doubt, self._count
        self._rivals.clear()
        self.first_taken = taken[0][0]
        return [] if is_void else [batch for _, batch in taken]


class _Mark:
    pass


def _calling_loader(default: object) -> object:
    """The DataLoader's iterator that is asking for a batch, or `default` if something else is.

    PyTorch has no public way to tell how many batches its workers hold. If these private names change, they seem to
    hold none, and steps are refused. The iterator must not be kept, as that would keep its workers running.
    """
    frame = inspect.currentframe()
    while frame is not None and frame.f_code.co_name != "_next_index":
        frame = frame.f_back
    return frame.f_locals.get("self", default) if frame is not None else default
