"""Two rivals of the codecs, which runs do not have. Each sends a share of every matrix's values, and vectors whole."""

import torch
from torch import Tensor

from .exchange import Exchange

MOMENT_BETA = 0.9


def split(flat: Tensor, shapes: list[torch.Size]) -> list[Tensor]:
    """Views of the last dimension as tensors of these shapes."""
    parts = flat.split([shape.numel() for shape in shapes], dim=-1)
    return [part.unflatten(-1, shape) for part, shape in zip(parts, shapes, strict=True)]


def average(exchange: Exchange, tensors: list[Tensor], samples: int) -> list[Tensor]:
    """One all-reduce of several tensors, whose first dimension is the contributor."""
    mean = exchange.mean(torch.cat([tensor.flatten(1) for tensor in tensors], dim=1), samples)
    return split(mean, [tensor.shape[1:] for tensor in tensors])


def wide(matrix: Tensor) -> Tensor:
    return matrix if matrix.size(-2) <= matrix.size(-1) else matrix.mT


class Subspace:
    """Projects each matrix's shorter side onto directions that every replica can work out for itself.

    Half are the first moment's strongest and half are random. If `unbiased`, the random ones are scaled up to stand for
    all that were left out. Nobody carries anything from one epoch to the next but the shared state.
    """

    def __init__(self, exchange: Exchange, shapes: list[torch.Size], kept: float, unbiased: bool) -> None:
        self.exchange, self.shapes, self.kept, self.unbiased = exchange, shapes, kept, unbiased
        self.moment = torch.zeros(sum(shape.numel() for shape in shapes))
        self.random = torch.Generator().manual_seed(0)

    def directions(self, moment: Tensor) -> tuple[Tensor, Tensor]:
        """Orthonormal columns, and the weight of each."""
        side = len(moment)
        rank = max(2, round(self.kept * side))
        strong = rank // 2
        noise = torch.randn(side, rank - strong, generator=self.random)
        basis = torch.linalg.qr(torch.cat([torch.linalg.svd(moment, full_matrices=False).U[:, :strong], noise], 1)).Q
        weights = torch.ones(rank)
        weights[strong:] = (side - strong) / (rank - strong) if self.unbiased else 1
        return basis, weights

    def mean(self, contributions: Tensor, samples: int) -> Tensor:
        moments, sent = split(self.moment, self.shapes), split(contributions, self.shapes)
        bases = {at: self.directions(wide(moment)) for at, moment in enumerate(moments) if moment.dim() == 2}
        for at, (basis, _) in bases.items():
            sent[at] = basis.T @ wide(sent[at])
        update = torch.empty_like(self.moment)
        for at, (into, mean) in enumerate(
            zip(split(update, self.shapes), average(self.exchange, sent, samples), strict=True)
        ):
            if at in bases:
                basis, weights = bases[at]
                into, mean = wide(into), basis * weights @ mean
            into.copy_(mean)
        self.moment.lerp_(update, 1 - MOMENT_BETA)
        return update


class PowerSgd:
    """Vogels et al. (2019), with its warm start and its two all-reduces, of which the second needs the first's result.

    Each contributor keeps what the projection left out of its own matrices, and adds that to its next contribution. In
    each epoch a share `lost` of them is replaced by newcomers, whose errors are zero: at 1 there is no error feedback.
    """

    def __init__(self, exchange: Exchange, shapes: list[torch.Size], kept: float, lost: float) -> None:
        self.exchange, self.shapes, self.lost = exchange, shapes, lost
        self.random = torch.Generator().manual_seed(0)
        self.errors = torch.zeros(())
        self.right = {
            at: torch.randn(shape[1], max(1, round(kept * shape.numel() / sum(shape))), generator=self.random)
            for at, shape in enumerate(shapes)
            if len(shape) == 2
        }

    def mean(self, contributions: Tensor, samples: int) -> Tensor:
        self.errors = contributions + self.errors
        owed = split(self.errors, self.shapes)
        first = [it @ torch.linalg.qr(self.right[at]).Q if at in self.right else it for at, it in enumerate(owed)]
        update = average(self.exchange, first, samples)
        left = {at: torch.linalg.qr(update[at]).Q for at in self.right}
        second = {at: owed[at].mT @ left[at] for at in self.right}
        self.right = dict(zip(second, average(self.exchange, list(second.values()), samples), strict=True))
        for at, error in enumerate(owed):
            if at in self.right:
                update[at] = left[at] @ self.right[at].T
                error -= left[at] @ second[at].mT
            else:
                error.zero_()
        self.errors[torch.rand(len(self.errors), generator=self.random) < self.lost] = 0
        return torch.cat([tensor.flatten() for tensor in update])
