"""Notices that a loop clips its gradients, or otherwise edits each batch's in a way of its own.

The mean of edited gradients is the edited mean if every batch's values are multiplied by the same numbers, as by a
mask or a division. So a few values are kept after each backward pass, and compared with those that reach the step.
"""

from collections.abc import Mapping, Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from .edits import SAMPLED_VALUES

_MOST_KINDS = 64
"""Of so many kinds of step the factors are remembered."""


class Probe:
    """Copies the same few values out of each of a parameter's gradients, however those lie in memory."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameters = parameters
        # The stride is odd, or all might lie in one column.
        self._ranges = [range(0, it.numel(), it.numel() // SAMPLED_VALUES | 1) for it in parameters]

    def take(self, at: int, gradient: Tensor) -> Tensor:
        """A sparse one gives zeros."""
        if gradient.layout != torch.strided:
            return self._zeros(at)
        return gradient.detach().reshape(-1)[:: self._ranges[at].step].clone().real

    def gradients(self) -> dict[int, Tensor]:
        return {at: self.take(at, it.grad) for at, it in enumerate(self._parameters) if it.grad is not None}

    def joined(self, values: Mapping[int, Tensor]) -> Tensor:
        """One vector, with zeros for the parameters that have no values."""
        parts = [values[at] if at in values else self._zeros(at) for at in range(len(self._parameters))]
        return torch.cat([it.to(parts[0].device) for it in parts])

    def split(self, joined: Tensor) -> list[NDArray[np.float64]]:
        """By parameter. Waits for the device."""
        values = joined.cpu().double().numpy()
        return np.split(values, np.cumsum([len(it) for it in self._ranges[:-1]], dtype=np.int64))

    def precision(self) -> tuple[float, float]:
        """The share by which rounding may move a value, and the least value for which that holds."""
        types = [torch.finfo(it) for it in {it.dtype for it in self._parameters}]
        return max(1e-4, *(4 * it.eps for it in types)), max(it.tiny for it in types)

    def _zeros(self, at: int) -> Tensor:
        return self._parameters[at].new_zeros(len(self._ranges[at])).real


class GradientEdits:
    """Remembers what the loop has multiplied the sampled values by."""

    def __init__(self, probe: Probe) -> None:
        self._probe = probe
        self._values = torch.empty(0)
        self._factors: dict[object, Tensor] = {}

    def note_gradients(self) -> None:
        """A backward pass has ended. Waits for no device."""
        self._values = self._probe.joined(self._probe.gradients())

    def differ(self, kind: object, loss_scale: float, count: float) -> bool:
        """Whether the loop has treated a value otherwise than in an earlier step of this kind. Waits for the device.

        Its losses are a sum over `count` labels, by which it may have divided. That is 1 if they are a mean.
        """
        tolerance, tiny = self._probe.precision()
        before, after = self._values.cpu().double(), self._probe.joined(self._probe.gradients()).cpu().double()
        factors = after / before
        # A value that is zeroed may have been frozen for a while, and one that is not finite has its batch dropped.
        factors[~factors.isfinite() | (after.abs() < tiny)] = torch.nan
        # A GradScaler's scale changes, and the loop may or may not have divided by it.
        factors[(factors * loss_scale - 1).abs() <= tolerance] = 1
        both = torch.stack([factors, factors * loss_scale])
        ways = torch.cat([both, both * count])
        earlier = self._factors.pop(kind, ways)
        self._factors[kind] = ways.where(earlier.isnan(), earlier)
        if len(self._factors) > _MOST_KINDS:
            del self._factors[next(iter(self._factors))]
        return bool(((ways / earlier - 1).abs() > tolerance).all(0).any())
