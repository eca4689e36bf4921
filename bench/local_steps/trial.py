"""Local steps in one process, against the recipe without them, on the same tokens.

    python -m bench.local_steps.trial TOKENS "way=local steps=32" "way=swarm up=1+ down=1/16" "way=one"

Each argument is one trial, and names the `Settings` that differ. TOKENS is from `bench.gate.text`, and the codes
need `cargo build -p swarmstep-tensor --example codes`.
"""

import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

import torch
from torch import Tensor

from ..gate import model, text
from ..gate.codes import Senders, named
from ..gate.gradients import ByKernel
from ..gate.model import TABLES, Weights
from ..gate.optimizers import DOWN_ROTATION, orthogonalised
from ..gate.trial import Trial

CONTEXT = 32
UNEVEN = (12, 8, 4, 2, 2, 2, 1, 1)


@dataclass(frozen=True)
class Settings:
    way: str = "local"
    """`local`, `swarm` for a step an epoch at staleness 1, or `one` for one process."""
    seed: int = 0
    width: int = 64
    layers: int = 2
    vocabulary: int = 512
    batches: int = 1024
    """Steps in the whole run."""
    rows: int = 256
    """In one step of all peers together."""
    peers: int = 8
    uneven: int = 0
    churn: float = 0.0
    """The chance that a peer begins an epoch with no state of its optimizer."""
    resets: float = 0.0
    """The chance that it drops only its first moments."""
    steps: int = 32
    """Local steps in an epoch."""
    up: str = "exact"
    down: str = "exact"
    rate: float = 0.04
    embedding: float = 3.3
    head: float = 0.67
    """The tables' rates, over that of matrices."""
    decay: float = 0.01
    momentum: float = 0.95
    nesterov: float = 1.0
    """The momentum's share in what is orthogonalised. The rest is the newest gradient."""
    beta1: float = 0.9
    cautious: int = 0
    row_gains: int = 0
    """With 1, each output's step is divided by its running size."""
    outer: float = 0.8
    outer_momentum: float = 0.6
    shrinks: int = 1
    """With 1, the outer momentum shrinks as the rate does."""
    lookahead: float = 0.0


class Inner:
    """Muon or Adam for one kind of matrix, with a stack for each peer."""

    def __init__(self, settings: Settings, name: str, stacks: Tensor) -> None:
        self.settings, self.is_adam = settings, name in TABLES
        self.rate = settings.rate * {"embedding": settings.embedding, "head": settings.head}.get(name, 1.0)
        self.mean = torch.zeros_like(stacks)
        self.square = torch.zeros_like(stacks if self.is_adam else stacks[..., :1])
        self.mean_filled, self.square_filled = (torch.zeros_like(stacks[:, :1, :1, :1]) for _ in range(2))

    def forget(self, peer: int, all_of_it: bool) -> None:
        for state in [self.mean, self.mean_filled, *([self.square, self.square_filled] if all_of_it else [])]:
            state[peer] = 0

    def step(self, gradient: Tensor, weights: Tensor, share: float) -> Tensor:
        """What is to be subtracted, at this `share` of the peak rate."""
        it = self.settings
        if self.is_adam:
            self.mean.lerp_(gradient, 1 - it.beta1)
            self.square.lerp_(gradient.square(), 0.05)
            self.mean_filled += (1 - self.mean_filled) * (1 - it.beta1)
            self.square_filled += (1 - self.square_filled) * 0.05
            direction = self.mean / self.mean_filled / ((self.square / self.square_filled).sqrt() + 1e-10)
            return (direction * (self.mean * gradient > 0) if it.cautious else direction) * (self.rate * share)
        ahead = gradient.lerp(self.mean.lerp_(gradient, 1 - it.momentum), it.nesterov)
        direction = orthogonalised(ahead.flatten(0, 1)).view_as(gradient)
        if it.row_gains:
            squares = direction.square().mean(3, keepdim=True)
            gains = (self.square.lerp_(squares, 0.05) + 1e-20).rsqrt()
            direction *= gains * (squares.sum(2, True) / (squares * gains.square()).sum(2, True).add(1e-20)).sqrt()
        direction *= max(1, gradient.size(2) / gradient.size(3)) ** 0.5
        return direction.add_(weights, alpha=it.decay).mul_(self.rate * share)


