"""The elementwise variants of AdamW, with its two slots, that did best at one staleness or the other."""

from functools import partial

import torch
from torch import Tensor

EPSILON = 1e-8


class Variant(torch.optim.Optimizer):
    """Steps one flat tensor.

    `cautious` takes no step against the newest gradient, as `cautious = true` in a run's TOML file does.
    `normalised` is LaProp: its momentum is of gradients that have already been divided. Runs do not have it.
    """

    def __init__(self, parameters: list[Tensor], betas: tuple[float, float], weight_decay: float, rule: str) -> None:
        super().__init__(parameters, dict(betas=betas, weight_decay=weight_decay, lr=0.0))
        [self.weights] = parameters
        self.rule, self.number = rule, 0
        self.mean, self.square = torch.zeros_like(self.weights), torch.zeros_like(self.weights)

    @torch.no_grad()
    def step(self) -> None:
        [group] = self.param_groups
        beta1, beta2 = group["betas"]
        gradient, self.number = self.weights.grad, self.number + 1
        self.square = beta2 * self.square + (1 - beta2) * gradient**2
        divisor = (self.square / (1 - beta2**self.number)).sqrt() + EPSILON
        if self.rule == "normalised":
            gradient = gradient / divisor
        self.mean = beta1 * self.mean + (1 - beta1) * gradient
        direction = self.mean / (1 - beta1**self.number)
        if self.rule == "cautious":
            direction = direction * (direction * gradient > 0) / divisor
        self.weights -= group["lr"] * (direction + group["weight_decay"] * self.weights)


RULES = {"adamw": torch.optim.AdamW} | {rule: partial(Variant, rule=rule) for rule in ("cautious", "normalised")}
