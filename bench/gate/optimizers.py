"""The way down: AdamW at the replicas on a coded mean, or Muon at the owners, who code their step."""

import math

import torch
from torch import Tensor

from .codes import BLOCK_LEN, Senders, named
from .model import TABLES
from .trial import Trial

DOWN_ROTATION = 0xFFFF


def orthogonalised(matrices: Tensor) -> Tensor:
    """Five Newton-Schulz steps, with the coefficients of Muon (Jordan et al., 2024)."""
    if matrices.size(1) > matrices.size(2):
        return orthogonalised(matrices.mT).mT.contiguous()
    wide = (matrices * (matrices.square().sum((1, 2), keepdim=True) + 1e-30).rsqrt()).bfloat16()
    for _ in range(5):
        gram = wide @ wide.mT
        wide = torch.baddbmm(wide, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), wide, beta=3.4445)
    return wide.float()


class Optimizer:
    """Steps one stack of matrices in place. Each matrix is a shard."""

    def __init__(self, trial: Trial, name: str, stack: Tensor) -> None:
        self.trial, self.weights = trial, stack
        self.is_adam = name in TABLES or trial.optimizer == "adamw"
        self.rate = {"embedding": trial.embedding_rate, "head": trial.head_rate}.get(name, trial.rate)
        self.decay, self.lookahead = (0.0, trial.table_lookahead) if name in TABLES else (trial.decay, trial.lookahead)
        self.mean, self.last, self.unsent = (torch.zeros_like(self.weights) for _ in range(3))
        self.square = torch.zeros_like(self.weights if self.is_adam else self.weights[:, :, :1])
        self.age = torch.zeros_like(self.weights[:, :1, :1])
        self.steps = 0
        self.owner = Senders([named(trial.down)], torch.tensor([DOWN_ROTATION]), torch.ones(1), 1, stack.device)

    def step(self, gradient: Tensor, schedule: Tensor, is_kept: Tensor, seed: Tensor) -> None:
        """`schedule` is the share of the peak rate. `is_kept` has a 0 for each shard whose state is lost."""
        if self.trial.optimizer == "adamw":
            gradient = self.owner.send(gradient.flatten(0, 1)[None], seed).view_as(self.weights)
            behind = self.weights + self.lookahead * self.last
            self.weights -= self.ahead((self.rate * self.adam(gradient, 1e-8) + self.decay * behind) * schedule)
            return
        for state in self.mean, self.square, self.last, self.unsent, self.age:
            state *= is_kept.view(-1, 1, 1)
        direction = self.adam(gradient, 1e-10) if self.is_adam else self.muon(gradient)
        self.steps += 1
        if self.is_adam and self.trial.ramp:
            direction = direction * (self.age / min(self.steps, self.trial.ramp)).clamp(max=1)
        self.unsent.mul_(self.trial.feedback).add_(self.ahead(direction * (self.rate * schedule)))
        sent = self.unsent.clone() if self.trial.down == "exact" else self.within_limit(schedule, seed)
        self.unsent -= sent
        self.weights.mul_(1 - self.decay * schedule).sub_(sent)

    def within_limit(self, schedule: Tensor, seed: Tensor) -> Tensor:
        """The step as it is sent. Where an owner would shrink a chunk for one long block, this shrinks the matrix."""
        unit = 1.0 if self.is_adam else self.weights.size(2) ** -0.5
        limit: Tensor = schedule * ((6 + 2 * self.lookahead) * self.rate * unit)
        sent = self.coded(self.unsent.clamp(-4 * limit, 4 * limit), seed)
        largest = sent.view(len(sent), -1, BLOCK_LEN).square().mean(2, keepdim=True).amax(1, keepdim=True).sqrt()
        return (sent * (limit / largest).clamp(max=1)).clamp(-4 * limit, 4 * limit)

    def coded(self, step: Tensor, seed: Tensor) -> Tensor:
        return self.owner.send(step.flatten(0, 1)[None], seed, is_unbiased=False).view_as(step)

    def ahead(self, step: Tensor) -> Tensor:
        ahead = self.last.lerp(step, 1 + self.lookahead)
        self.last.copy_(step)
        return ahead

    def adam(self, gradient: Tensor, epsilon: float) -> Tensor:
        beta1, beta2 = self.trial.beta1, self.trial.beta2
        self.age += 1
        self.mean.lerp_(gradient, 1 - beta1)
        self.square.lerp_(gradient.square(), 1 - beta2)
        filled1, filled2 = (-torch.expm1(self.age * math.log(beta)) for beta in (beta1, beta2))
        direction = self.mean / filled1 / ((self.square / filled2).sqrt() + epsilon)
        return direction * (self.mean * gradient > 0) if self.trial.cautious else direction

    def muon(self, gradient: Tensor) -> Tensor:
        self.mean.lerp_(gradient, 1 - self.trial.momentum)
        direction = orthogonalised(gradient.lerp(self.mean, self.trial.nesterov))
        squares = direction.square().mean(2, keepdim=True)
        self.square.lerp_(squares, 0.05)
        gains = (self.square + 1e-20).rsqrt()
        restored = squares.sum(1, keepdim=True) / ((squares * gains.square()).sum(1, keepdim=True) + 1e-20)
        return direction * (gains * (restored * max(1, direction.size(1) / direction.size(2))).sqrt())
