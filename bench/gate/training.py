"""Trains one trial."""

from typing import NamedTuple

import torch
from torch import Tensor

from . import model
from .optimizers import Optimizer
from .swarm import Swarm
from .trial import Trial

HELD_OUT_SHARE = 0.02
HELD_OUT_TOKENS = 1 << 19
HELD_OUT_BATCH = 256


class Outcome(NamedTuple):
    held_out: float
    """Nats a token, of the last weights."""
    bits: float
    """What a contributor really sent for each value, on average."""
    curve: list[float]
    """The training loss in each tenth of the run."""


class Training:
    """A seed fixes the first weights, the rows and the contributors' classes, whatever the recipe."""

    def __init__(self, trial: Trial, tokens: Tensor) -> None:
        self.trial = trial = trial.with_room_for_mix()
        device = tokens.device
        if int(tokens.max()) >= trial.vocabulary or trial.vocabulary % 32 or trial.context % 32 or trial.width % 64:
            raise ValueError("vocabulary and context must be multiples of 32, the width of 64, and every token known")
        self.held_out, self.text = tokens.tensor_split([int(len(tokens) * HELD_OUT_SHARE)])
        generator = torch.Generator().manual_seed(trial.seed)
        first = model.first_weights(trial, generator)
        self.weights = {name: stack.to(device) for name, stack in first.items()}
        self.used = {name: stack.bfloat16() for name, stack in self.weights.items()}
        """The weights on which the next gradient is computed."""
        self.swarm = Swarm(trial, self.weights, generator)
        self.optimizers = {name: Optimizer(trial, name, stack) for name, stack in self.weights.items()}
        self.starts = self.draw_starts(generator).to(device)
        self.kept = {
            name: self.draw_kept(len(it.weights), generator).to(device) for name, it in self.optimizers.items()
        }
        done = torch.arange(trial.epochs, device=device) / trial.epochs
        self.schedule = ((done + 1 / trial.epochs) / trial.warmup).minimum((1 - done) / (1 - trial.warmup)).clamp(max=1)
        self.losses = torch.zeros(trial.epochs, device=device)
        self.epoch = torch.zeros(1, dtype=torch.int64, device=device)

    def draw_starts(self, generator: torch.Generator) -> Tensor:
        """Where each epoch's rows begin. Each pass over the text has its own order and its own cuts."""
        trial = self.trial
        wanted, rows = trial.epochs * trial.contributors * trial.rows_each, len(self.text) // trial.context - 1
        shifts = torch.randint(trial.context, (wanted // rows + 1,), generator=generator)
        passes = [torch.randperm(rows, generator=generator) * trial.context + shift for shift in shifts]
        return torch.cat(passes)[:wanted].view(self.trial.epochs, -1)

    def draw_kept(self, shards: int, generator: torch.Generator) -> Tensor:
        is_kept = torch.rand(self.trial.epochs, shards, generator=generator) >= self.trial.resets
        for blackout in range(self.trial.blackouts):
            is_kept[self.trial.epochs * (blackout + 1) // (self.trial.blackouts + 1)] = False
        return is_kept.float()

    def step(self) -> None:
        def now(table: Tensor) -> Tensor:
            return table.index_select(0, self.epoch)[0]

        # A seed's lower bits are for the layer and the rotation.
        seed = self.epoch * (1 << 32) + (self.trial.seed << 52)
        seeds = {name: seed + (index << 24) for index, name in enumerate(self.weights)}
        loss, gradients = self.swarm.gradients(self.used, self.rows_at(self.text, now(self.starts)), seeds)
        self.losses.index_copy_(0, self.epoch, loss[None])
        for name, stack in self.weights.items():
            self.used[name].copy_(stack)
            self.optimizers[name].step(gradients[name], now(self.schedule), now(self.kept[name]), seeds[name])
            if not self.trial.staleness:
                self.used[name].copy_(stack)
        self.epoch += 1

    def outcome(self) -> Outcome:
        weights = {name: stack.bfloat16() for name, stack in self.weights.items()}
        last = len(self.held_out) - self.trial.context - 1
        starts = torch.linspace(0, last, min(last, HELD_OUT_TOKENS) // self.trial.context, device=self.text.device)
        batches = torch.split(self.rows_at(self.held_out, starts.long()), HELD_OUT_BATCH)
        losses = torch.cat([model.forward(weights, batch)[0].detach() for batch in batches])
        values = self.trial.epochs * self.trial.contributors * sum(stack.numel() for stack in weights.values())
        bits = 8 * sum(senders.sent_bytes for senders in self.swarm.contributors) / values
        return Outcome(float(losses.mean()), bits, [float(tenth.mean()) for tenth in self.losses.chunk(10)])

    def rows_at(self, tokens: Tensor, starts: Tensor) -> Tensor:
        return tokens[starts[:, None] + torch.arange(self.trial.context + 1, device=tokens.device)].long()


def train(trial: Trial, tokens: Tensor) -> Outcome:
    training = Training(trial, tokens)
    for _ in range(trial.epochs):
        training.step()
    return training.outcome()
