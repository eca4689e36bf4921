"""The buffers that a run averages, such as BatchNorm's statistics. crates/tensor/src/buffers.rs has the run's side."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.modules.batchnorm import _BatchNorm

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
        self._norms: dict[_BatchNorm, dict[str, _Buffer]] = {}
        for buffer in self._buffers:
            if isinstance(buffer.slot.owner, _BatchNorm):
                self._norms.setdefault(buffer.slot.owner, {})[buffer.slot.key] = buffer

    def load(self, plane: _core.Plane) -> None:
        for buffer in self._buffers:
            buffer.load(plane)

    def restore(self) -> None:
        for buffer in self._buffers:
            buffer.restore()

    def check(self) -> None:
        for buffer in self._buffers:
            ours = getattr(buffer.slot.owner, buffer.slot.key, None)
            if ours is None or tuple(real_view(ours).shape) != buffer.place.shape:
                raise ModelMismatchError(
                    f"the buffer {buffer.place.name} has been removed or resized, so it cannot be averaged: register "
                    "it with persistent=False, or have the organiser list it under `unshared_buffers`"
                )

    def changes(self, scale: float, repeats: float) -> list[tuple[int, Values]]:
        """The parts of a gradient that stand for the changed buffers, times `scale`. Each begins with its flag.

        One process would see `repeats` such batches on its way from this state to the one that they count toward.
        """
        changed = self._read_changed()
        for norm, buffers in self._norms.items():
            _repeat_batchnorm(norm, buffers, changed, max(repeats, 1.0))
        factor = FACTOR * scale
        return [(offset - 1, (np.append(1.0, it) * factor).astype(np.float32)) for offset, it in changed.items()]

    def _read_changed(self) -> dict[int, NDArray[np.float64]]:
        """The changed buffers' values, by their offsets. Only those leave a graphics card, and all in one copy."""
        if not self._buffers:
            return {}
        device = self._buffers[0].slot.tensor.device
        flags = torch.stack([buffer.has_changed().to(device) for buffer in self._buffers]).tolist()
        changed = list({it.place.offset: it for it, flag in zip(self._buffers, flags, strict=True) if flag}.values())
        if not changed:
            return {}
        flat = torch.cat([it.encode().to(device, torch.float32).reshape(-1) for it in changed]).cpu().numpy()
        pieces = np.split(flat, np.cumsum([it.place.size for it in changed[:-1]], dtype=np.int64))
        return {it.place.offset: it.decode(piece) for it, piece in zip(changed, pieces, strict=True)}


class UnsharedBuffers:
    """Notices if a saved buffer that the run takes for a constant changes after all."""

    def __init__(self, pairs: list[tuple[Tensor, Slot]]) -> None:
        self._first = {tensor.name: (slot, _summary(slot)) for tensor, slot in pairs if slot.kind == "buffer"}
        self._calls = 0

    def newly_changed(self) -> list[str]:
        """Looks at the 1st, 2nd, 4th call and so on, since masks can be large. It names each buffer once."""
        self._calls += 1
        if self._calls & (self._calls - 1):
            return []
        now = {name: (first, _summary(slot)) for name, (slot, first) in self._first.items()}
        # A cast is no change of the module's.
        changed = [name for name, (first, it) in now.items() if first[0] == it[0] and first[1] != it[1]]
        self._first = {name: it for name, it in self._first.items() if name not in changed}
        return changed


def _summary(slot: Slot) -> tuple[torch.dtype | None, int]:
    if (tensor := getattr(slot.owner, slot.key, None)) is None:
        return None, 0
    values = tensor.detach().to("cpu", torch.float32, copy=True).reshape(-1)
    return tensor.dtype, _core.fingerprint(values.numpy())


def _repeat_batchnorm(
    norm: _BatchNorm, buffers: dict[str, "_Buffer"], changed: dict[int, NDArray[np.float64]], repeats: float
) -> None:
    """Moves a BatchNorm's statistics as far as `repeats` such batches would.

    One process updates them with each batch. With one update for a whole epoch they would lag far behind the weights.
    """
    counter = buffers.get("num_batches_tracked")
    if counter is None or counter.place.offset not in changed:
        return
    before = counter.state().item()
    calls = changed[counter.place.offset].item() - before
    if calls <= 0 or before < 0 or not 0 < (1.0 if norm.momentum is None else norm.momentum) <= 1:
        return

    def kept(updates: float) -> float:
        """The share of the old statistics that is left after so many."""
        return float(before / (before + updates) if norm.momentum is None else (1 - norm.momentum) ** updates)

    changed[counter.place.offset][:] = before + calls * repeats
    for key in ("running_mean", "running_var"):
        if key in buffers and (values := changed.get(buffers[key].place.offset)) is not None:
            old = buffers[key].state()
            of_batch = (values - kept(calls) * old) / (1 - kept(calls))
            # Rounding can take a variance that is far below the old one under zero.
            of_batch = np.maximum(of_batch, 0) if key == "running_var" else of_batch
            values[:] = kept(calls * repeats) * old + (1 - kept(calls * repeats)) * of_batch


class _Buffer:
    def __init__(self, place: Tensor, slot: Slot) -> None:
        self.place, self.slot = place, slot
        self._state = self._cast = torch.zeros(place.shape, dtype=torch.float32, device="cpu")
        # The tensor that is known to share its memory with nothing of the loop's, and that memory's address.
        self._own, self._address = slot.tensor, slot.tensor.data_ptr()

    def values(self) -> torch.Tensor:
        return real_view(self.slot.tensor.data)

    def state(self) -> NDArray[np.float64]:
        return self._state.view(-1).numpy().astype(np.float64)

    def encode(self) -> torch.Tensor:
        """Its values, but for a counter its change, which `float32` holds exactly however far it has counted."""
        return self.values() - self._expected() if self._is_counter() else self.values()

    def decode(self, encoded: Values) -> NDArray[np.float64]:
        return self.state() + encoded if self._is_counter() else encoded.astype(np.float64)

    def _is_counter(self) -> bool:
        return self.slot.tensor.dtype in (torch.int32, torch.int64)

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
