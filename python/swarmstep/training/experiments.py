"""Experiments that show whether batches' gradients add up to one large batch's. See journal/minimize.md.

They look only at what the loss function returns, and at the gradients.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass
from functools import partial, reduce
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ..errors import LossError
from .examples import Examples, sizes, some_rows
from .probe import Gradient, Probe, Reading, TooLarge, Void, eager, new_seed, without_dropout

TOLERANCE = 0.005
"""The share by which a gradient may depend on how rows fall into batches, unless the run has a `loss_tolerance`."""
VALUE_TOLERANCE = 0.02
MOST_NOISE = 0.1
"""Rounding alone moves no gradient further."""
GRADIENT_PER_VALUE = 50
"""A wrong count moved distilgpt2's gradient about so much further than its loss."""
SEEDS = 16
"""Noise that follows a batch's shape is averaged over so many."""
WIDE_GAP = 0.25
MOST_VOID, TRIES_WITH_ODD_ROWS = 200, 4
SMALL_BATCH = 8
"""One odd row stands out in a batch of this size."""
LEAST_DRIFT = 1e-5
CALLS_TO_CONFIRM_DRIFT = 32
RETRIALS = 3
SWAP_SEEDS = 12
"""Noise that follows the rows' lengths is averaged out of a swap over a few times so many."""

_ADVICE = (
    "return the mean loss and what it is the mean of, as in `return loss, mask.sum()`. If rows are meant to affect "
    "each other, or terms have different counts, the organiser must set `batch_size` or raise `loss_tolerance`"
)
_PADDING = (
    "Padding must change neither. With padding on the left, a short row's first token is predicted from it: pad on "
    "the right, or ignore that label. Otherwise"
)
_KEEP_NOTHING = (
    "keep nothing between calls but in persistent buffers, and take a schedule from the function's `epoch` parameter"
)

Rows = Sequence[Any]
Experiment = Callable[[Rows, list[Rows]], object]


class Terms(NamedTuple):
    """What the run's organiser has allowed."""

    batch_size: int | None = None
    """With it, a batch's rows may affect each other."""
    loss_tolerance: float | None = None

    @property
    def tolerance(self) -> float:
        return self.loss_tolerance or TOLERANCE

    @property
    def allows_anything(self) -> bool:
        return self.tolerance >= 1


class NothingShownError(LossError):
    pass


