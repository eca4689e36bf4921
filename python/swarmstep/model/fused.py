"""Finds where a published file's tensors lie in parameters that transformers has fused, such as Mixtral's experts."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import torch

from ..peer.records import Tensor


class Piece(NamedTuple):
    """One of the run's tensors, as a part of a parameter's values in row-major order."""

    tensor: Tensor
    start: int
    strides: list[int]

    def of(self, whole: torch.Tensor) -> torch.Tensor:
        """A view. `whole` must be contiguous."""
        return whole.view(-1)[self.start :].as_strided(self.tensor.shape, self.strides)


def pieces(
    shape: torch.Size, take_apart: Callable[[torch.Tensor], Mapping[str, torch.Tensor]], listed: Mapping[str, Tensor]
) -> list[Piece]:
    """Takes apart a tensor whose values are their own places. Empty unless the run has all parts, and trains all or
    none of them."""
    places, found = torch.arange(shape.numel(), device="cpu").view(shape), []
    for name, part in take_apart(places).items():
        if name not in listed or listed[name].shape != tuple(part.shape) or not part.numel():
            return []
        start = _first(part)
        strides = [_first(part.select(at, 1)) - start if size > 1 else 1 for at, size in enumerate(part.shape)]
        last = start + sum((size - 1) * stride for size, stride in zip(part.shape, strides, strict=True))
        found.append(Piece(listed[name], start, strides))
        if min(strides, default=1) < 1 or last >= places.numel() or not found[-1].of(places).equal(part):
            return []
    is_whole = sum(it.tensor.size for it in found) == places.numel()
    return found if is_whole and len({it.tensor.group is None for it in found}) == 1 else []


def _first(tensor: torch.Tensor) -> int:
    return int(tensor[(0,) * tensor.ndim])
