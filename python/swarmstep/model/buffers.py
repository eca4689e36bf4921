"""The buffers that a run averages, such as BatchNorm's statistics. crates/tensor/src/buffers.rs has the run's side."""

from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

from .. import _core
from ..errors import ModelMismatchError
from ..peer.records import Run, Tensor, Values
from . import norms, queues
from .inventory import Slot, real_view

FACTOR = 2.0**-40
"""Multiplies what is handed in, and cancels in the step. So a variance of 1e15 is still within `gradient_limit`."""
MOST_STATES_WAITED = 20
"""A change that so many new states have not taken up is given up."""
MOST_REPEATED_GROWTH = 100
"""A larger change may be one batch's garbage, for which every batch that handed it in again would be left out."""


class Changes(NamedTuple):
    """What a batch has made of the averaged buffers."""

    parts: list[tuple[int, Values]]
    """Parts of a gradient, by their offsets. Each begins with its buffer's flag."""
    growth: float
    """How many times larger than the state's they are. Garbage here need not show in the gradient's norm."""


class AveragedBuffers:
    """Every batch begins from the state's values, and hands in those that it has changed.

    A loop may set a buffer only once, beside a batch that is late or dropped. So the batches that leave a buffer alone
    hand in its last change again, until the state's value moves.
    """

    def __init__(self, pairs: list[tuple[Tensor, list[Slot]]], run: Run) -> None:
        ends = [run.size, *(it.offset + it.size for it in run.averaged)]
        flags = {it.name: end for it, end in zip(run.averaged, ends, strict=False)}
        self._buffers = [_Buffer(tensor, slot, flags[tensor.name]) for tensor, slots in pairs for slot in slots]
        self._listed = set(run.listed_buffers)
        self._largest = run.gradient_limit / FACTOR
        self._changed: dict[int, NDArray[np.float64]] = {}
        """What the batch has made of the buffers that it changed, by their offsets."""
        self._norms: dict[_NormBase, dict[str, _Buffer]] = {}
        for buffer in self._buffers:
            if isinstance(buffer.slot.owner, _NormBase):
                self._norms.setdefault(buffer.slot.owner, {})[buffer.slot.key] = buffer
        self._calls: dict[_NormBase, norms.Calls] = {}
        self._numbers: dict[int, dict[str, int]] = {}
        """By their module's id, the plain integers as they were before the batch. One may point into a queue."""

    def close(self) -> None:
        for calls in self._calls.values():
            calls.hook.remove()

    def load(self, plane: _core.Plane) -> None:
        for buffer in self._buffers:
            buffer.load(plane)

    def restore(self) -> None:
        for buffer in self._buffers:
            buffer.restore()
        for norm, buffers in self._norms.items():
            tensors = [it.slot.tensor for it in buffers.values()]
            is_counted = isinstance(norm, _BatchNorm) and norms.COUNTER in buffers
            if norm in self._calls:
                self._calls[norm].reset()
            # The loop may cast the model at any time.
            elif not is_counted or any(map(norms.is_narrow, tensors)):
                self._calls[norm] = norms.Calls(norm, tensors[0].device)
        self._numbers = {id(it.slot.owner): _numbers_of(it.slot.owner) for it in self._possible_queues()}

    def read_batch(self) -> None:
        """Notes what the batch has changed, whether or not it will count. Raises if that cannot be averaged."""
        self._refuse_resized()
        self._changed = self._read_changed()
        for buffer in self._buffers:
            if buffer.place.offset in self._changed and np.abs(buffer.state()).max() > self._largest:
                raise ModelMismatchError(
                    f"the buffer {buffer.place.name} has a value beyond {self._largest:.2g}, which cannot be averaged: "
                    "have the organiser begin it with smaller ones, or list it under `unshared_buffers`"
                )
        for buffer in self._outside_norms():
            if (values := self._changed.get(buffer.place.offset)) is not None:
                is_sound = np.abs(values).max() <= self._largest
                buffer.pending, buffer.states_waited = values if is_sound else None, 0

    @property
    def are_constant(self) -> bool:
        """Whether none may change, in a run whose organiser lists those that do."""
        return len(self._unlisted()) == len(self._buffers)

    def any_changed(self, card: torch.device) -> torch.Tensor:
        """In place of `read_batch`, with no wait for the `card`."""
        self._refuse_resized()
        self._changed = {}
        return torch.stack([it.has_changed().to(card) for it in self._buffers]).any()

    def forget_batch(self) -> None:
        """The batch was unsound, so no later one hands in what it has changed."""
        for buffer in self._buffers:
            if buffer.place.offset in self._changed:
                buffer.pending = None

    def give_up_changes(self) -> list[str]:
        """Stops handing in the changes that have waited too long. Gives their buffers' names."""
        lost = [it for it in self._buffers if it.pending is not None and it.states_waited >= MOST_STATES_WAITED]
        for buffer in lost:
            buffer.pending = None
        return [it.place.name for it in lost]

    def refuse_unlisted(self) -> None:
        """Whether a buffer's mean is of use cannot be told from its values, so the organiser must say."""
        changed = [it for it in self._unlisted() if it.place.offset in self._changed or it.pending is not None]
        for it in changed:
            it.pending = None
        if changed:
            raise ModelMismatchError(
                f"the buffer {changed[0].place.name} has changed here, and the run does not say what to make of that: "
                "have the organiser list it under `averaged` if the mean over an epoch's batches is wanted, as of a "
                "moving average, or under `unshared_buffers` if each peer keeps its own, as of a queue of samples"
            )

    def _refuse_resized(self) -> None:
        for buffer in self._buffers:
            ours = getattr(buffer.slot.owner, buffer.slot.key, None)
            if ours is None or tuple(real_view(ours).shape) != buffer.place.shape:
                raise ModelMismatchError(
                    f"the buffer {buffer.place.name} has been removed or resized, so it cannot be averaged: register "
                    "it with persistent=False, or have the organiser list it under `unshared_buffers`"
                )

    def _possible_queues(self) -> list["_Buffer"]:
        return [it for it in self._outside_norms() if it.slot.kind != "parameter"]

    def _unlisted(self) -> list["_Buffer"]:
        return [it for it in self._possible_queues() if it.place.name not in self._listed]

    def _outside_norms(self) -> list["_Buffer"]:
        return [it for it in self._buffers if not isinstance(it.slot.owner, _NormBase)]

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

    def changes(self, scale: float, samples: int, target: int, epochs: int) -> Changes:
        """The changed buffers, times `scale`.

        The batch has so many `samples` of an epoch's `target`, and counts toward the state so many `epochs` on.
        """
        repeats = max(epochs * target / samples, 1.0)
        buffers = {it.place.offset: it for it in self._buffers}
        changed = {
            it.place.offset: it.pending
            for it in self._buffers
            if it.pending is not None and it.is_plausible(it.pending)
        }
        changed |= {offset: values for offset, values in self._changed.items() if offset in buffers}
        statistics: dict[int, NDArray[np.float64]] = {}
        for norm in self._norms:
            statistics |= self._repeat_statistics(norm, changed, repeats)
        parts, ratios = [], [1.0]
        for offset, values in changed.items():
            buffer = buffers[offset]
            # A norm's count has been moved over all those epochs, and the run adds a change in each.
            spread_over = max(epochs, 1) if isinstance(buffer.slot.owner, _NormBase) else 1
            parts.append(
                (buffer.flag_offset, (buffer.flagged(values, spread_over) * FACTOR * scale).astype(np.float32))
            )
            if offset in statistics:
                # These depend neither on the batch's size nor on the state, and so are alike on all sound peers.
                ratios.append(_ratio(statistics[offset], buffer.state()))
            elif buffer.values().is_floating_point():
                # It may be a sum over the batch, and the state's one over batches of a single sample.
                ratios.append(max(_ratio(values, buffer.state()) / samples, 1.0))
        # The largest ratio shows garbage in any one buffer. The smallest is a factor too: if the state has some of that
        # garbage already, a faulty peer's values hardly grow, but the sound peers' shrink.
        return Changes(parts, max(ratios) * min(ratios))

    def _repeat_statistics(
        self, norm: _NormBase, changed: dict[int, NDArray[np.float64]], repeats: float
    ) -> dict[int, NDArray[np.float64]]:
        """Moves a layer's statistics in `changed` as far as `repeats` such batches would, and gives the batch's own.

        If it is not known how often the batch has updated them, they stay as it left them: a guess could diverge.
        """
        buffers = self._norms[norm]
        counter = buffers.get(norms.COUNTER)
        if counter is not None and counter.place.offset in changed:
            before = counter.state().item()
            updates = norms.Updates(norm.momentum, before, changed[counter.place.offset].item() - before)
            if updates.are_known():
                changed[counter.place.offset] = counter.state() + updates.calls * repeats
        elif norm in self._calls and any(it.place.offset in changed for it in buffers.values()):
            updates = norms.Updates(norm.momentum, None, self._calls[norm].count())
        else:
            return {}
        own, measured = {}, self._calls[norm].measured() if norm in self._calls else {}
        for buffer in (buffers[key] for key in norms.STATISTICS if key in buffers and updates.are_known()):
            # In a narrow type the layer began from the state's rounding, and a small update is rounded away.
            offset, start = buffer.place.offset, buffer.loaded()
            own[offset] = of_batch = updates.of_batch(start, changed.get(offset, start), measured.get(buffer.slot.key))
            # Rounding can take a variance that is far below the old one under zero.
            of_batch = np.maximum(of_batch, 0) if buffer.slot.key == "running_var" else of_batch
            changed[offset] = updates.repeated(buffer.state(), of_batch, repeats)
        return own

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