@dataclass
class Experiments:
    probe: Probe
    examples: Examples
    terms: Terms
    leniency: float = 1.0
    """Multiplies the tolerances, so that a loss on the edge does not end a volunteer's night."""

    def run(self, size: int, trials: int) -> None:
        """Raises `LossError` if the loss fails. The first trial has the trainer's own batches, and the others small."""
        small = size if self.terms.batch_size or size < 2 * SMALL_BATCH else SMALL_BATCH
        with self._watching_for_drift(small):
            self._trial(size)
            with eager():
                for _ in range(trials - 1):
                    self._trial(small)

    def run_again(self, size: int) -> None:
        """A trainer makes thousands of later trials, so a failure must come again in one of a few more."""
        with suppress(NothingShownError):
            try:
                return self._trial(size)
            except NothingShownError:
                raise
            except LossError:
                pass
            for _ in range(RETRIALS):
                self._trial(size)

    def _trial(self, size: int) -> None:
        try:
            self._until_shown(size, self._scale_and_swap, partial(self._scale_and_swap, may_average=True))
            if not self.terms.batch_size:
                # So few are split into single rows, which BatchNorm does not take.
                with without_dropout(self.probe.objective.model) if size < 4 else nullcontext():
                    self._until_shown(size, partial(self._split, (1,)), partial(self._split, (1, SEEDS, 16 * SEEDS)))
        except TooLarge:
            self._until_shown(size, *2 * [partial(self._without_swap, size)])

    def _without_swap(self, size: int, common: Rows, halves: list[Rows]) -> None:
        self._repeat_and_scale([*halves[0], *halves[1], *common][:size], new_seed())

    def _until_shown(self, size: int, experiment: Experiment, again: Experiment) -> None:
        """Rows must fail twice, the second time with another seed and with some layers at rest."""
        for attempt in range(MOST_VOID):
            # The odd rows may be what the loss leaves out.
            arranged = self._arrange(size, self.examples.pick_odd(size // 2) if attempt < TRIES_WITH_ODD_ROWS else [])
            with suppress(Void):
                try:
                    experiment(*arranged)
                    return
                except LossError:
                    pass
                with without_dropout(self.probe.objective.model):
                    again(*arranged)
                    return
        raise NothingShownError(
            "the loss cannot be checked, since nearly all batches are left out or have no finite loss and gradient: "
            "check the data, and whether the run has diverged. Filter unwanted rows out of the data set"
        )

    def _arrange(self, size: int, odd: Rows) -> tuple[Rows, list[Rows]]:
        """The longest rows, which are in every batch so that all are padded alike, and four halves."""
        rows = [*odd, *self.examples.pick(2 * size + 8)]
        with self.probe.seeded(new_seed()):
            measures = [self._sizes_of(it) for it in rows]
        shortest = min(filter(None, measures), default=[])
        measures = [it or shortest for it in measures]
        longest = {int(np.argmax(it)) for it in zip(*measures, strict=False) if len(set(it)) > 1}
        # A fixed size leaves no more room, and nothing is swapped then.
        common = sorted(longest)[: size if self.terms.batch_size else 4]
        rest = [at for at in range(len(rows)) if at not in common]
        free = size - len(common) if self.terms.batch_size else max(size - len(common), 2)
        cuts = [0, free // 2, free, free + free // 2, 2 * free]
        a, b, c, d = (rest[start:stop] for start, stop in pairwise(cuts))
        # A swap of halves that have the same count shows nothing of it.
        if c and sorted(measures[at] for at in a) == sorted(measures[at] for at in c):
            least = min(c, key=measures.__getitem__)
            c[c.index(least)] = next((at for at in rest[cuts[-1] :] if measures[at] != measures[least]), least)
        return [rows[at] for at in common], [[rows[at] for at in it] for it in (a, b, c, d)]

    def _sizes_of(self, row: object) -> list[int]:
        """Empty if `collate` leaves it out."""
        with suppress(Void):
            return sizes(self.probe.collate([row, row]))
        return []

    def _repeat_and_scale(self, rows: Rows, seed: int) -> tuple[Reading, Reading, float]:
        """Gives both readings, and the share by which rounding has moved the gradient."""
        # A factor that is no power of two changes every rounding in the backward pass, and none in the forward pass.
        first, again = self.probe.gradient(rows, seed), self.probe.gradient(rows, seed, 0.99)
        if not first.gradient:
            raise LossError("the loss has no gradient for any trained parameter: compute it with the model it is given")
        if (noise := distance(again.gradient, first.gradient)) > MOST_NOISE and first.mean != again.mean:
            raise LossError(
                f"the same batch and seed gave gradients {noise:.0%} apart: draw noise from torch's own generator or "
                f"in the data set, and {_KEEP_NOTHING}"
            )
        self._scale(rows, seed, first.gradient, self.terms.tolerance * self.leniency + 4 * noise)
        return first, again, noise

    def _scale_and_swap(self, common: Rows, halves: list[Rows], may_average: bool = False) -> None:
        """Every batch has the same seed and shapes, and each row keeps its place. So dropout and other noise cancel."""
        (a, b, c, d), seed, tolerance = halves, new_seed(), self.terms.tolerance * self.leniency
        batches = [[*common, *one, *other] for one, other in ((a, b), (c, d), (a, d), (c, b))]
        first, again, noise = self._repeat_and_scale(batches[0], seed)
        if self.terms.batch_size and not self.probe.objective.is_count_guessed:
            return
        readings = [first, *(self.probe.gradient(it, seed) for it in batches[1:])]
        totals, gradients = [it.total for it in readings], [it.gradient for it in readings]
        off = distance(_add(gradients[0], gradients[1]), _add(gradients[2], gradients[3]))
        # In bfloat16 rounding alone moves a gradient by some percent. The losses show whether it was only that.
        slack = (tolerance / GRADIENT_PER_VALUE + self.probe.rounding) * sum(map(abs, totals)) / 2
        losses_agree = abs(sum(totals[:2]) - sum(totals[2:])) <= slack + 4 * abs(first.total - again.total)
        if off <= (tolerance := tolerance + (6 * noise if losses_agree else 0)):
            return
        if self.terms.batch_size:
            if _add_up_by_other_counts(gradients, off):
                raise LossError(f"two batches' gradient changed by {off:.1%} when they swapped rows, by a wrong count")
        elif not (may_average and self._is_only_noise(batches, first, tolerance)):
            raise LossError(f"two batches' gradient changed by {off:.1%} when they swapped rows: {_ADVICE}")

    def _is_only_noise(self, batches: list[list[Any]], first: Reading, tolerance: float) -> bool:
        """Whether a swap changes nothing on average, as when a row's mask is drawn after those of the rows before it.

        Some seeds find the direction of the mean change, and others measure the change in that direction.
        """
        if self.probe.gradient(batches[0], new_seed()).total == first.total:
            return False
        if self._differs_on_fixed_masks([*batches[0], *batches[1]], tolerance):
            return False

        def swaps(count: int) -> Iterator[tuple[Gradient, Gradient]]:
            for seed in (new_seed() for _ in range(count)):
                with suppress(Void):
                    ab, cd, ad, cb = (self.probe.gradient(it, seed).gradient for it in batches)
                    yield _add(ab, cd), _add(_add(ab, cd), _add(ad, cb), -1)

        if len(firsts := list(swaps(SWAP_SEEDS))) < 2:
            raise Void
        whole, direction = (reduce(_add, it) for it in zip(*firsts, strict=True))
        allowed, changes = tolerance * norm(whole) / len(firsts), []
        for seeds, deviations in ((SWAP_SEEDS, 1.0), (3 * SWAP_SEEDS, 4.5)):
            changes += [_dot(it, direction) / (norm(direction) or 1.0) for _, it in swaps(seeds)]
            if len(changes) < 2 or np.mean(changes) - deviations * np.std(changes) / len(changes) ** 0.5 <= allowed:
                return True
        return False

    def _differs_on_fixed_masks(self, rows: Rows, tolerance: float) -> bool:
        """Noise from `collate` cancels exactly if one batch is cut up. That shows what an average may hide."""
        with self.probe.seeded(new_seed()):
            whole = self.probe.collate(rows)
        probe = self.probe.anew(lambda places: some_rows(whole, len(rows), list(places)))
        a, b, c, d = (it.tolist() for it in np.array_split(range(len(rows)), 4))
        # Not every batch can be cut up, and not every loss takes the pieces.
        with suppress(Void, TypeError, ValueError, LookupError, RuntimeError):
            ab, cd, ad, cb, again = (probe.gradient(it, new_seed()) for it in (a + b, c + d, a + d, c + b, a + b))
            off = distance(_add(ab.gradient, cd.gradient), _add(ad.gradient, cb.gradient))
            return again.total == ab.total and off > tolerance
        return False

    def _scale(self, rows: Rows, seed: int, first: Gradient, tolerance: float) -> None:
        """A much larger loss shows clipping that no batch has reached yet."""
        for factor in (2.0**16, 4.0, 2.0**-2):
            # float16 overflows.
            with suppress(Void):
                scaled = self.probe.gradient(rows, seed, factor).gradient
                break
        else:
            raise Void
        least = 1e-4 * norm(first)
        clipped = [name for name, it in first.items() if it.norm() > max(least, 2 * scaled.get(name, 0 * it).norm())]
        if clipped or distance(scaled, first) > tolerance:
            raise LossError(
                f"the gradient of {(clipped or ['the model'])[0]} does not grow with the loss, so something clips or "
                "edits it: remove that, and have the organiser set `clip_norm`. With float16, give loss_scale=65536"
            )

    def _split(self, counts_of_seeds: Sequence[int], common: Rows, halves: list[Rows]) -> None:
        """A batch's summed loss and count must be its parts'. That finds a sum for a mean, and padding in the mean."""
        whole = [*common, *halves[0], *halves[1]]
        cuts = np.array_split(range(len(whole)), min(len(whole) // 2, 4) if len(whole) > 3 else len(whole))
        parts = [[whole[at] for at in it] for it in cuts]
        tolerance = max(VALUE_TOLERANCE, self.terms.tolerance) * self.leniency
        for seeds in counts_of_seeds:
            one, other = self._sums([whole], seeds), self._sums(parts, seeds)
            gaps, units = abs(one.mean(0) - other.mean(0))[:2], other.mean(0)[::2]
            off = np.flatnonzero(gaps - 5 * np.sqrt((one.var(0) + other.var(0)) / seeds)[:2] > tolerance * units)
            if len(off) and seeds > 1:
                break
            # Much noise can hide even a sum, so a wide gap gets more seeds.
            if not len(off) and (gaps <= WIDE_GAP * units).all():
                return
        if not len(off):
            return
        name, ours, theirs = ("count", "summed loss")[off[0]], one[:, off[0]].mean(), other[:, off[0]].mean()
        raise LossError(f"a batch's {name} is {ours:.4g}, against {theirs:.4g} for its parts. {_PADDING}, {_ADVICE}")

    def _sums(self, batches: Sequence[Rows], seeds: int) -> NDArray[np.float64]:
        """For each seed: the batches' count, their summed loss, and the sum of those losses' sizes."""
        with eager():
            readings = [[self.probe.value(rows, new_seed()) for rows in batches] for _ in range(seeds)]
        return np.array([np.sum([(it.count, it.total, abs(it.total)) for it in each], 0) for each in readings])

    @contextmanager
    def _watching_for_drift(self, size: int) -> Iterator[None]:
        """State that each call moves only a little shows in one batch's loss before and after many calls.

        It must move twice, since a cache may be filled once. The organiser's `loss_tolerance` allows for it.
        """
        size, seed = self.terms.batch_size or min(max(size, 2), 4), new_seed()

        def losses(rows: Rows, calls: int) -> list[float]:
            with eager(), suppress(Void, TooLarge):
                return [self.probe.value(rows, seed).mean for _ in range(calls)]
            return []

        def has_moved(before: list[float], after: list[float]) -> bool:
            if not before or not after:
                return False
            least = max(LEAST_DRIFT, self.probe.rounding, self.terms.loss_tolerance or 0) * abs(before[0])
            return bool(abs(np.mean(after) - np.mean(before)) > least + 2 * max(np.ptp(before), np.ptp(after)))

        tried = (self.examples.pick(size) for _ in range(SEEDS))
        rows, first = next(((it, found) for it in tried if (found := losses(it, 3))), ([], []))
        yield
        if first and has_moved(first, second := losses(rows, 3)):
            for _ in range(CALLS_TO_CONFIRM_DRIFT):
                losses(self.examples.pick(size), 1)
            if has_moved(second, third := losses(rows, 3)):
                raise LossError(
                    f"one batch's loss went from {first[0]:.7g} to {third[0]:.7g} on the same weights and seed, so the "
                    f"model or the function has state that each peer would have its own of: {_KEEP_NOTHING}"
                )


def _add(one: Gradient, other: Gradient, sign: int = 1) -> Gradient:
    return {**one, **{name: one[name] + sign * it if name in one else sign * it for name, it in other.items()}}


def _dot(one: Gradient, other: Gradient) -> float:
    return sum(float(it @ other[name]) for name, it in one.items() if name in other)


def _add_up_by_other_counts(gradients: Sequence[Gradient], off: float) -> bool:
    """Whether a swap's four gradients would agree under other weights. Where rows affect each other, none will do."""
    units = [{name: it / (norm(one) or 1.0) for name, it in one.items()} for one in gradients]
    squares, directions = np.linalg.eigh([[_dot(one, other) for other in units] for one in units])
    least, second = np.sqrt(np.abs(squares[:2]))
    weights = directions[:, 0] * [1, 1, -1, -1]
    return bool(5 * least < min(off, second) and ((weights > 0).all() or (weights < 0).all()))


def norm(gradient: Gradient) -> float:
    return float(sum(float(it.square().sum()) for it in gradient.values()) ** 0.5)


def distance(one: Gradient, other: Gradient) -> float:
    """As a share of the larger."""
    return norm(_add(one, other, -1)) / (max(norm(one), norm(other)) or 1.0)
