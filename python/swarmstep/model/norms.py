"""A norm layer's running statistics, which an epoch moves as far as its batches would move them in one process."""

from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

COUNTER = "num_batches_tracked"
STATISTICS = ("running_mean", "running_var")
_ROUNDING = 2.0**-6
"""The share of a statistic by which one update in a narrow type can be off."""


def is_narrow(tensor: torch.Tensor) -> bool:
    return tensor.dtype in (torch.bfloat16, torch.float16)


class Calls:
    """Notes what a layer's buffers do not show of its calls in training.

    InstanceNorm does not count them, and a run may lack BatchNorm's count. In a narrow type, what one call adds to the
    statistics is mostly rounded away. All is kept in tensors, as `torch.compile` would compile again for each number.
    """

    def __init__(self, norm: _NormBase, device: torch.device) -> None:
        with torch.inference_mode(False):
            self._count, self._measured = (torch.zeros((), dtype=torch.int64, device=device) for _ in range(2))
            self._sums = torch.zeros(len(STATISTICS), norm.num_features, dtype=torch.float32, device=device)
        self.hook = norm.register_forward_pre_hook(self._add)

    def _add(self, norm: _NormBase, inputs: tuple[torch.Tensor, ...]) -> None:
        if norm.training:
            self._count.add_(1)
            if inputs and norm.running_mean is not None and is_narrow(norm.running_mean):
                self._measure(norm, inputs[0].detach().float())

    def _measure(self, norm: _NormBase, batch: torch.Tensor) -> None:
        if batch.dim() < 2 or batch.shape[1] != self._sums.shape[1]:
            return
        over = ([0] if isinstance(norm, _BatchNorm) else []) + list(range(2, batch.dim()))
        variance, mean = torch.var_mean(batch, over, keepdim=True)
        self._sums.add_(torch.stack([mean, variance]).mean(1).flatten(1).to(self._sums.device))
        self._measured.add_(1)

    def encode(self) -> torch.Tensor:
        """What `Noted.decode` reads."""
        return torch.cat([torch.stack([self._count, self._measured]).float(), self._sums.view(-1)])

    @property
    def notes(self) -> tuple[torch.Tensor, ...]:
        return self._count, self._measured, self._sums

    def reset(self) -> None:
        for tensor in self.notes:
            tensor.zero_()


class Noted(NamedTuple):
    """What `Calls` has noted of one batch."""

    total: int
    measured: dict[str, NDArray[np.float64]]
    """The means of the calls' own statistics, by their buffers' names. Empty unless all calls were measured."""

    @classmethod
    def decode(cls, encoded: NDArray[np.float32]) -> "Noted":
        total, sums = int(encoded[0]), encoded[2:].astype(np.float64).reshape(len(STATISTICS), -1)
        return cls(total, dict(zip(STATISTICS, sums / total, strict=True)) if 0 < total == encoded[1] else {})


class Updates(NamedTuple):
    """How one batch has updated a layer's statistics."""

    momentum: float | None
    """`None` for a plain mean over all updates."""
    before: float | None
    """How many updates the state has had, if the run counts them."""
    calls: float

    def are_known(self) -> bool:
        if self.momentum is None:
            return self.calls > 0 and self.before is not None and self.before >= 0
        return self.calls > 0 and 0 < self.momentum <= 1

    def of_batch(
        self, start: NDArray[np.float64], end: NDArray[np.float64], measured: NDArray[np.float64] | None
    ) -> NDArray[np.float64]:
        """The batch's own statistic, which has moved the running one from `start` to `end`.

        What was `measured` counts only as far as rounding explains it, since a subclass may keep other statistics.
        """
        inferred = start + (end - start) / self._share(self.calls)
        if measured is None:
            return inferred
        slack = _ROUNDING * self.calls * np.maximum(np.abs(start), np.abs(end)) / self._share(self.calls)
        return np.asarray(np.clip(measured, inferred - slack, inferred + slack))

    def repeated(self, start: NDArray[np.float64], of_batch: NDArray[np.float64], times: float) -> NDArray[np.float64]:
        """The running statistic after so many such batches."""
        share = self._share(self.calls * times)
        return (1 - share) * start + share * of_batch

    def _share(self, updates: float) -> float:
        """How much of the old statistics is replaced by so many."""
        if self.momentum is None:
            return updates / ((self.before or 0.0) + updates)
        return float(1 - (1 - self.momentum) ** updates)
