"""Carries out a plan, and adds a line to the results for each trial that they lack. See README.md."""

import argparse
import time
from collections.abc import Iterator
from pathlib import Path

import torch
from torch import Tensor

from . import text
from .check import check_kernel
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


def carry_out(plan: str, tokens: Tensor, results: Path, at_once: int) -> None:
    begin(results)
    losses, began = read(results), time.monotonic()
    lines = [missing(search, losses) for search in searches(plan)]
    while True:
        trials: list[Trial] = []
        for line in lines:
            if len(trials) < at_once and (trial := next(line, None)) and trial not in trials:
                trials.append(trial)
        if not trials:
            return
        for trial, (held_out, curve) in zip(trials, train(trials, tokens), strict=True):
            losses[trial] = round(held_out, 4)
            add(results, trial, losses[trial], curve)
            print(f"{time.monotonic() - began:4.0f} s  {held_out:.4f}  {trial}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tokens", type=Path, help="the folder that bench.gate.text wrote")
    parser.add_argument("plan", type=Path)
    parser.add_argument("results", type=Path, help="a CSV file")
    parser.add_argument("--device", choices=["cpu", "cuda"], default="cpu")
    parser.add_argument("--at-once", type=int, default=1, help="trials side by side, for a card")
    args = parser.parse_args()
    tokens = text.read(args.tokens).to(args.device)
    print(f"the kernel and the reference differ by {check_kernel(tokens.device):.1e} of the noise", flush=True)
    torch.set_flush_denormal(True)
    carry_out(args.plan.read_text(), tokens, args.results, args.at_once)


if __name__ == "__main__":
    main()
