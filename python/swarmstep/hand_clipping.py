"""Recognises clipping that a loop does by hand, wherever it does that.

A few values of each gradient are added up as autograd works them out, ahead of any hook, and compared with what `.grad`
holds at the next pass and at the step. Unlike `gradient_edits.py`, this refuses only what it recognises, so it holds
for a loop that gives a weight too, and for sound edits that mix values, such as centring.
"""

import itertools
import math
from collections import Counter, defaultdict

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from .gradient_edits import Probe

Array = NDArray[np.float64]

_MOST_PASSES = 8
"""Of a step's passes, so many of the first are looked at, and the last."""
_LEAST_MOVE = 0.03
"""A factor whose binary logarithm changes by less has kept its value."""
_FEWEST_VALUES, _MANY_VALUES = 4, 24
_LEAST_ODDS = 1e9
"""An edit goes by size once chance would have ordered the values so only one time in so many."""


class HandClipping:
    """Follows one kind of pass: those of `backward()`, or those of `autograd.grad`."""

    def __init__(self, probe: Probe) -> None:
        self._probe = probe
        self._evidence: dict[tuple[int, int], _Evidence] = defaultdict(_Evidence)
        # The passes and parameters whose edits have changed a sign, or made something of nothing. No clipping does.
        self._mixed: set[tuple[int, int]] = set()
        self.clear()

    def clear(self) -> None:
        self._expected: dict[int, Tensor] = {}
        self._arrivals: Counter[int] = Counter()
        self._pairs: list[tuple[Tensor, Tensor]] = []

    def add(self, at: int, gradient: Tensor) -> None:
        """Autograd has worked out a parameter's gradient."""
        values = self._probe.take(at, gradient)
        self._arrivals[at] += 1
        self._expected[at] = self._expected[at].to(values) + values if at in self._expected else values

    def reached_all_alike(self) -> bool:
        return len(set(self._arrivals.values())) < 2

    def note_gradients(self) -> None:
        """A further pass begins. Waits for no device."""
        found = self._probe.gradients()
        if len(self._pairs) < _MOST_PASSES:
            self._pairs.append((self._probe.joined(self._expected), self._probe.joined(found)))
        self._expected = found

    def factor(self) -> float:
        """What the loop has multiplied most of the last pass's values by, or NaN. Waits for the device."""
        before, after = self._all_pairs()[-1]
        return float((after / before)[after != 0].nanmedian())

    def has_additions(self) -> bool:
        """Whether the gradients have more in them than multiples of what autograd made. Waits for the device."""
        factors = [(after / before)[after != 0] for before, after in self._all_pairs()]
        return any(len(it) and not it.max() <= it.min() * (1 + self._probe.precision()[0]) for it in factors)

    def is_found(self, weight: float | None, loss_scale: float) -> bool:
        """Takes in a step, to which the loop has given `weight`. Waits for the device."""
        is_found, (tolerance, tiny) = False, self._probe.precision()
        for number, pair in enumerate(self._all_pairs()):
            if pair[0].equal(pair[1]) and not self._evidence:
                continue
            for at, both in enumerate(map(np.stack, zip(*map(self._probe.split, pair), strict=True))):
                if self._mixed & {(0, at), (number, at)} or not np.isfinite(both).all():
                    continue
                # Values that are too small, before or after a division, have lost their precision.
                sizes = np.abs(both)
                least = min(1.0, sizes[1].max(initial=0) / (sizes[0].max(initial=0) or 1.0))
                is_lost = np.where(sizes[1] > 0, sizes.min(0), sizes[0] * least) < tiny
                old, new = both * ~(is_lost & (sizes[0] > 0))
                if ((new != 0) & (np.sign(new) != np.sign(old))).any():
                    self._mixed.add((number, at))
                elif new.any() and ((number, at) in self._evidence or (old != new).any()):
                    is_found |= self._evidence[number, at].add(old, new, weight, loss_scale, tolerance)
        return is_found

    def _all_pairs(self) -> list[tuple[Tensor, Tensor]]:
        last = self._probe.joined(self._expected), self._probe.joined(self._probe.gradients())
        return [(before.cpu().double(), after.cpu().double()) for before, after in (*self._pairs, last)]


class _Evidence:
    """What the steps have shown of one tensor's edits. One step alone never settles it."""

    def __init__(self) -> None:
        self._factors: Array | None = None
        self._odds: list[float] = []
        # By what the loop may have divided by: its last few factors without that, and whether they have ever wavered.
        self._scalings: dict[int, list[float]] = defaultdict(list)
        self._wavering: set[int] = set()

    def add(self, old: Array, new: Array, weight: float | None, loss_scale: float, tolerance: float) -> bool:
        """Takes in that the loop has made `new` of `old`. Gives whether it clips."""
        factors = np.divide(new, old, out=np.full_like(old, np.nan), where=old != 0)
        kept = factors[new != 0]
        if len(kept) >= _FEWEST_VALUES and kept.max() <= kept.min() * (1 + tolerance):
            self._note_scaling(float(kept.mean()), weight, loss_scale, tolerance)
        self._note_order(np.abs(old), factors, tolerance)
        return len(self._wavering) == 4 or (len(self._odds) > 1 and math.prod(self._odds) > _LEAST_ODDS)

    def _note_scaling(self, factor: float, weight: float | None, loss_scale: float, tolerance: float) -> None:
        """Clipping by norm. A schedule seldom turns round, so a factor that goes up and down twice is the batches'."""
        if weight is not None and abs(math.remainder(1 / factor, 1)) * factor < tolerance / 32:
            # The loop has divided a sum by a count.
            return
        for way, divisor in enumerate((1.0, loss_scale, weight or 1.0, (weight or 1.0) * loss_scale)):
            last, now = self._scalings[way], math.log2(factor * divisor)
            # A loop that scales its loss by itself does so by powers of 2.
            if all(abs(math.remainder(now - it, 1)) > _LEAST_MOVE for it in last):
                last[:] = *last[-4:], now
                rises = [one < other for one, other in itertools.pairwise(last)]
                if sum(one != other for one, other in itertools.pairwise(rises)) == 3:
                    self._wavering.add(way)

    def _note_order(self, sizes: Array, factors: Array, tolerance: float) -> None:
        """Clipping by value, or zeroing by size. Each value's factor changes between steps, and goes by its size."""
        before, self._factors = self._factors, factors
        if (odds := _odds_against_order(sizes[sizes > 0], factors[sizes > 0], tolerance)) is None:
            self._odds = []
        elif odds > 1 and before is not None and (np.abs(factors - before) > 2 * tolerance * factors).any():
            self._odds.append(odds)


def _odds_against_order(sizes: Array, factors: Array, tolerance: float) -> float | None:
    """One time in so many would chance have the factors only fall, or only rise, with size. `None` if they do not."""
    sizes, factors = np.sort(sizes), factors[np.argsort(sizes)]
    moves = np.flatnonzero(np.abs(steps := np.diff(factors)) > tolerance * np.maximum(factors[1:], factors[:-1]))
    # A penalty that is added to a few values may happen to have their signs.
    may_be_added = len(factors) < _MANY_VALUES and factors.min() > 0 and abs(factors.max() - 1) > tolerance
    if len(set(steps[moves] > 0)) > 1 or (np.diff(sizes)[moves] == 0).any() or may_be_added:
        return None
    levels = np.diff([-1, *moves, len(factors) - 1])
    if factors.min() > 0 and levels[-1] > len(factors) / 4:
        # A small penalty shows only in the smallest values.
        return 1
    return math.factorial(len(factors)) // math.prod(map(math.factorial, levels)) / 2
