"""A DataLoader's batches of rows, and the account of which of them each step has used."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from itertools import cycle, islice

from .errors import DataSetError
from .records import Batch

MISCOUNTED_STEPS = 3
"""A loader keeps a steady number of batches ahead. If that grows for so many steps in a row, some go uncounted."""


class Sampler:
    """A `batch_sampler` for a DataLoader, made by `Optimizer.sampler`.

    Workers draw batches long before the loop gets them, but it gets them in the order drawn. So each `step` takes the
    oldest batch that no step has taken.
    """

    def __init__(self, draw: Callable[[int], Batch], batch_size: int | Sequence[int], batches: int | None) -> None:
        self._sizes = [batch_size] if isinstance(batch_size, int) else list(batch_size)
        if min(self._sizes, default=0) < 1:
            raise ValueError("a batch has at least one row")
        self._draw, self._batches = draw, batches
        self._restart()

    def _restart(self) -> None:
        self._drawn: deque[Batch] = deque()
        self._ahead: int | None = None
        self._growths = 0

    def __iter__(self) -> Iterator[list[int]]:
        # A generator, so that only an iterator that is really used replaces the last: a DataLoader makes spare ones.
        self._restart()
        drawn = self._drawn
        for size in islice(cycle(self._sizes), self._batches):
            if drawn is not self._drawn:
                raise DataSetError("two loops are reading one sampler: give the other a DataLoader of its own")
            batch = self._draw(size)
            drawn.append(batch)
            yield list(batch.rows)

    def __len__(self) -> int:
        if self._batches is None:
            raise TypeError("this sampler has no end: make it with batches=N to give it a length")
        return self._batches

    def take(self, count: int) -> list[Batch]:
        """The `count` oldest batches that no step has taken."""
        if not 1 <= count <= len(self._drawn):
            raise DataSetError(
                f"step() was told of {count} batches, and the sampler has given out {len(self._drawn)} since the last: "
                "use it as the DataLoader's batch_sampler, and call step() once for each batch"
            )
        taken = [self._drawn.popleft() for _ in range(count)]
        self._growths = self._growths + 1 if self._ahead is not None and len(self._drawn) > self._ahead else 0
        self._ahead = len(self._drawn)
        if self._growths >= MISCOUNTED_STEPS:
            raise DataSetError(
                "the loop takes more batches than step() is told of: call step(batches=N) after accumulating N, "
                "and skip() for a batch that is left out"
            )
        return taken
