"""Trains the example's GPT with many contributors, whose gradients go through the Rust codecs.

    python -m bench.codecs out/codecs.csv codec=f32,int8,rot2-2 seed=0,1

trains every combination of the given fields of `Trial` that the file lacks, and adds a line for each.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import astuple
from pathlib import Path

from examples.gpt import text

from . import exchange
from .trial import TYPES, Result, Trial, read, run


def grid(settings: list[str]) -> list[Trial]:
    pairs = (setting.split("=") for setting in settings)
    axes = {name: [TYPES[name](value) for value in values.split(",")] for name, values in pairs}
    return [Trial(**dict(zip(axes, point, strict=True))) for point in itertools.product(*axes.values())]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("settings", nargs="+", metavar="FIELD=VALUE,...")
    parser.add_argument("--text", type=Path, default=text.GCIDE)
    parser.add_argument("--cores", type=int, default=4)
    args = parser.parse_args()

    if not args.results.exists():
        args.results.parent.mkdir(parents=True, exist_ok=True)
        args.results.write_text(",".join([*TYPES, *Result._fields]) + "\n")
    done, program = read(args.results), exchange.build()
    with ProcessPoolExecutor(args.cores) as pool, args.results.open("a") as file:
        trials = {pool.submit(run, it, program, args.text): it for it in grid(args.settings) if it not in done}
        for future in as_completed(trials):
            up, down, losses = future.result()
            curve = " ".join(f"{loss:.4f}" for loss in losses)
            print(*astuple(trials[future]), f"{up:.3f}", f"{down:.3f}", curve, sep=",", file=file, flush=True)


if __name__ == "__main__":
    main()
