"""The file of results: a line of CSV for each trial, with its settings, its held-out loss, its bits and its curve."""

import csv
from dataclasses import astuple, fields
from pathlib import Path

from .trial import Trial

SETTINGS = [field.name for field in fields(Trial)]


def read(results: Path) -> dict[Trial, float]:
    def trial(line: dict[str, str]) -> Trial:
        return Trial().changed(" ".join(f"{name}={line[name]}" for name in SETTINGS if name in line))

    with results.open() as file:
        return {trial(line): float(line["held_out"]) for line in csv.DictReader(file)}


def begin(results: Path) -> None:
    if not results.exists():
        results.write_text(",".join([*SETTINGS, "held_out", "bits", "curve"]) + "\n")


def add(results: Path, trial: Trial, held_out: float, bits: float, curve: list[float]) -> None:
    with results.open("a") as file:
        print(*astuple(trial), held_out, f"{bits:.3f}", " ".join(f"{it:.3f}" for it in curve), sep=",", file=file)
