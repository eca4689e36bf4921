"""The buffers that a run averages, such as BatchNorm's statistics. crates/tensor/src/buffers.rs has the run's side."""

import numpy as np
import torch

from . import _core
from .errors import ModelMismatchError
from .inventory import Slot, real_view
from .records import Tensor, Values

FACTOR = 2.0**-40
"""Multiplies what is handed in, and cancels in the step. So a variance of 1e15 is still within `gradient_limit`."""


class AveragedBuffers:
    """Every batch begins from the state's values, and hands in those that it has changed."""

    def __init__(self, pairs: list[tuple[Tensor, list[Slot]]]) -> None:
        self._buffers = [_Buffer(tensor, slot) for tensor, slots in pairs for slot in slots]

    def load(self, plane: _core.Plane) -> None:
        for buffer in self._buffers:
            buffer.load(plane)

    def restore(self) -> None:
        for buffer in self._buffers:
            buffer.restore()

    def check(self) -> None:
        for buffer in self._buffers:
            ours = buffer.slot.table.get(buffer.slot.key) if isinstance(buffer.slot.table, dict) else buffer.slot.tensor
            if ours is None or tuple(real_view(ours).shape) != buffer.place.shape:
                raise ModelMismatchError(
                    f"the buffer {buffer.place.name} has been removed or resized, so it cannot be averaged: register "
                    "it with persistent=False, or have the organiser list it under `unshared_buffers`"
                )

    def changes(self, scale: float) -> list[tuple[int, Values]]:
        """The parts of a gradient that stand for the changed buffers, times `scale`. Each begins with its flag."""
        if not self._buffers:
            return []
        # A graphics card is waited for twice, however many buffers there are, and only the changed ones leave it.
        device = self._buffers[0].slot.tensor.device
        flags = torch.stack([buffer.has_changed().to(device) for buffer in self._buffers]).tolist()
        changed = {it.place.offset: it for it, flag in zip(self._buffers, flags, strict=True) if flag}
        if not changed:
            return []
        one = torch.ones(1, dtype=torch.float32, device=device)
        pieces = [piece for it in changed.values() for piece in (one, it.values().to(one).reshape(-1))]
        flat = (torch.cat(pieces) * (FACTOR * scale)).cpu().numpy()
        ends = np.cumsum([1 + it.place.size for it in changed.values()])
        return [(offset - 1, part) for offset, part in zip(changed, np.split(flat, ends[:-1]), strict=True)]


class _Buffer:
    def __init__(self, place: Tensor, slot: Slot) -> None:
        self.place, self.slot = place, slot
        self._state = self._cast = torch.zeros(place.shape, dtype=torch.float32, device="cpu")
        # The tensor that is known to share its memory with nothing of the loop's, and that memory's address.
        self._own, self._address = slot.tensor, slot.tensor.data_ptr()

    def values(self) -> torch.Tensor:
        return real_view(self.slot.tensor.data)

    def load(self, plane: _core.Plane) -> None:
        plane.read(self.place.offset, self._state.view(-1).numpy())
        self._cast = self._state
        self.restore()

    def has_changed(self) -> torch.Tensor:
        return (self.values() != self._expected()).any()

    def restore(self) -> None:
        ours = self.slot.tensor
        # A forward pass may have assigned another tensor, which can be a view of a batch or part of a graph.
        if ours is not self._own or ours.data_ptr() != self._address or 0 in ours.stride() or ours.is_inference():
            with torch.inference_mode(False):
                fresh = torch.empty(ours.shape, dtype=ours.dtype, device=ours.device)
            if self.slot.kind == "parameter":
                ours.data = fresh
            else:
                self.slot.table[self.slot.key] = fresh
            self._own, self._address = self.slot.tensor, fresh.data_ptr()
        self.values().copy_(self._expected())

    def _expected(self) -> torch.Tensor:
        """The state's values, in the buffer's present type and on its device."""
        ours = self.values()
        if (self._cast.dtype, self._cast.device) != (ours.dtype, ours.device):
            self._cast = self._state.to(ours)
        return self._cast
