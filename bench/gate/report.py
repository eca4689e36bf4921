"""Holds each trial of a results file to one process. Exits with 1 if a recipe that is named fails. See README.md."""

import argparse
import math
import sys
from pathlib import Path
from typing import NamedTuple

import numpy as np

from .results import read
from .trial import Trial

REFERENCE = "one"
"""The name of the trials of one process."""
ALLOWED = 0.02


class Verdict(NamedTuple):
    trial: Trial
    loss: float
    gap: float
    """By what share the loss is over that of one process, at equal samples."""
    worth: float | None
    """The share of the epochs with which one process reaches this loss. None if no runs of it lie on both sides."""


def task(trial: Trial) -> tuple[int, ...]:
    """What fixes the model and each epoch's samples."""
    sizes = trial.width, trial.layers, trial.vocabulary, trial.context
    return (*sizes, trial.contributors, trial.rows_each, trial.seed)


def is_one_process(trial: Trial) -> bool:
    is_exact = not trial.mix and {trial.fibre, trial.cable, trial.slow, trial.sums, trial.down} == {"exact"}
    return trial.name == REFERENCE and is_exact and not (trial.staleness or trial.resets or trial.blackouts)


def verdicts(losses: dict[Trial, float]) -> list[Verdict]:
    """For each name's best trial of each task and length that one process has run too."""
    best: dict[tuple[tuple[int, ...], str, int], Trial] = {}
    for trial in sorted((it for it in losses if math.isfinite(losses[it])), key=losses.__getitem__):
        if trial.name == REFERENCE and not is_one_process(trial):
            raise ValueError(f"this is not one process: {trial}")
        best.setdefault((task(trial), trial.name, trial.epochs), trial)
    found = []
    for (own_task, name, epochs), trial in sorted(best.items()):
        runs = {key[2]: losses[it] for key, it in best.items() if key[:2] == (own_task, REFERENCE)}
        if name != REFERENCE and epochs in runs:
            needed = epochs_to(losses[trial], runs)
            found.append(Verdict(trial, losses[trial], losses[trial] / runs[epochs] - 1, needed and needed / epochs))
    return found


def epochs_to(loss: float, runs: dict[int, float]) -> float | None:
    """How long a whole run must be to end at `loss`, by interpolating between the `runs` of other lengths."""
    lengths = sorted(runs, key=runs.__getitem__)
    log = np.interp(loss, [runs[it] for it in lengths], np.log(lengths), left=math.nan, right=math.nan)
    return None if math.isnan(log) else math.exp(log)


def row(verdict: Verdict, per_hour: dict[str, float]) -> str:
    trial, loss, gap, worth = verdict
    rate = per_hour.get(trial.name)
    hours = f"{trial.epochs / worth / rate:.1f}" if worth and rate else ""
    tokens = trial.contributors * trial.rows_each * trial.context
    cells = trial.width, tokens, trial.seed, trial.name, f"{loss:.4f}", f"{gap:+.1%}", f"{worth:.0%}" if worth else ""
    return "| " + " | ".join(map(str, (*cells, hours))) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("recipes", nargs="*", help=f"names that must end within {ALLOWED:.0%}% of one process")
    parser.add_argument("--per-hour", nargs=2, action="append", default=[], metavar=("NAME", "EPOCHS"))
    args = parser.parse_args()
    found, per_hour = verdicts(read(args.results)), {name: float(epochs) for name, epochs in args.per_hour}
    print("| width | tokens an epoch | seed | recipe | loss | over one process | worth | hours to its loss |")
    print("| --- " * 8 + "|", *(row(it, per_hour) for it in found), sep="\n")
    gaps = {name: [it.gap for it in found if it.trial.name == name] for name in args.recipes}
    if failed := [name for name, own in gaps.items() if not own or max(own) > ALLOWED]:
        sys.exit(f"not shown to be within {ALLOWED:.0%} of one process: {', '.join(failed)}")


if __name__ == "__main__":
    main()
