"""Sums up what a loss's values were multiplied by, since a count may hide there, as in `errors * mask / mask.sum()`.

`Products.of` does not wait for the device, and a compiler can trace it.
"""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

import torch
from torch import Tensor


class Factor(NamedTuple):
    values: Tensor
    divides: bool


class Products(NamedTuple):
    scale: Tensor | float = 1.0
    """The product of the single numbers."""
    kept_scale: Tensor | float = 1.0
    """That of the single numbers that have dimensions. In a batch of one row they may be the row's own."""
    top: Tensor | float = 0.0
    """The largest of many weights, if their sum or their mean over the batch is 1, and otherwise NaN. It is 0 if they
    may have been normalised row by row, which suits a mean over rows."""
    total: Tensor | float = 0.0
    """Their sum. It is 0 if they are all alike, or if their rows' sums are."""
    mean: Tensor | float = 0.0
    most: Tensor | float = 0.0
    rows: Tensor | float = 0.0
    """Their sum can be believed only in a batch of so many rows. 0 if they are a mask times a number, for any."""
    sums: Sequence[Tensor] = ()
    """The weights' sums at each place of their first dimension, and of their second."""

    @classmethod
    def of(cls, factors: Sequence[Factor], may_be_soft_labels: bool) -> "Products":
        scales: list[Tensor | float] = [1.0, 1.0]
        weights, sums = [], []
        for values, divides in factors:
            if values.is_nested or values.layout != torch.strided or values.is_complex():
                continue
            if (values := values.detach()).numel() == 1:
                scales[values.ndim > 0] = scales[values.ndim > 0] * values.float().sum() ** (-1 if divides else 1)
            elif values.numel() > 1 and values.is_floating_point() and not divides:
                weights.append(_of_weights(values, may_be_soft_labels))
                sums += _sums(values)
        if not weights:
            return cls(scales[0], scales[1])
        # A plain mask has no count in it.
        plain = functools.reduce(lambda one, other: other.where(one[3] == 1, one), weights)
        top = functools.reduce(torch.fmin, [it[0] for it in weights])
        return cls(scales[0], scales[1], top, plain[1], plain[2], plain[3], plain[4], sums)

    def are_normalised_by_row(self, rows: int) -> bool:
        """Whether the weights fall into so many parts of one sum, be they flattened, packed or transposed."""
        if rows < 2 or not float(self.total):
            return False
        for sums in (it.cpu().double().numpy() for it in self.sums):
            reached = sums.cumsum() * rows / (sums.sum() or math.nan)
            # A mask falls into such parts whenever its count can be divided, so they must be equally long too.
            if not float(self.rows):
                reached = reached.reshape(rows, -1)[:, -1] if len(sums) % rows == 0 else reached[:0]
            if set(reached.round()[abs(reached - reached.round()) < 1e-4].tolist()) >= set(range(1, rows + 1)):
                return True
        return False


def _sums(weights: Tensor) -> list[Tensor]:
    """Those of a plain mask are zeros. A mask that is widened has the same sum in each column, whatever its rows."""
    is_masked = ((weights == 0) | (weights == weights.amax())).all()
    first = weights.reshape(weights.shape[0], -1).sum(1, dtype=torch.float32) * ~(is_masked & (weights.amax() == 1))
    if weights.ndim == 1:
        return [first]
    second = weights.sum([0, *range(2, weights.ndim)], dtype=torch.float32)
    return [first, second * (first[0] != 0 if weights.shape[0] == 1 else ~is_masked)]


def _of_weights(weights: Tensor, may_be_soft_labels: bool) -> Tensor:
    """The fields of `Products` from `top` on."""
    tolerance = max(1e-4, 2 * torch.finfo(weights.dtype).eps)
    total, least, most = weights.sum(dtype=torch.float32), weights.amin(), weights.amax()
    top, mean, are_unlike = most.float(), total / weights.numel(), least != most
    if weights.ndim > 1 and (weights.shape[0] > 1 or may_be_soft_labels):
        rows = weights.flatten(1).sum(1, dtype=torch.float32)
        are_unlike = ((rows / rows[0] - 1).abs() > tolerance).any()
        top = top * ((least == most) | are_unlike)
    top = top.where(((total - 1).abs() < tolerance) | ((mean - 1).abs() < tolerance), math.nan)
    # The sums of many rough weights are all much alike, and a square may have been normalised by columns.
    is_square = weights.ndim > 1 and weights.shape[0] == weights.shape[1]
    is_masked = ((weights == 0) | (weights == most)).all()
    needed_rows = (~is_masked).float() * (-1 if weights.dtype.itemsize < 4 or is_square else weights.shape[0])
    return torch.stack([top, total * are_unlike, mean, most.float(), needed_rows])
