"""Elementwise variants of AdamW, with its two slots, that might bear stale gradients better."""

from functools import partial

import torch


class Variant(torch.optim.Optimizer):
    def __init__(self, parameters, betas, weight_decay, rule, lead=0.0):
        super().__init__(parameters, dict(betas=betas, weight_decay=weight_decay, lr=0.0))
        self.lead = lead
        self.rule, self.number, self.mean, self.square = rule, 0, 0.0, 0.0

    @torch.no_grad()
    def step(self):
        [group] = self.param_groups
        [weights], (beta1, beta2) = group["params"], group["betas"]
        gradient, self.number = weights.grad, self.number + 1
        if self.rule == "clipped" and self.number > 1:
            limit = 2 * (self.square / (1 - beta2 ** (self.number - 1))).sqrt() + 1e-8
            gradient = gradient.clamp(-limit, limit)
        if self.rule == "normalised":  # LaProp: the momentum is of gradients already divided.
            self.square = beta2 * self.square + (1 - beta2) * gradient**2
            gradient = gradient / ((self.square / (1 - beta2**self.number)).sqrt() + 1e-8)
        self.mean = beta1 * self.mean + (1 - beta1) * gradient
        direction = self.mean / (1 - beta1**self.number)
        if self.rule == "cautious":  # No step against the newest gradient.
            direction = direction * (direction * gradient > 0)
        if self.rule == "mix-after":  # Cautious, and then some of the newest gradient.
            direction = direction * (direction * gradient > 0) + self.lead * gradient
        if self.rule == "mix-before":  # Some of the newest gradient, and then cautious.
            direction = direction + self.lead * gradient
            direction = direction * (direction * gradient > 0)
        if self.rule == "mix-change":  # Cautious, and a lookahead as if it were not.
            direction = direction * (direction * gradient > 0) + self.lead * (gradient - direction)
        if self.rule != "normalised":
            spread = gradient - self.mean if self.rule == "belief" else gradient  # AdaBelief
            self.square = beta2 * self.square + (1 - beta2) * spread**2
            direction = direction / ((self.square / (1 - beta2**self.number)).sqrt() + 1e-8)
        weights -= group["lr"] * (direction + group["weight_decay"] * weights)


RULES = {"adamw": torch.optim.AdamW} | {
    rule: partial(Variant, rule=rule) for rule in ("cautious", "clipped", "normalised", "belief", "mix-after", "mix-before", "mix-change")
}
