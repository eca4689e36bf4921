"""A DataLoader's batches of rows, and the account of which of them each step has used."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from itertools import cycle, islice

from .errors import DataSetError
from .records import Batch


class Sampler:
    """A `batch_sampler` for a DataLoader, made by `Optimizer.sampler`.

    Workers draw batches long before the loop gets them, but it gets them in the order drawn. So each `step` takes the
    oldest batch that no step has taken. A loader stays a fixed number of batches ahead, which the first step shows. If
    that number changes, the loop's batch is no longer the oldest.
    """

    def __init__(
        self,
        draw: Callable[[int], Batch],
        clear_gradients: Callable[[], None],
        batch_size: int | Sequence[int],
        batches: int | None,
    ) -> None:
        self._sizes = [batch_size] if isinstance(batch_size, int) else list(batch_size)
        if min(self._sizes, default=0) < 1:
            raise ValueError("a batch has at least one row")
        self._draw, self._clear_gradients, self._batches = draw, clear_gradients, batches
        self._restart()

    def _restart(self) -> None:
        self._drawn: deque[Batch] = deque()
        self._ahead: int | None = None
        self._count = 0
        self._is_miscounted = False

    def abandon(self) -> None:
        """Ends the pass. If no step has taken some of its batches, the gradients may be of rows that none will name."""
        if self._drawn or self._is_miscounted:
            self._clear_gradients()
        self._restart()

    def __iter__(self) -> Iterator[list[int]]:
        # A generator, so that only an iterator that is really used replaces the last: a DataLoader makes spare ones.
        self.abandon()
        drawn = self._drawn
        for size in islice(cycle(self._sizes), self._batches):
            if drawn is not self._drawn:
                raise DataSetError("two loops are reading one sampler: give the other a DataLoader of its own")
            batch = self._draw(size)
            drawn.append(batch)
            self._count += 1
            yield list(batch.rows)

    def __len__(self) -> int:
        if self._batches is None:
            raise TypeError("this sampler has no end: make it with batches=N to give it a length")
        return self._batches

    def take(self, count: int) -> list[Batch]:
        """The `count` oldest batches that no step has taken."""
        if not self._drawn:
            # No batch is left to show that these belong to a refused step.
            self._clear_gradients()
        if not 1 <= count <= len(self._drawn):
            raise DataSetError(
                f"step() was told of {count} batches, and the sampler has given out {len(self._drawn)} since the last: "
                "use it as the DataLoader's batch_sampler, and call step() once for each batch"
            )
        taken = [self._drawn.popleft() for _ in range(count)]
        ahead = len(self._drawn)
        if self._ahead is None:
            self._ahead = ahead
        # At the end of a sampler that has a length, the loader has nothing left to draw.
        self._is_miscounted |= ahead > self._ahead or (ahead < self._ahead and self._count != self._batches)
        if self._is_miscounted:
            raise DataSetError(
                "the loop has taken other batches than step() was told of, so their rows are unknown: call "
                "step(batches=N) after accumulating N, and skip() for a batch that is left out, and begin the loader "
                "again. It must stay a fixed number of batches ahead, as a DataLoader does"
            )
        return taken
