"""Turns the results of bench/staleness.py into the figures and the picture of journal/staleness.md.

Each line gets its best settings for each length of run, by the mean over the tuning seeds. Its *cost* is its epochs
over those that staleness 0 at its best needs for the same loss: so many times faster must they come, to break even.
"""

import argparse
from collections import defaultdict
from dataclasses import replace
from math import nan
from pathlib import Path
from statistics import mean
from typing import NamedTuple

import matplotlib.pyplot as plt
import numpy as np

from .one_process import Trial
from .staleness import read

TUNING_SEEDS = {128: (0, 1), 1024: (0,)}
"""For each number of rows an epoch."""
UNSEEN_SEED = 2
ANY_RULE = "best of all rules"


class Line(NamedTuple):
    rows_an_epoch: int
    stale_share: float
    rule: str

    def __str__(self) -> str:
        return f"{self.stale_share:.0%} stale, {self.rule}"


class Best(NamedTuple):
    trial: Trial
    loss: float
    unseen_loss: float
    """On a seed that had no say in the choice. Not a number if that was not run."""


Curve = dict[int, Best]


def line_of(trial: Trial) -> Line:
    rule = trial.rule + (" with lookahead" if trial.lookahead else "")
    return Line(trial.rows_an_epoch, trial.stale_share, rule if trial.stale_share or rule == "adamw" else ANY_RULE)


def tune(results: dict[Trial, float]) -> dict[Line, Curve]:
    """The lines that were tried at more than one length of run. Settings compete only if every tuning seed was run."""
    curves: dict[Line, Curve] = defaultdict(dict)
    for trial in results:
        seeded = [replace(trial, seed=seed) for seed in TUNING_SEEDS[trial.rows_an_epoch]]
        if not all(it in results for it in seeded):
            continue
        tried = Best(trial, mean(results[it] for it in seeded), results.get(replace(trial, seed=UNSEEN_SEED), nan))
        line = line_of(trial)
        for curve in [curves[line]] + ([] if line.stale_share else [curves[line._replace(rule=ANY_RULE)]]):
            curve[trial.epochs] = min(curve.get(trial.epochs, tried), tried, key=lambda best: best.loss)
    return {line: dict(sorted(curve.items())) for line, curve in sorted(curves.items()) if len(curve) > 1}


def epochs_to_reach(loss: float, curve: Curve, field: str) -> float:
    """Interpolated in the logarithm of epochs. Not a number outside what was measured."""
    losses = [getattr(best, field) for best in reversed(curve.values())]
    return float(np.exp(np.interp(loss, losses, np.log(list(reversed(curve))), left=nan, right=nan)))


def tabulate(curves: dict[Line, Curve]) -> None:
    print("| rows | line | epochs | rule, lr, β₁, β₂, lookahead, warm-up | loss (cost) | unseen seed |")
    print("| --- " * 6 + "|")
    for line, curve in curves.items():
        rival = curves[Line(line.rows_an_epoch, 0, ANY_RULE)]
        for epochs, best in curve.items():
            it = best.trial
            cells = [line.rows_an_epoch, line, epochs]
            cells.append(f"{it.rule}, {it.peak_rate}, {it.beta1}, {it.beta2}, {it.lookahead}, {it.warmup_epochs}")
            for field in "loss", "unseen_loss":
                loss = getattr(best, field)
                cells.append(f"{loss:.3f} ({epochs / epochs_to_reach(loss, rival, field):.2f})")
            print("|", " | ".join(map(str, cells)), "|")


def draw(curves: dict[Line, Curve], picture: Path) -> None:
    """A colour for each stale share, and a kind of line for each rule."""
    batches = sorted({line.rows_an_epoch for line in curves})
    shares = sorted({line.stale_share for line in curves})
    figure, [panels] = plt.subplots(
        1, len(batches), figsize=(4.5 * len(batches) + 2, 4), sharey=True, squeeze=False, layout="constrained"
    )
    drawn = {}
    for line, curve in curves.items():
        style = {"adamw": "o:", "adamw with lookahead": "o--"}.get(line.rule, "o-")
        colour, panel = f"C{shares.index(line.stale_share)}", panels[batches.index(line.rows_an_epoch)]
        losses = [best.loss for best in curve.values()]
        [drawn[str(line)]] = panel.semilogx(list(curve), losses, style, color=colour, markersize=4)
    for panel, rows in zip(panels, batches, strict=True):
        ticks = sorted({int(epochs) for line in panel.lines for epochs in line.get_xdata()})
        panel.set(xlabel="epochs in the run", title=f"{rows} rows an epoch")
        panel.set_xticks(ticks, map(str, ticks))
        panel.minorticks_off()
        panel.grid(alpha=0.3)
    panels[0].set_ylabel("held-out loss at the end, nats a byte")
    figure.legend(drawn.values(), drawn.keys(), loc="outside right center", fontsize="small", handlelength=3)
    figure.savefig(picture, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("picture", type=Path)
    args = parser.parse_args()

    curves = tune(read(args.results))
    tabulate(curves)
    draw(curves, args.picture)


if __name__ == "__main__":
    main()
