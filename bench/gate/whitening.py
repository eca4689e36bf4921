"""Shrinks a gradient's strongest directions before it is coded, so that less noise falls on the weak ones."""

import torch
from torch import Tensor

RENEW_EVERY = 16
ALL = slice(None)


class Directions:
    """The strongest directions of the rows of a stack of matrices, by one subspace iteration for each renewal."""

    def __init__(self, matrices: Tensor, count: int) -> None:
        layers, _, width = matrices.shape
        first = torch.randn(layers, width, count, generator=torch.Generator().manual_seed(0))
        self.basis: Tensor = torch.linalg.qr(first).Q.contiguous().to(matrices.device)
        self.seen = torch.zeros_like(self.basis)
        self.strengths = matrices.new_ones(layers, 1, count)
        """Each direction's variance, over the mean of those outside the basis."""

    def see(self, rows: Tensor) -> None:
        self.seen += rows.mT @ (rows @ self.basis) / (rows.square().sum((1, 2), keepdim=True) + 1e-30)

    def renew(self) -> None:
        _, width, count = self.basis.shape
        basis, triangle = torch.linalg.qr(self.seen / RENEW_EVERY + 1e-6 * self.basis)
        shares = triangle.diagonal(dim1=1, dim2=2).abs()[:, None]
        others = (1 - shares.sum(2, keepdim=True)).clamp(min=1e-3) / (width - count)
        self.strengths.copy_((shares / others).clamp(min=1))
        self.basis.copy_(basis)
        self.seen.zero_()

    def scaled(self, rows: Tensor, power: float, layers: slice) -> Tensor:
        """With each direction multiplied by this power of its strength."""
        basis = self.basis[layers].squeeze(0)
        change = basis * (self.strengths[layers].squeeze(0).pow(power) - 1)
        return rows + rows @ basis.to(rows.dtype) @ change.to(rows.dtype).mT


class Whitening:
    """Both sides of a stack of matrices. A table's rows have scales of their own, so they are not mixed."""

    def __init__(self, matrices: Tensor, count: int, is_table: bool) -> None:
        self.right = Directions(matrices, count)
        self.left = None if is_table else Directions(matrices.mT, count)

    def scaled(self, matrices: Tensor, power: float, layers: slice = ALL) -> Tensor:
        matrices = self.right.scaled(matrices, power, layers)
        return self.left.scaled(matrices.mT, power, layers).mT.contiguous() if self.left else matrices

    def see(self, noise: Tensor, power: float) -> None:
        self.right.see(noise)
        if self.left:
            self.left.see(self.right.scaled(noise, -power, ALL).mT)

    def renew(self) -> None:
        self.right.renew()
        if self.left:
            self.left.renew()
