"""The way up: each contributor codes its own gradient, each group codes its sum, and the owners take the mean."""

import torch
from torch import Tensor

from .codes import CODES, Senders
from .model import CONTEXT, TABLES, Factors, Weights
from .trial import Trial
from .whitening import Whitening

GROUP_SIZE = 32
CLASSES = ["fibre"] * 5 + ["cable"] * 9 + ["old"] * 2 + ["dsl"] * 4
"""As in lexicon-400m. An old machine computes a tenth of what the others do."""


class Swarm:
    def __init__(self, trial: Trial, weights: Weights, generator: torch.Generator) -> None:
        self.trial, device = trial, weights["head"].device
        order = torch.randperm(trial.contributors, generator=generator).tolist()
        classes = [CLASSES[place % len(CLASSES)] for place in order]
        lengths = torch.tensor([round(CONTEXT / 10) if name == "old" else CONTEXT for name in classes])
        is_counted = torch.arange(CONTEXT) < lengths.repeat_interleave(trial.rows_each)[:, None]
        self.counted = is_counted.flatten().float().to(device)
        """For each token of an epoch, 1 if its contributor gets as far."""

        peers = torch.arange(trial.contributors)
        groups = peers // GROUP_SIZE
        rotations = groups * GROUP_SIZE + peers % trial.rotations if trial.rotations else 0 * peers

        def contributors(fibre: str, cable: str) -> Senders:
            codes = [CODES[{"fibre": fibre, "cable": cable}.get(name, trial.slow)] for name in classes]
            trust = torch.tensor([1 / (1 + code.variance) for code in codes])
            return Senders(codes, rotations, trust / (trust * lengths * trial.rows_each).sum(), GROUP_SIZE, device)

        usual, finer = contributors(trial.fibre, trial.cable), contributors(trial.finer_code, trial.finer_code)
        self.contributors = {name: finer if name in trial.finer.split("+") else usual for name in weights}
        groups = groups.unique()
        rotations = 2 * trial.contributors + GROUP_SIZE + groups * bool(trial.rotations)
        self.groups = Senders(
            [CODES[trial.sums]] * len(groups), rotations, torch.ones(len(groups)), len(groups), device
        )
        self.contrast = torch.zeros(len(groups), device=device)
        """The even groups less the odd ones: noise with nearly no signal."""
        self.contrast[:-1:2], self.contrast[1::2] = 1, -1
        self.whitenings = {
            name: Whitening(stack, trial.directions, name in TABLES)
            for name, stack in weights.items()
            if trial.directions
        }

    def mean(self, layers: list[Factors], stack: Tensor, seed: Tensor) -> Tensor:
        """The mean gradient of one stack of matrices, as its owners decode it."""
        sums = [self.group_sums(factors, stack.size(1), seed + (factors.layer << 16)) for factors in layers]
        parts = torch.stack(sums, 1).flatten(1)
        mean = self.groups.send(parts, seed).view(stack.shape)
        if whitening := self.whitenings.get(layers[0].name):
            noise = self.groups.send(parts * self.contrast[:, None], seed).view(stack.shape)
            whitening.see(whitening.scaled(noise, self.trial.whitening), self.trial.whitening)
            return whitening.scaled(mean, self.trial.whitening)
        return mean

    def group_sums(self, factors: Factors, height: int, seed: Tensor) -> Tensor:
        name, layer, left, right = factors
        count = self.trial.contributors
        if whitening := self.whitenings.get(name):
            # The same as whitening each contributor's product, and cheaper.
            one, power = slice(layer, layer + 1), -self.trial.whitening
            right = whitening.right.scaled(right[None], power, one)[0]
            left = whitening.left.scaled(left[None], power, one)[0] if whitening.left else left
        if name == "embedding":
            places = left.view(count, -1) + height * torch.arange(count, device=left.device)[:, None]
            gradients = right.new_zeros(count * height, right.size(1)).index_add_(0, places.flatten(), right)
            gradients = gradients.view(count, height, -1)
        else:
            gradients = left.unflatten(0, (count, -1)).mT @ right.unflatten(0, (count, -1))
        scales = None
        if self.trial.column_scales:
            scales = torch.linalg.vector_norm(gradients, dim=1, dtype=torch.float32)
            # Its root, which gives the least squared error.
            scales = (scales / (scales.mean(1, keepdim=True) + 1e-30) + 0.01).sqrt()
        return self.contributors[name].send(gradients.flatten(1), seed, scales)
