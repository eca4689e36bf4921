"""Trains every combination of some settings, several at once, and keeps a line for each in a CSV file.

A trial is a frozen dataclass. Its fields are the file's first columns, and its results are the rest.
"""

import argparse
import csv
import itertools
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import astuple, fields
from pathlib import Path
from typing import TypeVar

from examples.gpt import text

Trial = TypeVar("Trial")


def arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path)
    parser.add_argument("settings", nargs="+", metavar="FIELD=VALUE,...")
    parser.add_argument("--text", type=Path, default=text.GCIDE)
    parser.add_argument("--cores", type=int, default=4)
    return parser.parse_args()


def types(kind: type) -> dict[str, type]:
    return {field.name: field.type for field in fields(kind)}


def read(kind: type[Trial], path: Path) -> Iterator[tuple[Trial, dict[str, str]]]:
    """Each trial in the file, with its whole line."""
    with path.open() as file:
        for line in csv.DictReader(file):
            yield kind(**{name: parse(line[name]) for name, parse in types(kind).items()}), line


def grid(kind: type[Trial], settings: list[str]) -> list[Trial]:
    pairs = (setting.split("=") for setting in settings)
    axes = {name: [types(kind)[name](value) for value in values.split(",")] for name, values in pairs}
    return [kind(**dict(zip(axes, point, strict=True))) for point in itertools.product(*axes.values())]


def run_missing(
    kind: type[Trial], args: argparse.Namespace, columns: Sequence[str], measure: Callable[[Trial, Path], list[str]]
) -> None:
    """Runs the trials that the file lacks. `measure` is given one and the text, and fills in `columns`."""
    if not args.results.exists():
        args.results.parent.mkdir(parents=True, exist_ok=True)
        args.results.write_text(",".join([*types(kind), *columns]) + "\n")
    done = dict(read(kind, args.results))
    with ProcessPoolExecutor(args.cores) as pool, args.results.open("a") as file:
        running = {pool.submit(measure, it, args.text): it for it in grid(kind, args.settings) if it not in done}
        for future in as_completed(running):
            print(*astuple(running[future]), *future.result(), sep=",", file=file, flush=True)
