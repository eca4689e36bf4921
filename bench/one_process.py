"""Trains the example's GPT in one process with AdamW or a variant, on gradients as stale as a swarm's."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import torch
from torch import Tensor
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from examples.gpt import text
from examples.gpt.model import GPT, PRESETS

from .rules import RULES

ROWS_AT_ONCE = 64
HELD_OUT_ROWS = 2048

Work = list[tuple[Tensor, Tensor]]
"""An epoch's rows, each lot after the parameters that it is computed on."""


@dataclass(frozen=True)
class Trial:
    epochs: int
    rows_an_epoch: int
    peak_rate: float
    stale_share: float = 0.0
    """The share of an epoch's rows that is computed on the state before the newest."""
    beta1: float = 0.9
    beta2: float = 0.95
    lookahead: float = 0.0
    """The parameters that peers see are AdamW's, plus this many times its last step."""
    weight_decay: float = 0.1
    warmup_epochs: int = 50
    final_share: float = 0.1
    preset: str = "small"
    seed: int = 0
    rule: str = "adamw"
    """One of `rules.RULES`, or "muon" for bench/replay.py."""

    def rate(self, epoch: int) -> float:
        """The run's built-in cosine schedule. The first epoch is 1."""
        if epoch < self.warmup_epochs:
            return self.peak_rate * epoch / self.warmup_epochs
        height = (1 + math.cos(math.pi * (epoch - self.warmup_epochs) / (self.epochs - self.warmup_epochs))) / 2
        return self.peak_rate * (self.final_share + (1 - self.final_share) * height)


@torch.no_grad()
def held_out_loss(model: GPT, held_out: text.Rows) -> float:
    return torch.stack([model.loss(rows) for rows in held_out.spread(HELD_OUT_ROWS).split(ROWS_AT_ONCE)]).mean().item()


def exact_mean(model: GPT, work: Work) -> Tensor:
    model.zero_grad()
    count = sum(len(rows) for _, rows in work)
    for state, rows in work:
        vector_to_parameters(state, model.parameters())
        for batch in rows.split(ROWS_AT_ONCE) if len(rows) else ():
            (model.loss(batch) * len(batch) / count).backward()
    return parameters_to_vector(parameter.grad for parameter in model.parameters())


def train(
    trial: Trial, path: Path, measure_every: int, mean_gradient: Callable[[GPT, Work], Tensor] = exact_mean
) -> Iterator[tuple[int, float]]:
    """Yields epochs and their held-out losses. The seed fixes the first weights and the rows."""
    torch.manual_seed(trial.seed)
    model = GPT(PRESETS[trial.preset])
    data, held_out = text.load(path, PRESETS[trial.preset].context_bytes)
    stepped = parameters_to_vector(model.parameters()).detach()
    newest = before = stepped.clone()
    optimizer = RULES[trial.rule]([stepped], betas=(trial.beta1, trial.beta2), weight_decay=trial.weight_decay)
    stale_rows = round(trial.stale_share * trial.rows_an_epoch)

    for epoch in range(1, trial.epochs + 1):
        rows = data[torch.randint(len(data), (trial.rows_an_epoch,))]
        stepped.grad = mean_gradient(model, [(before, rows[:stale_rows]), (newest, rows[stale_rows:])])
        optimizer.param_groups[0]["lr"] = trial.rate(epoch)
        last = stepped.clone()
        optimizer.step()
        before, newest = newest, stepped + trial.lookahead * (stepped - last)
        if epoch % measure_every == 0 or epoch == trial.epochs:
            vector_to_parameters(newest, model.parameters())
            yield epoch, held_out_loss(model, held_out)
