"""An `Optimizer` for a loop that is a framework's, and so says nothing to `step()` of its batches or its loss."""

from collections.abc import Callable, Iterator, Sized
from dataclasses import dataclass, field
from itertools import islice
from typing import Any

import torch
from torch import nn
from torch.utils.data import BatchSampler, DataLoader, IterableDataset, RandomSampler, SequentialSampler

from ..distributed import DistributedOptimizer
from ..errors import DataSetError
from ..member import Invitation, Settings, checked_weight
from ..optimizer import Optimizer

_LOADERS_SETTINGS = (
    "num_workers collate_fn pin_memory timeout worker_init_fn multiprocessing_context prefetch_factor generator "
    "persistent_workers"
)


class DrivenOptimizer(Optimizer):
    """It counts the batches that its loader gives out, and is told of each backward pass."""

    _WEIGHT_ADVICE = "call swarm.weigh(N) where you make each batch's loss, if that is the mean of N tokens or rows"
    _given = _cleared_passes = 0
    _backwards: tuple[tuple[int, torch.Tensor], ...] = ()
    """For each backward pass since the last step, how many batches had been given out, and its loss."""
    is_mid_step: Callable[[], bool] = staticmethod(lambda: False)
    """Whether other ranks are still accumulating, so that this one must not end the turn."""
    last_rate = 0.0
    """The first group's learning rate in the epoch that the last batch counted toward."""

    def weigh(self, count: torch.Tensor | float) -> None:
        """Takes the place of `step(weight=...)`: says how many things this batch's loss is the mean of."""
        # The same code may make the loss of an evaluation.
        if torch.is_grad_enabled():
            self._tokens.stated = checked_weight(float(count))

    def note_backward(self, loss: torch.Tensor, divisor: int) -> None:
        """The gradient of `loss`, which is a batch's mean over `divisor`, has been added to the parameters'."""
        self._divisor = divisor
        self._backwards += ((self._given, loss.detach().float().sum()),)

    def step(self, closure: Callable[[], Any] | None = None) -> Any:  # type: ignore[override]
        with torch.enable_grad():
            result = None if closure is None else closure()
        self.last_rate = self.param_groups[0]["lr"]
        # A batch may have several backward passes. If one has none, the sampler raises.
        batches, kept = min(len(self._backwards), self._given) or self._given, self._backwards
        if 0 < (cleared := self._tokens.cleared_passes - self._cleared_passes) < len(kept):
            # The loop has thrown gradients away. Their batches go too, but for one that has had another pass.
            kept, lost = kept[cleared:], min(cleared, kept[cleared][0] - 1)
            if self._sampler is not None and lost > 0:
                self._sampler.forget(lost)
                batches -= lost
        loss = sum(it for _, it in kept) if kept else None
        self._forget_batches()
        if batches or loss is not None:
            super().step(loss=loss, batches=batches)
        return result

    # Or PyTorch would run the step's hooks twice.
    vars(step)["hooked"] = True

    def skip(self, batches: int | None = None) -> None:
        """Leaves out all batches since the last step."""
        batches = max(self._given, batches or 0)
        self._clear_gradients()
        self._forget_batches()
        if self._sampler is not None and self.is_mid_step():
            self._sampler.forget(batches)
        else:
            super().skip(batches)

    def skip_unless_complete(self) -> None:
        """If a batch has had no backward pass, the gradient is not the mean over them all."""
        if len(self._backwards) < self._given:
            self.skip()

    def is_done(self, until_epoch: int | None) -> bool:
        """Whether the framework should stop training."""
        return self.ended or (until_epoch is not None and self.epoch >= until_epoch)

    def restore(self) -> None:
        """Puts the swarm's state back, after a framework has loaded a checkpoint over it."""
        self._hand_in([], 1.0, [])
        self._take_turn(reload=True)

    def _note_batch(self) -> None:
        if not self._given:
            self._cleared_passes = self._tokens.cleared_passes
        self._given += 1

    def _forget_batches(self) -> None:
        self._given, self._backwards = 0, ()


class _DrivenRank(DrivenOptimizer, DistributedOptimizer):
    """The same, in a job of several processes."""


@dataclass
class Joiner:
    """Joins once the framework has the model ready."""

    invitation: Invitation
    settings: Settings | None
    _joined: tuple[nn.Module, DrivenOptimizer] | None = field(default=None, init=False)

    @property
    def optimizer(self) -> DrivenOptimizer:
        if self._joined is None:
            raise AttributeError("the run is joined only when training begins")
        return self._joined[1]

    def join(self, model: nn.Module, processes: int) -> DrivenOptimizer:
        if self._joined is not None and self._joined[0] is model and self.optimizer._node.is_open():
            self.optimizer.restore()
            return self.optimizer
        if self._joined is not None:
            self.optimizer.close()
        kind = DrivenOptimizer if processes == 1 else _DrivenRank
        self._joined = model, kind(model, self.invitation, **self.settings or {})
        return self.optimizer


class Loader(DataLoader[Any]):
    """Like the user's own, but of rows that no other peer is using. A pass is as long, rounded up to whole steps."""

    def __init__(
        self,
        optimizer: DrivenOptimizer,
        like: DataLoader[Any],
        batch_size: int,
        accumulation: int,
        rows: Sized | None,
        ranks: int = 1,
    ) -> None:
        """A pass of `like` is shared among so many `ranks`."""
        if isinstance(like.dataset, IterableDataset):
            raise DataSetError("a stream's rows cannot be shared out: use a data set with a length, or a plain loop")
        self._optimizer, self.length = optimizer, -(-len(like) // (accumulation * ranks)) * accumulation
        self.prepare: Callable[[Any], Any] | None = None
        sampler = optimizer.sampler(like.dataset if rows is None else rows, batch_size, batches=self.length)  # type: ignore[arg-type]
        settings = {name: getattr(like, name) for name in _LOADERS_SETTINGS.split()}
        super().__init__(like.dataset, batch_sampler=sampler, **settings)

    def __len__(self) -> int:
        return self.length

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        self._optimizer._forget_batches()
        for batch in islice(super().__iter__(), self.length):
            self._optimizer._note_batch()
            yield batch if self.prepare is None else self.prepare(batch)


def plain_batch_size(loader: object) -> int:
    """Raises unless the loader takes all rows alike. Another sampler may be what keeps the held-out rows out."""
    if not isinstance(loader, DataLoader):
        raise DataSetError(f"the training data must be one DataLoader, and is a {type(loader).__name__}")
    is_plain = type(loader.batch_sampler) is BatchSampler and type(loader.sampler) in (RandomSampler, SequentialSampler)
    if loader.batch_size is None or not (is_plain or isinstance(loader.dataset, IterableDataset)):
        raise DataSetError("the swarm chooses the rows, so give the DataLoader a batch_size and no sampler of its own")
    return loader.batch_size


class RunsSchedule(torch.optim.lr_scheduler.LRScheduler):
    """Stands in for the user's scheduler. It changes nothing, and reports the run's learning rates."""

    def __init__(self, optimizer: Optimizer) -> None:
        self.optimizer = optimizer

    def step(self, *_: object, **__: object) -> None:
        pass

    def get_last_lr(self) -> list[Any]:
        return [group["lr"] for group in self.optimizer.param_groups]

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        pass
