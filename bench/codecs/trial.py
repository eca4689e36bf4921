"""One training run through a codec, and the file in which such runs are kept."""

from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import torch

from examples.gpt.model import GPT, PRESETS

from .. import one_process, trials
from .crowd import Crowd
from .exchange import Exchange
from .low_rank import PowerSgd, Subspace

MEASURES = 10
LOST_AN_EPOCH = 0.007
"""Open-lexicon's volunteers stay for two hours, which is 140 epochs at 70 an hour."""


@dataclass(frozen=True)
class Trial:
    codec: str
    rows_an_epoch: int = 1024
    contributors: int = 64
    epochs: int = 300
    seed: int = 0
    preset: str = "small"
    peak_rate: float = 0.014
    rival: str = "none"
    """A low-rank method whose factors go through the codec: see `averager`."""
    kept: float = 1.0
    """The share of each matrix's values that the rival sends."""

    def training(self) -> one_process.Trial:
        """The default rule at the default staleness, with the best settings of journal/staleness.md."""
        rule = dict(stale_share=0.8, rule="cautious", lookahead=1, beta1=0.9, beta2=0.9, warmup_epochs=self.epochs // 3)
        return one_process.Trial(
            self.epochs, self.rows_an_epoch, self.peak_rate, preset=self.preset, seed=self.seed, **rule
        )

    def averager(self, exchange: Exchange, shapes: list[torch.Size]) -> Exchange | Subspace | PowerSgd:
        if self.rival == "none":
            return exchange
        if self.rival.startswith("subspace"):
            return Subspace(exchange, shapes, self.kept, {"subspace": True, "subspace-biased": False}[self.rival])
        lost = {"powersgd": LOST_AN_EPOCH, "powersgd-calm": 0, "powersgd-forgetful": 1}[self.rival]
        return PowerSgd(exchange, shapes, self.kept, lost)


class Result(NamedTuple):
    bits_up: float
    """In a contribution, for each parameter. Counted from the encoded bytes."""
    bits_down: float
    losses: list[float]
    """Held out, after each tenth of the run."""


def measure(program: Path, trial: Trial, text: Path) -> list[str]:
    """Trains, and gives a `Result` as it is written in the file."""
    torch.set_num_threads(1)
    shapes = [parameter.shape for parameter in GPT(PRESETS[trial.preset]).parameters()]
    crowd, exchange = Crowd(trial.contributors, trial.seed), Exchange(program, trial.codec, trial.seed)
    averager = trial.averager(exchange, shapes)

    def mean_gradient(model: GPT, work: one_process.Work) -> torch.Tensor:
        return averager.mean(crowd.contributions(model, work), trial.rows_an_epoch)

    losses = [loss for _, loss in one_process.train(trial.training(), text, trial.epochs // MEASURES, mean_gradient)]
    exchange.close()
    values = trial.epochs * sum(shape.numel() for shape in shapes)
    bits = [f"{8 * size / values:.3f}" for size in (exchange.bytes_up, exchange.bytes_down)]
    return [*bits, " ".join(f"{loss:.4f}" for loss in losses)]


def read(path: Path) -> dict[Trial, Result]:
    return {
        trial: Result(float(line["bits_up"]), float(line["bits_down"]), [float(it) for it in line["losses"].split()])
        for trial, line in trials.read(Trial, path)
    }
