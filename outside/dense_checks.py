"""Finds each contribution again in the coded steps of a dense run, by least squares in each matrix."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from . import dense
from .checker import Check, History
from .ledger import Values
from .record import Event
from .warmup import Ages

VARIANCES = [0.13, 0.57, 0.86, 1.52, 2.72, 4.85, 7, 8.6, 12]
"""What each format adds, by docs/settings.md."""
TRELLIS_VARIANCES = [0.03, 0.1, 0.24, 0.44, 0.72, 1.3, 2.3, 3.2, 4.4, 6.5]
SENT_AT_ONCE = 1 / (1 + 2.72)
"""The share of a step that its code, `1of16`, sends in its own epoch. The rest is carried."""
ERRORS = 7
"""So many standard errors are allowed, and `BIAS` more."""
BIAS = 0.05


@dataclass(frozen=True)
class Fit:
    """For each matrix, how much of each part is in the step, and the standard error of that."""

    amounts: Values
    errors: Values

    @classmethod
    def of(cls, step: Values, parts: list[Values]) -> "Fit":
        rows, values = np.stack(parts, 1).reshape(len(step), len(parts), -1), step.reshape(len(step), -1, 1)
        inverse = np.linalg.inv(rows @ rows.swapaxes(1, 2))
        amounts = inverse @ (rows @ values)
        noise = (values - rows.swapaxes(1, 2) @ amounts).var(axis=1)
        return cls(amounts[..., 0], np.sqrt(noise * inverse.diagonal(axis1=1, axis2=2)))

    def misses(self, wanted: list[int]) -> Iterator[str]:
        means, errors = self.amounts.mean(0), np.linalg.norm(self.errors, axis=0) / len(self.errors)
        for part in np.flatnonzero(~(abs(means - wanted) < ERRORS * errors + BIAS)):
            yield f"{means[part]:.2f} of a part, and not {wanted[part]}"
        for matrix, part in np.argwhere(abs(self.amounts - wanted) > ERRORS * self.errors + BIAS):
            yield f"{self.amounts[matrix, part]:.2f} of a part in one matrix, and not {wanted[part]}"


def counted_parts(history: History, seal: Event) -> tuple[list[Values], set[int]]:
    """Each contribution's strong part and weak part, as they should be in the mean, and the batches' seeds."""
    parts, seeds, total = list[Values](), set[int](), sum(it["weight"] for it in seal["contributions"])
    for contribution in seal["contributions"]:
        samples = history.counted(seal | {"contributions": [contribution]})
        sizes = {batches[-1]["seed"]: len(batches[-1]["ids"]) for _, batches in samples if batches}
        share = contribution["weight"] / total / len(samples)
        parts += list(
            np.sum([share * size * np.stack(dense.parts(it, seal["epoch"])) for it, size in sizes.items()], 0)
        )
        seeds.update(sizes)
    return parts, seeds


def muons_step(mean: Values) -> Values:
    """At its default rate with no momentum: five Newton-Schulz iterations, which leave each row about one long."""
    rows = mean / np.linalg.norm(mean, axis=(1, 2), keepdims=True)
    for _ in range(5):
        square = rows @ rows.swapaxes(1, 2)
        rows = 3.4445 * rows + (2.0315 * square @ square - 4.775 * square) @ rows
    return np.asarray(0.02 * rows, np.float32)


def share_without_factors(seal: Event) -> float:
    """How much of the exact step Muon would keep if uploads had no factors. It enlarges their noise with the weak
    part, which is a seventh of a gradient's variance."""
    weights, samples = np.transpose([(it["weight"], _samples(it)) for it in seal["contributions"]])
    return float(1 / np.sqrt(1 + 7 * np.average(samples / weights - 1, weights=weights**2 / samples)))


def _samples(contribution: Event) -> int:
    return sum(stop - start for start, stop, _ in contribution["spans"])


def dense_steps_have_each_contribution_by_its_weight(history: History) -> Iterator[str]:
    """In every matrix, both its factors and what they leave. Batches that the seal does not list must be absent."""
    gains, is_trellis = [], history.of("run")[0].get("codec") == "trellis"
    variances, ages = TRELLIS_VARIANCES if is_trellis else VARIANCES, Ages()
    for seal in history.parents_first if history.of("run")[0].get("is_dense") else []:
        for it in seal["contributions"]:
            samples = _samples(it)
            if not np.isclose(samples / it["weight"], np.add(1, variances), 0.01).any():
                yield f"in epoch {seal['epoch']}, {samples} samples weigh {it['weight']:.2f}, which fits no format"
        if history.matrix is None or history.change(seal) is None:
            continue
        step = history.matrix(history.seals[seal["parent"]]["state"]) - history.matrix(seal["state"])
        by_muon, linear = np.split(step.reshape(dense.SHAPE) / SENT_AT_ONCE, [dense.MUON_MATRICES])
        parts, seeds = counted_parts(history, seal)
        left_out = [it for it in history.of("batch") if it["tag"] == seal["epoch"] and it["seed"] not in seeds]
        share = 1 / len(history.counted(seal))
        absent = [share * len(it["ids"]) * dense.parts(it["seed"], it["tag"])[0] for it in left_out[:4]]
        seen = Fit.of(linear / dense.RATE, [np.sum(parts, 0)[dense.MUON_MATRICES :]]).amounts[..., None]
        rates = dense.RATE * ages.nearest_shares(seal, history.number(seal), seen)
        fit = Fit.of(linear / rates, [it[dense.MUON_MATRICES :] for it in parts + absent])
        yield from (f"epoch {seal['epoch']} has {it}" for it in fit.misses([1] * len(parts) + [0] * len(absent)))
        mean = np.sum([it[: dense.MUON_MATRICES] for it in parts], 0)
        exact = muons_step(mean.reshape(-1, dense.WIDTH, dense.WIDTH) if is_trellis else mean)
        amount = np.vdot(by_muon, exact) / np.vdot(exact, exact)
        gains.append(amount / share_without_factors(seal))
        if not (gains[-1] > 0.8 and amount < 1 + BIAS):
            yield f"epoch {seal['epoch']} has {amount:.2f} of Muon's exact step"
    if is_trellis or history.of("mixed_formats"):
        mixes = [{round(_samples(it) / it["weight"], 2) for it in seal["contributions"]} for seal in history.updates]
        if not gains or sum(len(it) > 1 for it in mixes) < 3:
            yield "hardly an epoch has mixed formats, so the case has not tested those"
    elif history.of("run")[0].get("is_dense") and not np.quantile(gains or [0], 0.75) > 1.3:
        yield "the steps are no better than without factors, so the case has not tested those"


DENSE_CHECKS: list[Check] = [dense_steps_have_each_contribution_by_its_weight]
