"""The way up: each contributor codes its own gradient, each group codes its sum, and the owners take the mean."""

from functools import partial

import torch
from torch import Tensor

from .codes import CODES, Senders
from .gradients import ByKernel, by_pytorch
from .model import TABLES, Weights
from .trial import Trial
from .whitening import Whitening

GROUP_SIZE = 32
CLASSES = ["fibre"] * 5 + ["cable"] * 9 + ["old"] * 2 + ["dsl"] * 4
"""As in lexicon-400m. An old machine computes a tenth of what the others do."""


def contributors(trial: Trial, classes: list[str], name: str, batch: int, device: torch.device) -> list[Senders]:
    """Those who send one kind of matrix, `batch` at a time. Their weights make the sum of all a mean over tokens."""
    fast = {"fibre": trial.fibre, "cable": trial.cable}
    if name in trial.finer.split("+"):
        fast = dict.fromkeys(fast, trial.finer_code)
    codes = [CODES[fast.get(kind, trial.slow)] for kind in classes]
    trust = torch.tensor([1 / (1 + code.variance) for code in codes])
    weights = trust / (trust * row_lengths(trial, classes) * trial.rows_each).sum()
    peers = torch.arange(len(classes))
    rotations = peers // GROUP_SIZE * GROUP_SIZE + peers % trial.rotations if trial.rotations else 0 * peers
    spans = (slice(first, first + batch) for first in range(0, len(classes), batch))
    return [Senders(codes[span], rotations[span], weights[span], GROUP_SIZE, device) for span in spans]


def row_lengths(trial: Trial, classes: list[str]) -> Tensor:
    return torch.tensor([round(trial.context / 10) if kind == "old" else trial.context for kind in classes])


class Swarm:
    def __init__(self, trial: Trial, weights: Weights, generator: torch.Generator) -> None:
        self.trial, device = trial, weights["head"].device
        order = torch.randperm(trial.contributors, generator=generator).tolist()
        classes = [CLASSES[place % len(CLASSES)] for place in order]
        lengths = row_lengths(trial, classes).repeat_interleave(trial.rows_each)
        self.counted = (torch.arange(trial.context) < lengths[:, None]).float().to(device)
        """For each token of each of an epoch's rows, 1 if its contributor gets as far."""
        self.batch = trial.contributors if device.type == "cuda" else GROUP_SIZE
        self.contributors = {name: contributors(trial, classes, name, self.batch, device) for name in weights}

        groups = -(-trial.contributors // GROUP_SIZE)
        rotations = groups * GROUP_SIZE + torch.arange(groups) * bool(trial.rotations)
        self.groups = Senders([CODES[trial.sums]] * groups, rotations, torch.ones(groups), groups, device)
        self.contrast = torch.zeros(groups, 1, 1, device=device)
        """The even groups less the odd ones: noise with nearly no signal."""
        self.contrast[:-1:2], self.contrast[1::2] = 1, -1
        whitened = weights if trial.directions else {}
        self.whitenings = {name: Whitening(stack, trial.directions, name in TABLES) for name, stack in whitened.items()}

    def gradients(self, weights: Weights, rows: Tensor, seeds: dict[str, Tensor]) -> tuple[Tensor, Weights]:
        """The mean loss, and its gradient as the owners decode it."""
        sums: dict[str, list[list[Tensor]]] = {name: [[] for _ in stack] for name, stack in weights.items()}
        total, size = self.counted.new_zeros(()), self.batch * self.trial.rows_each
        backward = partial(by_pytorch, self.trial, weights) if rows.is_cuda else ByKernel(self.trial, weights)
        for batch, first in enumerate(range(0, len(rows), size)):
            loss, gradients = backward(rows[first : first + size], self.counted[first : first + size].flatten())
            total += loss
            for (name, layer), own in gradients.items():
                if whitening := self.whitenings.get(name):
                    own = whitening.scaled(own, -self.trial.whitening, slice(layer, layer + 1))
                senders = self.contributors[name][batch]
                sums[name][layer].append(senders.send(own, seeds[name] + (layer << 16), self.column_scales(own)))
        return total / self.counted.sum(), {name: self.mean(name, sums[name], seeds[name]) for name in weights}

    def column_scales(self, gradients: Tensor) -> Tensor | None:
        if not self.trial.column_scales:
            return None
        norms: Tensor = torch.linalg.vector_norm(gradients, dim=1, dtype=torch.float32)
        # The root gives the least squared error.
        return (norms / (norms.mean(1, keepdim=True) + 1e-30) + 0.01).sqrt()

    def mean(self, name: str, sums: list[list[Tensor]], seed: Tensor) -> Tensor:
        """Of one stack of matrices, from each layer's batches of group sums."""
        parts = torch.cat([torch.cat(batches) for batches in sums], 1)
        mean = self.groups.send(parts, seed).view(len(sums), -1, parts.size(2))
        if whitening := self.whitenings.get(name):
            noise = self.groups.send(parts * self.contrast, seed).view_as(mean)
            whitening.see(whitening.scaled(noise, self.trial.whitening), self.trial.whitening)
            return whitening.scaled(mean, self.trial.whitening)
        return mean
