"""Gives a framework the swarm's batches, and learns from each when the framework gives it back."""

import copy
from collections.abc import Callable, Iterator, Mapping, Sized
from dataclasses import dataclass
from typing import Any

import torch
from torch.utils.data import DataLoader

from ..errors import DataSetError, LossError
from ..training.learner import Drawn, Learner
from ..training.objective import Guessed
from ..training.source import Collated as Collated
from .counts import Count, candidates
from .joining import FrameworkOptimizer
from .loaders import PassSize

_LOADERS_SETTINGS = (
    "num_workers pin_memory timeout worker_init_fn multiprocessing_context prefetch_factor generator persistent_workers"
)
_FIRST_LOSS_SCALE = 65536.0


@dataclass
class _Collate:
    """A class, so that a worker that is spawned can be sent it."""

    theirs: Callable[[list[Any]], Any]

    def __call__(self, rows: list[Any]) -> Collated:
        return Collated(self.theirs(rows))


Step = Callable[[Collated], tuple[Any, Any]]
"""Runs the user's code. Gives its loss, which may be `None` or have a count beside it, and the batch that it had."""


class Feed:
    """Like the user's loader, but of rows that no other peer is using. A pass is as long, rounded up to whole steps."""

    def __init__(
        self, swarm: FrameworkOptimizer, like: DataLoader[Any], size: PassSize, accumulation: int, rows: Sized | None
    ) -> None:
        self._swarm, self._like, self._rows, self.batch_size = swarm, like, rows, size.batch_size
        self._length = -(-size.batches // accumulation) * accumulation
        self._given: list[Drawn] = []
        self._drawer = self._new_learner(lambda *_: None, experiments=False)
        # The checks wait for the first batch, since the user's loss may need what the framework's hooks set up.
        self._learner: Learner | None = None
        self._is_count_stated = False

    def __getattr__(self, name: str) -> Any:
        """Programs read the loader's data set and settings."""
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(self._like, name)

    def __len__(self) -> int:
        return self._length

    def __iter__(self) -> Iterator[Any]:
        self._given.clear()
        loading = {name: getattr(self, name) for name in _LOADERS_SETTINGS.split()}
        for drawn in self._drawer.batches(self._length, **loading):
            self._given.append(drawn)
            yield drawn.batch.batch

    def take(self, batch: object) -> Drawn:
        """What was drawn for this batch, in a framework that fetches several at once."""
        for at, drawn in enumerate(self._given):
            if drawn.batch.batch is batch:
                return self._given.pop(at)
        raise DataSetError("this batch is not the loader's, so its rows are not known: prepare batches in collate_fn")

    def take_latest(self) -> Drawn:
        """The same, in a framework that fetches one and may replace it by a copy."""
        drawn = self._given.pop()
        self._given.clear()
        return drawn

    def learn(self, drawn: Drawn, batch: object, step: Step, is_scaled: bool) -> torch.Tensor | None:
        """Hands in the batch. `is_scaled` says that the framework would have scaled the loss for float16."""
        self._step = step
        self._swarm.shown_gradient.take_back(is_step=False)
        if self._learner is None and not self._swarm.ended:
            with self._swarm._reference.withdrawn_if_refused():
                self._learner = self._find_count(_FIRST_LOSS_SCALE if is_scaled else 1.0)
        self._swarm.last_rate = self._swarm.param_groups[0]["lr"]
        if self._learner is None:
            return None
        return self._learner.learn(Drawn(drawn.ids, Collated(batch, drawn.batch.rows, is_prepared=True)))

    def _find_count(self, loss_scale: float) -> Learner:
        """The first with which the loss passes the checks."""
        refusals = []
        for count in candidates(self._swarm._terms):
            try:
                return self._new_learner(self._counted(count), loss_scale=loss_scale, beside=self._drawer)
            except _NoSuchCount:
                pass
            except LossError as error:
                if self._is_count_stated:
                    raise
                refusals.append(error)
        advice = "To state the count, `return loss, N` from compute_loss or training_step"
        raise LossError(f"{refusals[0]}. {advice}") from refusals[0]

    def _counted(self, count: Count) -> Callable[[object, Collated], tuple[torch.Tensor, Any] | None]:
        def loss(_model: object, collated: Collated) -> tuple[torch.Tensor, Any] | None:
            if collated.batch is None and not collated.is_prepared:
                return None
            mean, batch = self._step(collated)
            self._is_count_stated = isinstance(mean, tuple)
            if mean is None or self._is_count_stated:
                return mean  # type: ignore[no-any-return]
            if (found := count(mean, batch, collated.rows)) is None:
                raise _NoSuchCount("a batch does not show its count: `return loss, N` where you make the loss")
            return Guessed(mean, found)

        return loss

    def _new_learner(self, loss: Callable[..., Any], **settings: Any) -> Learner:
        collate = _Collate(self._like.collate_fn)
        return Learner(
            self._swarm, loss, self._like.dataset, self.batch_size, collate=collate, rows=self._rows, **settings
        )


class Look:
    """What a program finds as the training loader. Its batches are those of the user's own, so a pass is left alone."""

    def __init__(self, feed: Feed) -> None:
        self._feed = feed

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(self._feed, name)

    def __len__(self) -> int:
        return len(self._feed)

    def __iter__(self) -> Iterator[Any]:
        return iter(self._feed._like)


class _NoSuchCount(LossError):
    pass


def with_its_keys(batch: Any) -> Any:
    """The batch for counting, which keeps its labels if the user's code pops them."""
    return copy.copy(batch) if isinstance(batch, Mapping) else batch
