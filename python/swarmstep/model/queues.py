"""Recognises a queue of samples by what one batch has done to it. Its mean is useless.

Only runs that began before version 3003 need this. In later ones the organiser lists every buffer that changes.
"""

import re
from collections.abc import Mapping
from itertools import permutations
from typing import NamedTuple

import torch

_POINTER_NAMES = re.compile("ptr|pointer|cursor|index|idx|head|tail|pos")
_FEWEST_MOVED = 8
"""Fewer values, such as counts, may take their neighbours' values by chance."""


class Change(NamedTuple):
    before: torch.Tensor
    after: torch.Tensor


def find(buffers: Mapping[str, Change], numbers: Mapping[str, tuple[int, int]], samples: int) -> list[str]:
    """The names of one module's queue, its pointer, and the buffers that it fills alongside. Empty if it has none.

    A queue has changed exactly in the places that an integer has moved over: a buffer, or one of the module's plain
    `numbers`, each from before and after the batch. Or its contents have moved along by the batch's `samples`.
    """
    tables = {name: it for name, it in buffers.items() if it.after.numel() > 1}
    pointers = {
        name: (int(before.item()), int(after.item()))
        for name, (before, after) in buffers.items()
        if after.numel() == 1 and not after.is_floating_point()
    }
    for pointer, (start, stop) in {**pointers, **numbers}.items():
        for length in sorted({size for it in tables.values() for size in it.after.shape}):
            moved = (stop - start) % length
            # A count of steps moves by one too, and a codebook's row may change there by chance.
            if moved == 0 or (moved == 1 and not _POINTER_NAMES.search(pointer)):
                continue
            window = (torch.arange(length, device="cpu") - start) % length < moved
            places = {name: _changed_places(it, length) for name, it in tables.items()}
            if any(torch.equal(it, window) for axes in places.values() for it in axes):
                filled = [name for name, axes in places.items() if any(not (it & ~window).any() for it in axes)]
                return [*filled, pointer] if pointer in buffers else filled
    return [name for name, it in tables.items() if _has_moved_along(it, samples)]


def _has_moved_along(change: Change, places: int) -> bool:
    for axis in (axis for axis, size in enumerate(change.after.shape) if size > places):
        before, after = change.before.movedim(axis, 0), change.after.movedim(axis, 0)
        for source, target in permutations([slice(places, None), slice(-places)]):
            if torch.equal(after[target], before[source]) and (after[target] != before[target]).sum() >= _FEWEST_MOVED:
                return True
    return False


def _changed_places(change: Change, length: int) -> list[torch.Tensor]:
    """For each axis of this length, which places along it have changed."""
    axes = [axis for axis, size in enumerate(change.after.shape) if size == length]
    return [(change.before != change.after).movedim(axis, 0).reshape(length, -1).any(1).cpu() for axis in axes]
