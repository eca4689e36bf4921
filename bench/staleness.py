"""Measures what stale gradients cost the small GPT. See journal/staleness.md.

    python -m bench.staleness out/staleness.csv epochs=400 rows_an_epoch=128 stale_share=0,1 peak_rate=.003,.01

trains every combination of the given fields of `Trial` that the file lacks, and adds a line for each.
"""

import argparse
import csv
import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import astuple, fields
from pathlib import Path

import torch

from examples.gpt import text

from .one_process import Trial, train

TYPES = {field.name: field.type for field in fields(Trial)}


def read(path: Path) -> dict[Trial, float]:
    """Each trial's held-out loss at its end."""
    with path.open() as file:
        lines = list(csv.DictReader(file))
    return {Trial(**{name: kind(line[name]) for name, kind in TYPES.items()}): float(line["loss"]) for line in lines}


def grid(settings: list[str]) -> list[Trial]:
    axes = {}
    for setting in settings:
        name, values = setting.split("=")
        axes[name] = [TYPES[name](value) for value in values.split(",")]
    return [Trial(**dict(zip(axes, point, strict=True))) for point in itertools.product(*axes.values())]


def final_loss(trial: Trial, path: Path) -> float:
    torch.set_num_threads(1)
    [(_, loss)] = train(trial, path, measure_every=trial.epochs)
    return loss


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("settings", nargs="+", metavar="FIELD=VALUE,...")
    parser.add_argument("--text", type=Path, default=text.GCIDE)
    parser.add_argument("--cores", type=int, default=4)
    args = parser.parse_args()

    if not args.results.exists():
        args.results.parent.mkdir(parents=True, exist_ok=True)
        args.results.write_text(",".join([*TYPES, "loss"]) + "\n")
    done = read(args.results)
    trials = [trial for trial in grid(args.settings) if trial not in done]
    with ProcessPoolExecutor(args.cores) as pool, args.results.open("a") as file:
        for trial, loss in zip(trials, pool.map(final_loss, trials, itertools.repeat(args.text)), strict=True):
            print(*astuple(trial), f"{loss:.4f}", sep=",", file=file, flush=True)


if __name__ == "__main__":
    main()
