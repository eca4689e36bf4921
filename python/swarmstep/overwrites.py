"""Tells a buffer that batches overwrite with values of their own from one that they only update.

A statistic, a counter or a moving average keeps most of its old values, or gets much the same from every batch.
Samples and noise do neither, and their mean is like nothing that a batch has written.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

_LEAST_KEPT = 0.5
"""A moving average keeps at least this share of its old values."""
_MOST_LIKENESS = 0.5
"""Batches' values are unrelated if the mean cosine between them is below this."""
_DEVIATIONS = 4.0
"""By so many standard deviations the share that is kept must fall short."""
_FEWEST_PAIRS = 3
_FEWEST_CHANGED = 16
"""Fewer values, as in a history that has just begun to roll, can seem unrelated by chance."""


class Overwrites:
    """What the batches have shown of one buffer."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self._shape = shape
        self._axes = [_Evidence(axis) for axis, size in enumerate(shape) if size > 1]

    def holds_samples(self, old: Array, new: Array) -> bool:
        """Takes in that a batch has made `new` of `old`. Gives whether that settles it."""
        old, new = old.reshape(self._shape), new.reshape(self._shape)
        if (changed := old != new).sum() >= _FEWEST_CHANGED:
            for axis in self._axes:
                axis.add(old, new, changed)
        return any(axis.are_unrelated() and axis.keeps_nothing() for axis in self._axes)


@dataclass
class _Evidence:
    """Sums over the batches. What is common to all places along the axis is left out, since samples share a mean."""

    axis: int
    old_square: float = 0.0
    product: float = 0.0
    """Of the old values and the new. Over `old_square` it is the share that was kept."""
    variance: float = 0.0
    """No less than that of `product`."""
    cosines: float = 0.0
    pairs: int = 0
    last: Array | None = None

    def add(self, old: Array, new: Array, changed: NDArray[np.bool_]) -> None:
        old, new = self._centred(old, changed), self._centred(new, changed)
        product, old_square, new_square = float(np.vdot(old, new)), float(np.vdot(old, old)), float(np.vdot(new, new))
        if new_square == 0:
            return
        self.old_square += old_square
        self.product += product
        self.variance += max(product**2, old_square * new_square / int(changed.sum()))
        new /= new_square**0.5
        if self.last is not None:
            self.cosines += float(np.vdot(self.last, new))
            self.pairs += 1
        self.last = new

    def are_unrelated(self) -> bool:
        return self.pairs >= _FEWEST_PAIRS and self.cosines < _MOST_LIKENESS * self.pairs

    def keeps_nothing(self) -> bool:
        return bool(max(self.product, 0) + _DEVIATIONS * self.variance**0.5 < _LEAST_KEPT * self.old_square)

    def _centred(self, values: Array, changed: NDArray[np.bool_]) -> Array:
        count = np.maximum(changed.sum(self.axis, keepdims=True), 1)
        return np.where(changed, values - values.sum(self.axis, keepdims=True, where=changed) / count, 0.0)
