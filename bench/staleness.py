"""Measures what stale gradients cost the small GPT. See journal/staleness.md.

    python -m bench.staleness out/staleness.csv epochs=400 rows_an_epoch=128 stale_share=0,1 peak_rate=.003,.01

trains every combination of the given fields of `Trial` that the file lacks, and adds a line for each.
"""

from pathlib import Path

import torch

from . import trials
from .one_process import Trial, train


def read(path: Path) -> dict[Trial, float]:
    """Each trial's held-out loss at its end."""
    return {trial: float(line["loss"]) for trial, line in trials.read(Trial, path)}


def measure(trial: Trial, text: Path) -> list[str]:
    torch.set_num_threads(1)
    [(_, loss)] = train(trial, text, measure_every=trial.epochs)
    return [f"{loss:.4f}"]


if __name__ == "__main__":
    trials.run_missing(Trial, trials.arguments(__doc__), ["loss"], measure)