class Run:
    def __init__(self, settings: Settings, tokens: Tensor) -> None:
        self.settings, self.chance = settings, torch.Generator().manual_seed(settings.seed)
        self.held_out, self.tokens = tokens.tensor_split([len(tokens) // 50])
        shape = {name: getattr(settings, name) for name in ("width", "layers", "vocabulary")}
        self.shape = Trial(**shape, context=CONTEXT)
        self.weights = model.first_weights(self.shape, self.chance)
        self.starts = torch.randperm(len(self.tokens) // CONTEXT - 1, generator=self.chance) * CONTEXT
        assert len(self.starts) >= settings.batches * settings.rows, "there is too little text"
        speeds = [UNEVEN[peer % len(UNEVEN)] if settings.uneven else 1 for peer in range(settings.peers)]
        self.shares = torch.tensor(speeds) / sum(speeds)
        self.unsent, self.last = ({name: torch.zeros_like(it) for name, it in self.weights.items()} for _ in range(2))

    def gradient(self, weights: Weights, rows: int) -> Weights:
        """The mean over so many new rows."""
        starts, self.starts = self.starts.tensor_split([rows])
        each = next(it for it in (16, 8, 4, 2, 1) if rows % it == 0)
        kernel = ByKernel(replace(self.shape, rows_each=each), {name: it.bfloat16() for name, it in weights.items()})
        own = kernel(rows_at(self.tokens, starts), torch.ones(rows * CONTEXT))[1]
        return {
            name: torch.stack([own[name, at].sum(0, dtype=torch.float32) for at in range(len(it))]) / (rows * CONTEXT)
            for name, it in weights.items()
        }

    def gradients(self, weights: list[Weights]) -> Weights:
        """A stack with each peer's."""
        rows = (self.shares * self.settings.rows).round().int().tolist()
        own = [self.gradient(*pair) for pair in zip(weights, rows, strict=True)]
        return {name: torch.stack([it[name] for it in own]) for name in self.weights}

    def rate(self, step: int) -> float:
        """A warm-up for a tenth of the run, and then a straight fall."""
        return min((step + 1) / 0.1, (self.settings.batches - step) / 0.9) / self.settings.batches

    def mean(self, stacks: Tensor, epoch: int) -> Tensor:
        """Of what the peers send."""
        peers, code = self.settings.peers, named(self.settings.up)
        senders = Senders([code] * peers, torch.arange(peers), self.shares, min(peers, 32), stacks.device)
        seeds = [torch.tensor([epoch << 32 | at << 16]) for at in range(stacks.size(1))]
        return torch.stack([senders.send(stacks[:, at].clone(), seed).sum(0) for at, seed in enumerate(seeds)])

    def apply(self, name: str, step: Tensor, epoch: int) -> None:
        """As an owner sends a step."""
        wanted = self.unsent[name].mul_(0.99).add_(self.last[name].lerp(step, 1 + self.settings.lookahead))
        owner = Senders([named(self.settings.down)], torch.tensor([DOWN_ROTATION]), torch.ones(1), 1, step.device)
        sent = owner.send(wanted.flatten(0, 1)[None].clone(), torch.tensor([epoch << 32]), is_unbiased=False)
        wanted -= sent.view_as(step)
        self.weights[name] -= sent.view_as(step)
        self.last[name] = step

    def train_together(self) -> None:
        inner = {name: Inner(self.settings, name, it[None]) for name, it in self.weights.items()}
        stale = self.weights
        for epoch in range(self.settings.batches):
            if self.settings.way == "one":
                mean = self.gradient(self.weights, self.settings.rows)
            else:
                mean = {name: self.mean(it, epoch) for name, it in self.gradients([stale] * len(self.shares)).items()}
                stale = {name: it.clone() for name, it in self.weights.items()}
            for name, it in self.weights.items():
                self.apply(name, inner[name].step(mean[name][None], it[None], self.rate(epoch))[0], epoch)

    def train_locally(self) -> None:
        it, peers = self.settings, range(self.settings.peers)
        own = {name: stack.expand(it.peers, -1, -1, -1).clone() for name, stack in self.weights.items()}
        inner = {name: Inner(it, name, stacks) for name, stacks in own.items()}
        velocity = {name: torch.zeros_like(stack) for name, stack in self.weights.items()}
        for epoch in range(it.batches // it.steps):
            for peer, luck in enumerate(torch.rand(it.peers, generator=self.chance).tolist()):
                for optimizer in inner.values() if luck < it.churn + it.resets else []:
                    optimizer.forget(peer, all_of_it=luck < it.churn)
            for step in range(epoch * it.steps, (epoch + 1) * it.steps):
                gradients = self.gradients([{name: stacks[peer] for name, stacks in own.items()} for peer in peers])
                for name, stacks in own.items():
                    stacks -= inner[name].step(gradients[name], stacks, self.rate(step))
            before, now = (max(map(self.rate, range(at * it.steps, (at + 1) * it.steps))) for at in (epoch - 1, epoch))
            kept = min(now / before, 1) if epoch else 1
            for name, stack in self.weights.items():
                mean = self.mean(stack - own[name], epoch)
                velocity[name].mul_(it.outer_momentum * (kept if it.shrinks else 1)).add_(mean)
                self.apply(name, it.outer * mean.add_(velocity[name], alpha=it.outer_momentum), epoch)
                own[name][:] = stack

    def held_out_loss(self) -> float:
        weights = {name: it.bfloat16() for name, it in self.weights.items()}
        rows = rows_at(self.held_out, torch.linspace(0, len(self.held_out) - CONTEXT - 2, 4096).long())
        return float(torch.cat([model.forward(weights, it)[0].detach() for it in rows.split(256)]).mean())


def rows_at(tokens: Tensor, starts: Tensor) -> Tensor:
    return tokens[starts[:, None] + torch.arange(CONTEXT + 1)].long()


def main() -> None:
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    tokens = text.read(Path(sys.argv[1]))
    for line in sys.argv[2:]:
        changes = {key: type(getattr(Settings, key))(value) for key, value in (it.split("=") for it in line.split())}
        run, began = Run(Settings(**changes), tokens), time.process_time()
        run.train_locally() if run.settings.way == "local" else run.train_together()
        print(f"{run.held_out_loss():.4f}  {line}  ({time.process_time() - began:.0f} s)", flush=True)


if __name__ == "__main__":
    main()
