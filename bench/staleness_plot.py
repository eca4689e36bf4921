"""Turns the results of bench/staleness.py into the figures and the picture of journal/staleness.md.

Each setting gets its best learning rate for each length of run, by the mean over seeds. Its *cost* is its epochs over
those that staleness 0 at its best needs for the same loss: so many times faster must its epochs come, to break even.
"""

import argparse
from collections import defaultdict
from pathlib import Path
from statistics import mean
from typing import NamedTuple

import matplotlib.pyplot as plt
import numpy as np

from .one_process import Trial
from .staleness import read


class Setting(NamedTuple):
    rows_an_epoch: int
    stale_share: float
    lookahead: float
    beta1: float
    beta2: float

    def __str__(self) -> str:
        return f"{self.stale_share:.0%} stale, β₁ {self.beta1}" + (", lookahead" if self.lookahead else "")


class Best(NamedTuple):
    loss: float
    peak_rate: float
    losses: list[float]
    """One for each seed."""


Curve = dict[int, Best]


def tune(results: dict[Trial, float]) -> dict[Setting, Curve]:
    """The settings that were tried at more than one length of run."""
    by_seed = defaultdict(list)
    for trial, loss in results.items():
        setting = Setting(*(getattr(trial, name) for name in Setting._fields))
        by_seed[setting, trial.epochs, trial.peak_rate].append(loss)
    curves: dict[Setting, Curve] = defaultdict(dict)
    for (setting, epochs, peak_rate), losses in sorted(by_seed.items()):
        tried = Best(mean(losses), peak_rate, losses)
        curves[setting][epochs] = min(curves[setting].get(epochs, tried), tried)
    return {setting: curve for setting, curve in curves.items() if len(curve) > 1}


def epochs_to_reach(loss: float, curve: Curve) -> float:
    """Interpolated in the logarithm of epochs. Not a number outside what was measured."""
    losses, epochs = zip(*sorted((best.loss, epochs) for epochs, best in curve.items()), strict=True)
    return float(np.exp(np.interp(loss, losses, np.log(epochs), left=np.nan, right=np.nan)))


def tabulate(curves: dict[Setting, Curve]) -> None:
    print("| rows an epoch | setting | epochs | best lr | loss of each seed | cost |\n" + "| --- " * 6 + "|")
    for setting, curve in curves.items():
        fresh = [curves[it] for it in curves if it.rows_an_epoch == setting.rows_an_epoch and it.stale_share == 0]
        rival = min(fresh, key=lambda curve: min(curve.values()))
        for epochs, best in curve.items():
            losses = ", ".join(f"{loss:.3f}" for loss in best.losses)
            cost = epochs / epochs_to_reach(best.loss, rival)
            print(f"| {setting.rows_an_epoch} | {setting} | {epochs} | {best.peak_rate} | {losses} | {cost:.2f} |")


def draw(curves: dict[Setting, Curve], picture: Path) -> None:
    """A colour for each stale share, and a kind of line for each optimizer."""
    batches = sorted({setting.rows_an_epoch for setting in curves})
    shares = sorted({setting.stale_share for setting in curves})
    figure, [panels] = plt.subplots(
        1, len(batches), figsize=(4.5 * len(batches) + 2, 4), sharey=True, squeeze=False, layout="constrained"
    )
    lines = {}
    for setting, curve in curves.items():
        style = ":" if setting.lookahead else "-" if setting.beta1 == Trial.beta1 else "--"
        marker = "s" if 0.7 < setting.beta1 < Trial.beta1 else "o"
        colour, panel = f"C{shares.index(setting.stale_share)}", panels[batches.index(setting.rows_an_epoch)]
        losses = [best.loss for best in curve.values()]
        [lines[str(setting)]] = panel.semilogx(list(curve), losses, marker + style, color=colour, markersize=4)
    for panel, rows in zip(panels, batches, strict=True):
        ticks = sorted({int(epochs) for line in panel.lines for epochs in line.get_xdata()})
        panel.set(xlabel="epochs in the run", title=f"{rows} rows an epoch")
        panel.set_xticks(ticks, map(str, ticks))
        panel.minorticks_off()
        panel.grid(alpha=0.3)
    panels[0].set_ylabel("held-out loss at the end, nats a byte")
    figure.legend(lines.values(), lines.keys(), loc="outside right center", fontsize="small", handlelength=3)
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