def _ratio(new: NDArray[np.float64], old: NDArray[np.float64]) -> float:
    """How many times larger a buffer's values have become. Those below 1 count for little."""
    return float((1 + np.abs(new).mean()) / (1 + np.abs(old).mean()))


class _Buffer:
    def __init__(self, place: Tensor, slot: Slot, flag_offset: int) -> None:
        self.place, self.slot, self.flag_offset = place, slot, flag_offset
        self.pending: NDArray[np.float64] | None = None
        """The values after its last change here, until the state's have moved."""
        self.states_waited = 0
        self._state = self._cast = torch.zeros(place.shape, dtype=torch.float32, device="cpu")
        self._shape = slot.tensor.shape
        # The tensor that is known to share its memory with nothing of the loop's, and that memory's address.
        self._own, self._address = slot.tensor, slot.tensor.data_ptr()

    def values(self) -> torch.Tensor:
        return real_view(self.slot.tensor.data)

    def state(self) -> NDArray[np.float64]:
        return self._state.view(-1).numpy().astype(np.float64)

    def loaded(self) -> NDArray[np.float64]:
        """The state's values, rounded as the module has them."""
        return self._state_as(self.values().dtype).double().view(-1).numpy()

    def is_plausible(self, values: NDArray[np.float64]) -> bool:
        return not self.values().is_floating_point() or _ratio(values, self.state()) <= MOST_REPEATED_GROWTH

    def encode(self) -> torch.Tensor:
        """Its values, but for integers their change, which `float32` holds exactly however far they have counted."""
        ours = self.values()
        return ours if ours.is_floating_point() else ours.long() - self._expected().long()

    def decode(self, encoded: Values) -> NDArray[np.float64]:
        return encoded.astype(np.float64) if self.values().is_floating_point() else self.state() + encoded

    def flagged(self, values: NDArray[np.float64], epochs: int) -> NDArray[np.float64]:
        """New values behind their flag, and behind their change in each of so many `epochs` if the run has room."""
        has_room = self.place.offset - self.flag_offset > 1
        return np.concatenate([(values - self.state()) / epochs if has_room else [], [1.0], values])

    def load(self, plane: _core.Plane) -> None:
        before = None if self.pending is None else self._state.clone()
        plane.read(self.place.offset, self._state.view(-1).numpy())
        self.states_waited += 1
        if before is not None and not torch.equal(before, self._state):
            self.pending = None
        self._cast = self._state
        self.restore()

    def change(self) -> queues.Change:
        return queues.Change(self._expected(), self.values())

    def has_changed(self) -> torch.Tensor:
        return (self.values() != self._expected()).any()

    def restore(self) -> None:
        ours = self.slot.table.get(self.slot.key)
        # A forward pass may have assigned another tensor, which can be a view of a batch or part of a graph.
        is_own = ours is self._own and (ours.data_ptr(), ours.shape) == (self._address, self._shape)
        ours = self._own if ours is None else ours
        if not is_own or 0 in ours.stride() or ours.is_inference():
            with torch.inference_mode(False):
                fresh = torch.empty(self._shape, dtype=ours.dtype, device=ours.device)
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
            self._cast = self._state_as(ours.dtype).to(ours.device)
        return self._cast

    def _state_as(self, dtype: torch.dtype) -> torch.Tensor:
        """A half is rounded upwards, as in an export, so that adding one always gives the next integer."""
        return (self._state if dtype.is_floating_point else (self._state.double() + 0.5).floor()).to(dtype)
