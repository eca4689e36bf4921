"""The buffers that a run averages, such as BatchNorm's statistics. crates/tensor/src/buffers.rs has the run's side."""

from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.modules.batchnorm import _NormBase

from . import _core, queues
from .errors import ModelMismatchError
from .inventory import Slot, real_view
from .records import Tensor, Values

FACTOR = 2.0**-40
"""Multiplies what is handed in, and cancels in the step. So a variance of 1e15 is still within `gradient_limit`."""


class Changes(NamedTuple):
    """What a batch has made of the averaged buffers."""

    parts: list[tuple[int, Values]]
    """Parts of a gradient, by their offsets. Each begins with its buffer's flag."""
    growth: float
    """How many times larger than the state's they are. Garbage here need not show in the gradient's norm."""


class AveragedBuffers:
    """Every batch begins from the state's values, and hands in those that it has changed."""

    def __init__(self, pairs: list[tuple[Tensor, list[Slot]]]) -> None:
        self._buffers = [_Buffer(tensor, slot) for tensor, slots in pairs for slot in slots]
        self._norms: dict[_NormBase, dict[str, _Buffer]] = {}
        for buffer in self._buffers:
            if isinstance(buffer.slot.owner, _NormBase):
                self._norms.setdefault(buffer.slot.owner, {})[buffer.slot.key] = buffer
        self._numbers: dict[int, dict[str, int]] = {}
        """By their module's id, the plain integers as they were before the batch. One may point into a queue."""

    def load(self, plane: _core.Plane) -> None:
        for buffer in self._buffers:
            buffer.load(plane)

    def restore(self) -> None:
        for buffer in self._buffers:
            buffer.restore()
        self._numbers = {id(it.slot.owner): _numbers_of(it.slot.owner) for it in self._possible_queues()}

    def check(self) -> None:
        for buffer in self._buffers:
            ours = getattr(buffer.slot.owner, buffer.slot.key, None)
            if ours is None or tuple(real_view(ours).shape) != buffer.place.shape:
                raise ModelMismatchError(
                    f"the buffer {buffer.place.name} has been removed or resized, so it cannot be averaged: register "
                    "it with persistent=False, or have the organiser list it under `unshared_buffers`"
                )

    def refuse_memory_banks(self, rows: int, samples: int) -> None:
        for it in self._possible_queues():
            if queues.is_memory_bank(it.change(), rows, samples):
                raise ModelMismatchError(
                    f"the buffer {it.place.name} has a place for each row, and averaging would dilute what a batch "
                    "writes there: have the organiser list it under `unshared_buffers`, so that each peer keeps its own"
                )

    def _possible_queues(self) -> list["_Buffer"]:
        return [it for it in self._buffers if it.slot.kind != "parameter" and not isinstance(it.slot.owner, _NormBase)]

    def release_queues(self, samples: int) -> list[str]:
        """Leaves each queue of samples that this batch has written to as it is, from now on. Gives their names."""
        modules: dict[int, dict[str, _Buffer]] = {}
        for it in self._possible_queues():
            modules.setdefault(id(it.slot.owner), {})[it.slot.key] = it
        names = []
        for module, buffers in modules.items():
            before, after = self._numbers.get(module, {}), _numbers_of(next(iter(buffers.values())).slot.owner)
            numbers = {key: (before[key], it) for key, it in after.items() if key in before}
            found = queues.find({key: it.change() for key, it in buffers.items()}, numbers, samples)
            names += [buffers[key].place.name for key in found]
        self._buffers = [it for it in self._buffers if it.place.name not in names]
        return names

    def changes(self, scale: float, repeats: float) -> Changes:
        """The changed buffers, times `scale`.

        One process would see `repeats` such batches on its way from this state to the one that they count toward.
        """
        changed = self._read_changed()
        # These do not depend on the batch's size, nor on the state, and so are alike on all sound peers.
        measured = dict(changed)
        for norm, buffers in self._norms.items():
            measured |= _repeat_statistics(norm, buffers, changed, max(repeats, 1.0))
        floats = [it for it in self._buffers if it.place.offset in changed and it.values().is_floating_point()]
        factor = FACTOR * scale
        parts = [(offset - 1, (np.append(1.0, it) * factor).astype(np.float32)) for offset, it in changed.items()]
        return Changes(parts, _growth([(it.state(), measured[it.place.offset]) for it in floats]))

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


def _numbers_of(module: object) -> dict[str, int]:
    return {key: it for key, it in vars(module).items() if type(it) is int}


def _growth(pairs: list[tuple[NDArray[np.float64], NDArray[np.float64]]]) -> float:
    """How much larger the second of each pair of buffers are than the first. Values below 1 count for little.

    The largest ratio shows garbage in any one buffer. The smallest is a factor too: if the state has some of that
    garbage already, a faulty peer's values hardly grow, but the sound peers' shrink.
    """
    ratios = [float((1 + np.abs(new).mean()) / (1 + np.abs(old).mean())) for old, new in pairs]
    return max([1.0, *ratios]) * min([1.0, *ratios])


def _repeat_statistics(
    norm: _NormBase, buffers: dict[str, "_Buffer"], changed: dict[int, NDArray[np.float64]], repeats: float
) -> dict[int, NDArray[np.float64]]:
    """Moves a layer's running statistics as far as `repeats` such batches would, and gives the batch's own.

    One process updates them with each batch. With one update for a whole epoch they would lag far behind the weights.
    """
    counter, before, calls = buffers.get("num_batches_tracked"), 0.0, 1.0
    # InstanceNorm does not count its calls.
    if counter is not None and counter.place.offset in changed:
        before = counter.state().item()
        calls = changed[counter.place.offset].item() - before
    elif norm.momentum is None:
        return {}
    if calls <= 0 or before < 0 or not 0 < (1.0 if norm.momentum is None else norm.momentum) <= 1:
        return {}

    def kept(updates: float) -> float:
        """The share of the old statistics that is left after so many."""
        return float(before / (before + updates) if norm.momentum is None else (1 - norm.momentum) ** updates)

    if counter is not None and counter.place.offset in changed:
        changed[counter.place.offset][:] = before + calls * repeats
    own = {}
    for key in ("running_mean", "running_var"):
        if key in buffers and (values := changed.get(buffers[key].place.offset)) is not None:
            old = buffers[key].state()
            own[buffers[key].place.offset] = of_batch = (values - kept(calls) * old) / (1 - kept(calls))
            # Rounding can take a variance that is far below the old one under zero.
            of_batch = np.maximum(of_batch, 0) if key == "running_var" else of_batch
            values[:] = kept(calls * repeats) * old + (1 - kept(calls * repeats)) * of_batch
    return own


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

    def change(self) -> queues.Change:
        return queues.Change(self._expected(), self.values())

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
