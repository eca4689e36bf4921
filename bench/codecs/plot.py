"""Turns the results of `python -m bench.codecs` into the table and the picture of journal/codec-quality.md."""

import argparse
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

from .trial import MEASURES, Result, Trial, read

TARGET_PERCENT = 2
DRAWN = Trial("f32")
"""The picture's curves are of the runs that differ from this one in nothing but their way of averaging."""


def exact(trial: Trial) -> Trial:
    return replace(trial, codec="f32", rival="none", kept=1.0)


def name(trial: Trial) -> str:
    return trial.codec if trial.rival == "none" else f"{trial.rival} {trial.kept:g} in {trial.codec}"


def shape(trial: Trial) -> str:
    return f"{trial.preset}, {trial.contributors} contributors, {trial.rows_an_epoch:,} rows, {trial.epochs} epochs"


def excess_percent(trial: Trial, results: dict[Trial, Result]) -> float:
    """Over f32 with the same first weights, rows and shares. Not a number if that was not run."""
    rival = results.get(exact(trial))
    return 100 * (results[trial].losses[-1] / rival.losses[-1] - 1) if rival else np.nan


def by_seed(results: dict[Trial, Result]) -> dict[Trial, list[Trial]]:
    """Each setting's runs, from the most bytes to the fewest."""
    seeded = defaultdict(list)
    for trial in sorted(
        results, key=lambda it: (it.rival, -round(results[it].bits_up), -results[it].bits_down, it.seed)
    ):
        seeded[replace(trial, seed=0)].append(trial)
    return seeded


def tabulate(results: dict[Trial, Result]) -> None:
    print("| run | averaged by | bits up, down | loss, by seed | over f32, % |\n" + "| --- " * 5 + "|")
    for setting, trials in sorted(by_seed(results).items(), key=lambda item: shape(item[0])):
        up, down, _ = results[trials[0]]
        losses = ", ".join(f"{results[it].losses[-1]:.3f}" for it in trials)
        excess = ", ".join(f"{excess_percent(it, results):+.1f}" for it in trials)
        print(f"| {shape(setting)} | {name(setting)} | {up:.2f}, {down:.2f} | {losses} | {excess} |")


def draw(results: dict[Trial, Result], rates: dict[str, str], picture: Path) -> None:
    figure, (by_epoch, by_hour, by_bits) = plt.subplots(1, 3, figsize=(16, 6.4), layout="constrained")
    epochs = np.linspace(0, DRAWN.epochs, MEASURES + 1)[1:]
    settings = by_seed(results)
    for setting, trials in settings.items():
        if exact(setting) != DRAWN:
            continue
        losses = np.mean([results[it].losses for it in trials], axis=0)
        look = dict(color="black") if setting == DRAWN else dict(linestyle="-" if setting.rival == "none" else ":")
        [line] = by_epoch.plot(epochs, losses, label=name(setting), **look)
        if rate := rates.get(name(setting)):
            style, source = ("--", "worked out") if rate.startswith("~") else ("-", "simulated")
            label = f"{setting.codec}, {rate.lstrip('~')} an hour, {source}"
            by_hour.semilogx(epochs / float(rate.lstrip("~")), losses, style, color=line.get_color(), label=label)
    by_epoch.set(xlabel="epochs", title=shape(DRAWN), xlim=(epochs[3], epochs[-1]), ylim=(1.55, 2.1))
    by_hour.set(xlabel="hours", title="the same, at open-lexicon's pace for 400M", xlim=(0.7, 50), ylim=(1.55, 2.1))
    by_hour.set_xticks([1, 2, 5, 10, 20, 50], ["1", "2", "5", "10", "20", "50"])
    for panel in by_epoch, by_hour:
        panel.set_ylabel("held-out loss, nats a byte")

    points = defaultdict(list)
    for trial in results:
        if trial.rival == "none" and trial.codec != "f32" and exact(trial) in results:
            points[shape(trial)].append(trial)
    codecs = list(dict.fromkeys(it.codec for it in settings if it.rival == "none" and it.codec != "f32"))
    for at, (label, trials) in enumerate(points.items()):
        places = [codecs.index(it.codec) + (at - len(points) / 2) / 10 for it in trials]
        by_bits.plot(places, [excess_percent(it, results) for it in trials], "o", label=label)
    by_bits.axhline(TARGET_PERCENT, color="black", linewidth=1)
    by_bits.set(ylabel="last loss over f32's, %", title="each run, and the target")
    by_bits.set_xticks(range(len(codecs)), codecs, fontsize="small")
    for panel in figure.axes:
        panel.grid(alpha=0.3)
        panel.legend(
            fontsize="small", loc="upper center", bbox_to_anchor=(0.5, -0.12), ncols=1 + (panel is not by_bits)
        )
    figure.savefig(picture, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("picture", type=Path)
    parser.add_argument(
        "rates", nargs="+", metavar="CODEC=EPOCHS_AN_HOUR", help="~ before a rate that is not simulated"
    )
    args = parser.parse_args()

    results = read(args.results)
    tabulate(results)
    draw(results, dict(rate.split("=") for rate in args.rates), args.picture)


if __name__ == "__main__":
    main()
