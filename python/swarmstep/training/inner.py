"""The optimizers that a trainer runs itself in a run with local steps, each on one of the run's tensors.

A step may be of several batches. Muon adds them straight into its momentum, which so takes the room of an epoch's sum.
"""

from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor

NEWTON_SCHULZ = 3.4445, -4.775, 2.0315
ITERATIONS = 5
"""Those of Muon (Jordan et al., 2024)."""


class Rule:
    """All tensors here are flat `float32`."""

    def __init__(self, group: Mapping[str, Any], like: Tensor) -> None:
        self.group, self.mean = group, torch.zeros_like(like)
        self.mean_filled = 0.0
        """The share of `mean` that is not its first zeros."""

    def follow(self, like: Tensor) -> None:
        """The loop may have moved the model."""
        if self.mean.device != like.device:
            vars(self).update({name: it.to(like.device) for name, it in vars(self).items() if isinstance(it, Tensor)})

    def begin(self) -> None:
        """Before a step's first batch."""

    def add(self, gradient: Tensor, factor: float) -> None:
        """`factor` makes it the gradient of the batch's summed loss."""
        raise NotImplementedError

    def direction(self, weight: float, is_taken: bool) -> Tensor:
        """A new tensor with the step at a rate of 1, for the batches since `begin`, which have this `weight`.

        Unless the step `is_taken` nothing changes, and more batches may follow.
        """
        raise NotImplementedError

    def step(self, values: Tensor, rate: float, weight: float, is_taken: bool) -> Tensor:
        """What is to be subtracted from `values`."""
        step = self.direction(weight, is_taken).add_(values, alpha=self.group["weight_decay"])
        return step.mul_(rate * self.group["rate_scale"])


class Muon(Rule):
    """Without Nesterov's term, which would need room for the step's own gradient."""

    def __init__(self, group: Mapping[str, Any], like: Tensor, shape: tuple[int, ...]) -> None:
        super().__init__(group, like)
        self._shape = tuple(group.get("matrix") or (shape[0], len(like) // shape[0]))

    def begin(self) -> None:
        self.mean.mul_(self.group["momentum"])

    def add(self, gradient: Tensor, factor: float) -> None:
        self.mean.add_(gradient, alpha=factor)

    def direction(self, weight: float, is_taken: bool) -> Tensor:
        inputs = self._shape[0 if self.group["transposed"] else 1]
        return orthogonalised(self.mean.view(-1, *self._shape)).reshape(-1).mul_((max(self._shape) / inputs) ** 0.5)


class Adam(Rule):
    def __init__(self, group: Mapping[str, Any], like: Tensor) -> None:
        super().__init__(group, like)
        self._square, self._square_filled = torch.zeros_like(like), 0.0
        self._sum: Tensor | None = None

    def begin(self) -> None:
        self._sum = None

    def add(self, gradient: Tensor, factor: float) -> None:
        self._sum = gradient * factor if self._sum is None else self._sum.add_(gradient, alpha=factor)

    def direction(self, weight: float, is_taken: bool) -> Tensor:
        gradient = torch.zeros_like(self.mean) if self._sum is None else self._sum / weight
        beta1, beta2 = self.group["betas"]
        mean, square = (self.mean, self._square) if is_taken else (self.mean.clone(), self._square.clone())
        mean.lerp_(gradient, 1 - beta1)
        square.mul_(beta2).addcmul_(gradient, gradient, value=1 - beta2)
        filled = 1 - beta1 * (1 - self.mean_filled), 1 - beta2 * (1 - self._square_filled)
        if is_taken:
            (self.mean_filled, self._square_filled), self._sum = filled, None
        divisor = torch.div(square, filled[1], out=gradient).sqrt_().add_(self.group["eps"]).mul_(filled[0])
        return torch.div(mean, divisor, out=divisor)


def rule_for(group: Mapping[str, Any], like: Tensor, shape: tuple[int, ...]) -> Rule:
    return Muon(group, like, shape) if group["rule"] == "muon" else Adam(group, like)


def orthogonalised(matrices: Tensor) -> Tensor:
    """A stack of matrices with all their singular values made about 1."""
    if matrices.size(1) > matrices.size(2):
        return orthogonalised(matrices.mT).mT
    wide: Tensor = matrices / (torch.linalg.vector_norm(matrices, dim=(1, 2), keepdim=True) + 1e-30)
    if wide.is_cuda and torch.cuda.get_device_capability(wide.device) >= (8, 0):
        wide = wide.bfloat16()
    first, second, third = NEWTON_SCHULZ
    for _ in range(ITERATIONS):
        gram = wide @ wide.mT
        wide = torch.baddbmm(wide, torch.baddbmm(gram, gram, gram, beta=second, alpha=third), wide, beta=first)
    return wide.float()
