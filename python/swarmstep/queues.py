"""Recognises a queue of samples among a module's buffers, by what one batch has done to them. Its mean is useless."""

import re
from collections.abc import Mapping
from typing import NamedTuple

import torch

_POINTER_NAMES = re.compile("ptr|pointer|cursor|index|idx|head|tail|pos")


class Change(NamedTuple):
    before: torch.Tensor
    after: torch.Tensor


def find(buffers: Mapping[str, Change]) -> list[str]:
    """The names of one module's queue, its pointer, and the buffers that it fills alongside. Empty if it has none.

    A queue has changed exactly in the places that an integer has moved over.
    """
    tables = {name: it for name, it in buffers.items() if it.after.numel() > 1}
    for pointer, (before, after) in buffers.items():
        if after.numel() != 1 or after.is_floating_point():
            continue
        start, stop = int(before.item()), int(after.item())
        for length in sorted({size for it in tables.values() for size in it.after.shape}):
            moved = (stop - start) % length
            # A count of steps moves by one too, and a codebook's row may change there by chance.
            if moved == 0 or (moved == 1 and not _POINTER_NAMES.search(pointer)):
                continue
            window = (torch.arange(length, device="cpu") - start) % length < moved
            places = {name: _changed_places(it, length) for name, it in tables.items()}
            if any(torch.equal(it, window) for axes in places.values() for it in axes):
                filled = [name for name, axes in places.items() if any(not (it & ~window).any() for it in axes)]
                return [*filled, pointer]
    return []


def _changed_places(change: Change, length: int) -> list[torch.Tensor]:
    """For each axis of this length, which places along it have changed."""
    axes = [axis for axis, size in enumerate(change.after.shape) if size == length]
    return [(change.before != change.after).movedim(axis, 0).reshape(length, -1).any(1).cpu() for axis in axes]
