"""Lets accumulated batches be reweighed at the step, with no gradient changed before it."""

from collections.abc import Sequence

import torch
from torch import Tensor

_EDIT_TOLERANCE = 4
"""Rounding moves a scaled gradient's norms apart by less than so many times the precision of its type."""


class Corrections:
    """For each parameter, the sum of the batches' gradients times how much more each should count than the first."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameters = parameters
        self._sums: dict[int, Tensor] = {}
        self._measures: dict[int, Tensor] = {}

    @torch.no_grad()
    def add(self, at: int, gradient: Tensor, excess: float) -> None:
        if at not in self._sums:
            dtype = torch.promote_types(gradient.dtype, torch.float32)
            self._sums[at] = torch.zeros_like(self._parameters[at], dtype=dtype)
        self._sums[at].add_(gradient, alpha=excess)

    def note_gradients(self) -> None:
        """A backward pass has ended. The loop may scale the gradients before its step, as `unscale_` does."""
        self._measures = {at: self._measure(at, gradient) for at, gradient in self._gradients().items()}

    @torch.no_grad()
    def apply(self, first: float, scale: float) -> bool:
        """Makes each gradient `scale * (first * gradient + correction)`. False if the loop has done more to one than
        scale it, since the same cannot be done to its correction."""
        factors = {at: self._factor(at, gradient) for at, gradient in self._gradients().items()}
        if None in factors.values():
            return False
        for at, parameter in enumerate(self._parameters):
            if (gradient := parameter.grad) is None:
                continue
            if (factor := factors.get(at)) is None:
                gradient.mul_(first * scale)
            else:
                total = self._sums.pop(at).mul_(factor * scale).add_(gradient, alpha=first * scale)
                parameter.grad = total.to(gradient.dtype) if gradient.is_sparse else gradient.copy_(total)
        return True

    def _gradients(self) -> dict[int, Tensor]:
        return {at: gradient for at in self._sums if (gradient := self._parameters[at].grad) is not None}

    def _measure(self, at: int, gradient: Tensor) -> Tensor:
        values = gradient.detach().to_dense().to(self._sums[at].dtype)
        return torch.stack([values.abs().sum(), values.square().sum().sqrt(), (values * self._sums[at].sign()).sum()])

    def _factor(self, at: int, gradient: Tensor) -> float | None:
        """What the loop has multiplied this gradient by."""
        before, now = self._measures[at].cpu(), self._measure(at, gradient).cpu()
        # A gradient that is not finite stays so, and its batch is dropped.
        if now.equal(before) or not torch.cat([before, now]).isfinite().all():
            return 1.0
        by_sum, by_norm, signed = (now / before).tolist()
        tolerance = max(_EDIT_TOLERANCE * torch.finfo(gradient.dtype).eps, 1e-4)
        return float(-by_sum if signed < 0 else by_sum) if abs(by_sum - by_norm) <= tolerance * by_sum else None
