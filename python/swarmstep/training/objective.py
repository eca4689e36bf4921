"""The user's loss function, and the only place that calls it or runs a backward pass."""

import inspect
import math
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, NamedTuple, SupportsFloat

import torch
from torch import Tensor, nn

from ..errors import LossError
from .modes import Modes
from .modes import held_in_eval as held_in_eval

Loss = Callable[..., tuple[Tensor, SupportsFloat] | None]
"""From `model, batch`, and `epoch` if it has such a parameter, to the mean loss and its count, or to `None`."""

BATCHES_BEFORE_GROWTH = 2000
"""After so many with no overflow a halved loss scale is doubled again, as by PyTorch's `GradScaler`."""

_NO_EPOCH = re.compile("keyword argument.*'epoch'")

experimenting = ContextVar("experimenting", default=False)
told_epoch = ContextVar[int | None]("told_epoch", default=None)


@contextmanager
def at_epoch(epoch: int) -> Iterator[None]:
    """Trainers compare their losses at different times, so a loss with a schedule is told a made-up epoch."""
    token = told_epoch.set(epoch)
    try:
        yield
    finally:
        told_epoch.reset(token)


def is_comparing() -> bool:
    """Whether the loss is being compared with the run's. A framework's own counters then show 0."""
    return told_epoch.get() is not None


def is_experimenting() -> bool:
    """Whether this call of the loss function is for a check. Its batch will not count, so it should not be logged."""
    return experimenting.get()


class Mean(NamedTuple):
    loss: Tensor
    count: Tensor | float  # type: ignore[assignment]
    """A tensor stays one, since reading it would wait for its device."""


class Guessed(NamedTuple):
    """A loss function's result whose count a connector has found, and the user has not stated."""

    loss: Tensor
    count: Tensor | int  # type: ignore[assignment]


class InPasses(NamedTuple):
    """A batch that is computed a few rows at a time. Its rows must all count alike, and none may be left out."""

    rows: Tensor
    rows_per_pass: int


class Objective:
    def __init__(self, model: nn.Module, loss: Loss, loss_scale: float) -> None:
        if not callable(loss):
            raise TypeError("the loss comes first, and is a function: loss(model, batch) gives a mean and its count")
        if not 1 <= loss_scale < math.inf:
            raise ValueError(f"loss_scale must be at least 1, as 65536 is for float16, and cannot be {loss_scale}")
        self.model, self._loss, self._takes_epoch = model, loss, _takes_epoch(loss)
        self.parameters = dict(model.named_parameters())
        self._modes = Modes(model)
        self.epoch = 0
        self.scale = self._largest_scale = float(loss_scale)
        """What the gradients that `backward` leaves have been multiplied by."""
        self._batches_at_scale = 0
        self.is_count_guessed = False

    @contextmanager
    def schedule_kept(self) -> Iterator[None]:
        """Puts back the numbers that a loss sets in its model while it is told of another epoch, but for the modes."""
        layers = [] if self._takes_epoch is False else [vars(it) for it in self.model.modules()]
        before = [{key: it for key, it in own.items() if isinstance(it, int | float | str)} for own in layers]
        try:
            yield
        finally:
            for own, values in zip(layers, before, strict=True):
                own.update({key: it for key, it in values.items() if key not in ("training", "p")})

    def forward(self, batch: Any) -> Mean | None:
        """`None` if the batch is left out."""
        self.clear()
        if batch is None:
            return None
        result = self._call(batch)
        if any(it.grad is not None for it in self.parameters.values()):
            raise LossError("the loss function has made gradients: return the loss, and do not call backward()")
        self.is_count_guessed |= isinstance(result, Guessed)
        return None if result is None else _checked(result)

    def _call(self, batch: Any) -> object:
        self._modes.set_for_training()
        # An evaluation inside the same autocast region would have left casts that no gradient flows through.
        torch.clear_autocast_cache()
        with torch.enable_grad():
            if self._takes_epoch is not False:
                try:
                    return self._loss(
                        self.model, batch, epoch=self.epoch if (told := told_epoch.get()) is None else told
                    )
                except TypeError as error:
                    if self._takes_epoch or not _NO_EPOCH.search(str(error)):
                        raise
                    self._takes_epoch = False
            return self._loss(self.model, batch)

    def backward(self, batch: Any, factor: float = 1.0) -> Mean | None:
        """As `forward`, and leaves in the model the gradient of the mean, times `scale` and `factor`."""
        if isinstance(batch, InPasses):
            self.clear()
            shares = [(it, len(it) / len(batch.rows)) for it in torch.split(batch.rows, batch.rows_per_pass)]
            means = [(self._differentiate(_checked(self._call(it)), factor * share), share) for it, share in shares]
            return Mean(torch.stack([it.loss * share for it, share in means]).sum(), sum(it.count for it, _ in means))
        return None if (mean := self.forward(batch)) is None else self._differentiate(mean, factor)

    def _differentiate(self, mean: Mean, factor: float) -> Mean:
        loss, factor = mean.loss, factor * self.scale
        if loss.requires_grad:
            with torch.enable_grad(), torch.autocast(loss.device.type, enabled=False):
                torch.autograd.backward(loss if factor == 1 else loss.float() * factor)
        # A loss that is compiled into a CUDA graph is overwritten by the next.
        return Mean(loss.detach().reshape(()).clone(), mean.count)

    def clear(self) -> None:
        for it in self.parameters.values():
            it.grad = None

    def adapt_scale(self, has_overflowed: bool) -> None:
        """Called after each batch."""
        self._batches_at_scale += 1
        if has_overflowed or self._batches_at_scale == BATCHES_BEFORE_GROWTH:
            self.scale = max(self.scale / 2, 1.0) if has_overflowed else min(2 * self.scale, self._largest_scale)
            self._batches_at_scale = 0


def _takes_epoch(loss: Loss) -> bool | None:
    """`None` for a wrapper that passes on whatever it is given. Only a call shows whether its function takes that."""
    if isinstance(loss, nn.Module):
        loss = getattr(loss, "_orig_mod", loss).forward
    try:
        parameters = inspect.signature(loss).parameters
    except ValueError:
        return False
    kinds = {it.kind for it in parameters.values()}
    is_wrapper = {inspect.Parameter.VAR_POSITIONAL, inspect.Parameter.VAR_KEYWORD} <= kinds
    return "epoch" in parameters or (None if is_wrapper else False)


def _checked(result: object) -> Mean:
    if not isinstance(result, tuple) or len(result) != 2 or not isinstance(result[1], SupportsFloat):
        raise LossError(
            "the loss function must return the mean loss and what it is the mean of, as in `return loss, len(batch)` "
            "or `return loss, mask.sum()`, or else None to leave the batch out"
        )
    loss, count = result
    if not isinstance(loss, Tensor) or loss.numel() != 1 or (isinstance(count, Tensor) and count.numel() != 1):
        raise LossError("the loss must be a tensor of one value, the batch's mean, and its count must be one number")
    count = count.detach() if isinstance(count, Tensor) else checked_count(count)
    if not loss.requires_grad and count != 0:
        raise LossError("the loss has no gradient: return it as it was computed, not detached and not under no_grad")
    return Mean(loss, count)


def checked_count(count: SupportsFloat) -> float:
    if not 0 <= (number := float(count)) < math.inf:
        raise LossError(f"a loss's count is how many rows or tokens it is the mean of, and cannot be {number}")
    return number
