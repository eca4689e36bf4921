"""Tests the machine on questions whose answers are known. See journal/proving-gradients.md."""

import functools
import math
import statistics
from collections.abc import Iterable
from contextlib import suppress
from enum import Enum, auto
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from ..model.own_weights import arithmetic
from . import reference
from .examples import Examples
from .experiments import distance
from .probe import Probe, Reading, Void
from .source import copied

FIRST_BATCHES = 3
SAME_LOSS = 1e-6
"""On one machine the same rows, weights and noise give the same loss, but for the order of a sum."""
SAME_GRADIENT = 0.1
FAULTY_SCALE = 1.4
"""A gradient that is so many times too large or too small, beside a loss that is right, proves a fault."""
PRODUCT_SIDE, SAME_PRODUCT = 96, 0.05

NO_ANSWER = (Exception,)
"""A loss that cannot be computed again, as for want of memory, proves nothing. It may train all the same."""


class Finding(Enum):
    SOUND = auto()
    FAULTY = auto()
    UNKNOWN = auto()
    """As when the loop has changed the loss."""


class KnownBatch:
    """A few rows on made-up weights, and what this machine gave for them when it was compared with the run's."""

    def __init__(self, probe: Probe, examples: Examples, size: int) -> None:
        """Raises one of `NO_ANSWER`."""
        batches = [probe.collate(examples.pick(size)) for _ in range(FIRST_BATCHES)]
        self.length = max(it.norm * it.count for it, _ in _readings(probe, batches)) * (probe.size / size) ** 0.5
        """About what a batch of the trainer's adds to a sum, on the weights that it begins with."""
        self._weights = reference.MadeUpWeights(probe, examples, size)
        with self._weights.put_in(probe) as made_up:
            found = sorted(_readings(made_up, batches), key=lambda it: it[0].norm)
        self.norm = statistics.median(reading.norm for reading, _ in found)
        """Made-up weights have learned nothing, so this is alike for easy rows and hard ones."""
        self._due, self._batch = found[-1]

    def test(self, probe: Probe) -> Finding:
        try:
            with self._weights.put_in(probe) as made_up:
                ours, due = _reading(made_up, self._batch), self._due
        except NO_ANSWER:
            return Finding.UNKNOWN
        if not (ours.norm and due.norm):
            return Finding.UNKNOWN
        if are_alike(ours, due):
            return Finding.SOUND
        # A loop may change a weight in its loss, or reverse a part of its gradient. Neither looks like this.
        scale = ours.norm / due.norm
        is_scaled = distance({name: it / scale for name, it in ours.gradient.items()}, due.gradient) <= SAME_GRADIENT
        # A loss of zero would not show a factor.
        is_same_loss = due.mean != 0 and math.isclose(ours.mean, due.mean, rel_tol=SAME_LOSS)
        is_faulty = is_scaled and is_same_loss and max(scale, 1 / scale) > FAULTY_SCALE
        return Finding.FAULTY if is_faulty else Finding.UNKNOWN


def are_alike(one: Reading, other: Reading) -> bool:
    is_as_long = math.isclose(one.norm, other.norm, rel_tol=SAME_GRADIENT)
    return is_as_long and distance(one.gradient, other.gradient) <= SAME_GRADIENT


def multiplies_rightly(places: Iterable[torch.device]) -> bool:
    """Whether each device gives what NumPy does for a small layer. It needs no rows and no room, and draws no noise."""
    factors, due = _known_product()
    with arithmetic():
        for place in places:
            left, right = torch.from_numpy(factors).to(place)
            ours = (left.T @ (left @ right).tanh()).cpu().numpy()
            if not np.linalg.norm(ours - due) <= SAME_PRODUCT * np.linalg.norm(due):
                return False
    return True


@functools.cache
def _known_product() -> tuple[NDArray[np.float32], NDArray[np.float64]]:
    factors = np.random.RandomState(0).standard_normal((2, PRODUCT_SIDE, PRODUCT_SIDE)) / PRODUCT_SIDE**0.5
    left, right = factors
    return factors.astype(np.float32), left.T @ np.tanh(left @ right)


def _readings(probe: Probe, batches: list[Any]) -> list[tuple[Reading, Any]]:
    """Each with its batch, but for those that the loss leaves out."""
    found = []
    for batch in batches:
        with suppress(Void):
            found.append((_reading(probe, batch), batch))
    if not found:
        raise Void
    return found


def _reading(probe: Probe, batch: Any) -> Reading:
    return probe.anew(lambda _: copied(batch)).gradient([], seed=0)
