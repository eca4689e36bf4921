"""The optimizers that a trainer runs itself in a run with local steps, each on one of the run's tensors.

A step may be of several batches. Muon adds them straight into its momentum, which so takes the room of an epoch's sum.
"""

import copy
import math
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

from ..model import devices

NEWTON_SCHULZ = 3.4445, -4.775, 2.0315
ITERATIONS = 5
"""Those of Muon (Jordan et al., 2024)."""
LEAST_NORM = 1e-15
"""A matrix is divided by at least this. The squares of much smaller values are lost in `float32`."""


class Rule:
    """All tensors here are flat `float32`."""

    def __init__(self, group: Mapping[str, Any], like: Tensor) -> None:
        self.group, self.device, self.mean = group, like.device, self._new_moment(like)
        self.mean_filled = 0.0
        """The share of `mean` that is not its first zeros."""

    def _new_moment(self, like: Tensor) -> Tensor:
        return torch.zeros_like(like)

    def follow(self, like: Tensor) -> None:
        """The loop may have moved the model."""
        if self.device != like.device:
            self.device = like.device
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

    def pieces(self) -> Iterator[tuple[slice, "Rule"]]:
        """Rules for parts of the tensor, whose steps are not taken. They may need their memory in mid-batch."""
        yield slice(0, len(self.mean)), self


class Muon(Rule):
    """Without Nesterov's term, which would need room for the step's own gradient.

    A matrix with no gradient in a step is held. However far its momentum had faded, it would make a full step.
    """

    def __init__(self, group: Mapping[str, Any], like: Tensor, shape: tuple[int, ...]) -> None:
        super().__init__(group, like)
        self._shape = tuple(group.get("matrix") or (shape[0], len(like) // shape[0]))
        self._has_gradient = like.new_zeros(len(like) // math.prod(self._shape), dtype=torch.bool)

    def begin(self) -> None:
        self.mean.mul_(self.group["momentum"])
        self._has_gradient.zero_()

    def add(self, gradient: Tensor, factor: float) -> None:
        self.mean.add_(gradient, alpha=factor)
        matrices = gradient.view(len(self._has_gradient), -1)
        self._has_gradient |= matrices.amax(1).ne(0) | matrices.amin(1).ne(0)

    def direction(self, weight: float, is_taken: bool) -> Tensor:
        inputs = self._shape[0 if self.group["transposed"] else 1]
        sizes = self._has_gradient[:, None, None] * (max(self._shape) / inputs) ** 0.5
        return orthogonalised(self.mean.view(-1, *self._shape)).mul_(sizes).reshape(-1)


class Adam(Rule):
    """If its moments `are_on_host` they cross the bus at each step, and the device needs no more than for Muon."""

    def __init__(self, group: Mapping[str, Any], like: Tensor, are_on_host: bool) -> None:
        self._are_on_host = are_on_host
        super().__init__(group, like)
        self._square, self._square_filled = self._new_moment(like), 0.0
        self._sum: Tensor | None = None

    def _new_moment(self, like: Tensor) -> Tensor:
        return torch.from_numpy(np.zeros(len(like), np.float32)) if self._are_on_host else super()._new_moment(like)

    def begin(self) -> None:
        self._sum = None

    def add(self, gradient: Tensor, factor: float) -> None:
        self._sum = gradient * factor if self._sum is None else self._sum.add_(gradient, alpha=factor)

    def direction(self, weight: float, is_taken: bool) -> Tensor:
        total = torch.zeros_like(self.mean, device=self.device) if self._sum is None else self._sum
        result = total.div_(weight) if is_taken else total / weight
        beta1, beta2 = self.group["betas"]
        filled = 1 - beta1 * (1 - self.mean_filled), 1 - beta2 * (1 - self._square_filled)
        for part in _parts(len(result)) if self._are_on_host else [slice(None)]:
            gradient, kept = result[part], (self.mean[part], self._square[part])
            mean, square = (it.to(self.device, copy=self._are_on_host or not is_taken) for it in kept)
            mean.lerp_(gradient, 1 - beta1)
            square.mul_(beta2).addcmul_(gradient, gradient, value=1 - beta2)
            if is_taken and self._are_on_host:
                kept[0].copy_(mean)
                kept[1].copy_(square)
            divisor = torch.div(square, filled[1], out=gradient).sqrt_().add_(self.group["eps"]).mul_(filled[0])
            torch.div(mean, divisor, out=divisor)
        if is_taken:
            (self.mean_filled, self._square_filled), self._sum = filled, None
        return result

    def pieces(self) -> Iterator[tuple[slice, Rule]]:
        for part in _parts(len(self.mean)):
            piece = copy.copy(self)
            vars(piece).update({name: it[part] for name, it in vars(self).items() if isinstance(it, Tensor)})
            yield part, piece


def _parts(length: int) -> list[slice]:
    return [slice(start, start + devices.PIECE_VALUES) for start in range(0, length, devices.PIECE_VALUES)]


def rule_for(group: Mapping[str, Any], like: Tensor, shape: tuple[int, ...], has_host_moments: bool = False) -> Rule:
    return Muon(group, like, shape) if group["rule"] == "muon" else Adam(group, like, has_host_moments)


def orthogonalised(matrices: Tensor) -> Tensor:
    """A stack of matrices with all their singular values made about 1."""
    if matrices.size(1) > matrices.size(2):
        return orthogonalised(matrices.mT).mT
    wide: Tensor = matrices / torch.linalg.vector_norm(matrices, dim=(1, 2), keepdim=True).clamp_(min=LEAST_NORM)
    if wide.is_cuda and torch.cuda.get_device_capability(wide.device) >= (8, 0):
        wide = wide.bfloat16()
    first, second, third = NEWTON_SCHULZ
    for _ in range(ITERATIONS):
        gram = wide @ wide.mT
        wide = torch.baddbmm(wide, torch.baddbmm(gram, gram, gram, beta=second, alpha=third), wide, beta=first)
    return wide.float()
