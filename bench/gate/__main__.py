"""Carries out a plan, and adds a line to the results for each trial that they lack. See README.md."""

import argparse
import time
from collections.abc import Iterator
from pathlib import Path

import torch
from torch import Tensor

from . import text
from .plan import Search, searches
from .results import add, begin, read
from .training import train
from .trial import Trial


def missing(search: Search, losses: dict[Trial, float]) -> Iterator[Trial]:
    """The trials of a search that are not in `losses`. The caller adds each before it asks for the next."""
    try:
        trial = next(search)
        while True:
            if trial not in losses:
                yield trial
            trial = search.send(losses[trial])
    except StopIteration:
        return


def carry_out(plan: str, tokens: Tensor, results: Path) -> None:
    begin(results)
    losses, began = read(results), time.monotonic()
    for search in searches(plan):
        for trial in missing(search, losses):
            held_out, bits, curve = train(trial, tokens)
            losses[trial] = round(held_out, 4)
            add(results, trial, losses[trial], bits, curve)
            print(f"{time.monotonic() - began:4.0f} s  {held_out:.4f}  {trial}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tokens", type=Path, help="the folder that bench.gate.text wrote")
    parser.add_argument("plan", type=Path)
    parser.add_argument("results", type=Path, help="a CSV file")
    parser.add_argument("--device", choices=["cpu", "cuda"], default="cpu")
    args = parser.parse_args()
    tokens = text.read(args.tokens).to(args.device)
    torch.set_flush_denormal(True)
    carry_out(args.plan.read_text(), tokens, args.results)


if __name__ == "__main__":
    main()
