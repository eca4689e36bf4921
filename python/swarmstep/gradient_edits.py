"""Notices that a loop clips its gradients, or otherwise edits each batch's in a way of its own.

The mean of edited gradients is the edited mean if every batch's values are multiplied by the same numbers, as by a
mask or a division. So a few values are kept after each backward pass, and compared with those that reach the step.
"""

from collections.abc import Sequence

import torch
from torch import Tensor

from .edits import sampled

_MOST_KINDS = 64
"""Of so many kinds of step the factors are remembered."""


class GradientEdits:
    """Remembers what the loop has multiplied the sampled values by."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._parameters = parameters
        self._places: tuple[object, ...] = ()
        self._values = torch.empty(0)
        self._factors: dict[object, Tensor] = {}

    def note_gradients(self) -> None:
        """A backward pass has ended. Waits for no device."""
        self._places, self._values = self._sample()

    def differ(self, kind: object, loss_scale: float) -> bool:
        """Whether the loop has treated a value otherwise than in an earlier step of this kind. Waits for the device."""
        places, values = self._sample()
        if not places or places != self._places:
            return False
        types = [torch.finfo(it) for it in {it.dtype for it in self._parameters}]
        tolerance, tiny = max(1e-4, *(4 * it.eps for it in types)), max(it.tiny for it in types)
        before, after = self._values.cpu().double(), values.cpu().double()
        factors = after / before
        # A value that is zeroed may have been frozen for a while, and one that is not finite has its batch dropped.
        factors[~factors.isfinite() | (after.abs() < tiny)] = torch.nan
        # A GradScaler's scale changes, and the loop may or may not have divided by it.
        factors[(factors * loss_scale - 1).abs() <= tolerance] = 1
        both = torch.stack([factors, factors * loss_scale])
        earlier = self._factors.pop((kind, places), both)
        self._factors[kind, places] = both.where(earlier.isnan(), earlier)
        if len(self._factors) > _MOST_KINDS:
            del self._factors[next(iter(self._factors))]
        return bool(((both / earlier - 1).abs() > tolerance).all(0).any())

    @torch.no_grad()
    def _sample(self) -> tuple[tuple[object, ...], Tensor]:
        """Where the values lie, and a copy of them."""
        places, views = [], []
        for at, parameter in enumerate(self._parameters):
            if (gradient := parameter.grad) is not None and (view := sampled(gradient)) is not None:
                places.append((at, gradient.stride()))
                views.append(view)
        return tuple(places), torch.cat([it.to(views[0].device) for it in views]) if views else torch.empty(0)
