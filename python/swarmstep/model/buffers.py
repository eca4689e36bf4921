"""The buffers that a run averages, such as BatchNorm's statistics. crates/tensor/src/buffers.rs has the run's side."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
import torch
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

from .. import _core
from ..errors import ModelMismatchError
from ..peer.records import Run, Tensor, Values
from . import norms, queues
from .changes import FACTOR, Changes, Exact, Layer, Share, Start, changes, ratio
from .inventory import Slot, real_view

MOST_STATES_WAITED = 20
"""A change that so many new states have not taken up is given up."""
MOST_REPEATED_GROWTH = 100
"""A larger change may be one batch's garbage, for which every batch that handed it in again would be left out."""


class Unread(NamedTuple):
    """What a batch has made of the norm layers' buffers, while only its card knows."""

    values: torch.Tensor
    peak: torch.Tensor
    """The largest magnitude among the buffers, as it would be handed in."""
    changes: Callable[[Values], Changes]
    """Of the `values`, once the host has them. It may be called at any time, and on any thread."""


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
        self._changed: dict[int, Exact] = {}
        """What the batch has made of the buffers that it changed, by their offsets."""
        self._norms: dict[_NormBase, dict[str, _Buffer]] = {}
        for buffer in self._buffers:
            if isinstance(buffer.slot.owner, _NormBase):
                self._norms.setdefault(buffer.slot.owner, {})[buffer.slot.key] = buffer
        self._in_norms = [it for buffers in self._norms.values() for it in buffers.values()]
        self._are_norms_in_range = True
        self._calls: dict[_NormBase, norms.Calls] = {}
        self._numbers: dict[int, dict[str, int]] = {}
        """By their module's id, the plain integers as they were before the batch. One may point into a queue."""

    def close(self) -> None:
        for calls in self._calls.values():
            calls.hook.remove()

    def load(self, plane: _core.Plane) -> None:
        for buffer in self._buffers:
            buffer.load(plane)
        self._are_norms_in_range = all(
            np.abs(it.start().state).max(initial=0) <= self._largest for it in self._in_norms
        )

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

    @contextmanager
    def calls_unnoted(self) -> Iterator[None]:
        before = [(it, it.clone()) for calls in self._calls.values() for it in calls.notes]
        try:
            yield
        finally:
            for tensor, values in before:
                tensor.copy_(values)

    def read_batch(self) -> None:
        """Notes what the batch has changed, whether or not it will count. Raises if that cannot be averaged."""
        self._refuse_resized()
        self._changed = self._read_changed()
        for buffer in self._buffers:
            if buffer.place.offset in self._changed and np.abs(buffer.start().state).max() > self._largest:
                raise ModelMismatchError(
                    f"the buffer {buffer.place.name} has a value beyond {self._largest:.2g}, which cannot be averaged: "
                    "have the organiser begin it with smaller ones, or list it under `unshared_buffers`"
                )
        for buffer in self._outside_norms():
            if (values := self._changed.get(buffer.place.offset)) is not None:
                is_sound = np.abs(values).max() <= self._largest
                buffer.pending, buffer.states_waited = values if is_sound else None, 0

    def must_be_read(self, are_listed: bool) -> bool:
        """Whether a batch needs `read_batch`. If those that may change `are_listed`, the others are constant."""
        constant = self._unlisted() if are_listed else []
        return len(constant) + len(self._in_norms) < len(self._buffers) or not self._are_norms_in_range

    def constants_changed(self, card: torch.device) -> torch.Tensor | bool:
        """With `unread`, this takes the place of `read_batch` and `changes`, and does not wait for the `card`."""
        self._refuse_resized()
        self._changed, flags = {}, [it.has_changed().to(card) for it in self._outside_norms()]
        return torch.stack(flags).any() if flags else False

    def unread(self, card: torch.device, share: Share) -> Unread | None:
        if not self._in_norms:
            return None
        starts, layers, noting = [it.start() for it in self._in_norms], self._layers(), list(self._calls)
        encoded = [*(it.encode() for it in self._in_norms), *(it.encode() for it in self._calls.values())]
        values, sizes = _joined(encoded, card), [it.numel() for it in encoded]

        def of_values(flat: Values) -> Changes:
            pieces = _split(flat, sizes)
            found = [(it, it.decode(own)) for it, own in zip(starts, pieces, strict=False) if it.differs(own)]
            return changes(found, _with_calls(layers, noting, pieces[len(starts) :]), share, 1.0)

        return Unread(values, values[: sum(sizes[: len(starts)])].abs().max() * FACTOR, of_values)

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

    def changes(self, scale: float, share: Share) -> Changes:
        """The changed buffers, times `scale`."""
        found = [(it.start(), it.pending) for it in self._buffers if it.pending is not None and it.is_plausible()]
        found += [(it.start(), self._changed[at]) for it in self._buffers if (at := it.place.offset) in self._changed]
        noted = _read([it.encode() for it in self._calls.values()])
        return changes(found, _with_calls(self._layers(), list(self._calls), noted), share, scale)

    def _layers(self) -> dict[_NormBase, Layer]:
        return {
            norm: Layer(norm.momentum, {key: it.start() for key, it in buffers.items()})
            for norm, buffers in self._norms.items()
        }

    def _read_changed(self) -> dict[int, Exact]:
        """The changed buffers' values, by their offsets. Only those leave a graphics card, and all in one copy."""
        if not self._buffers:
            return {}
        device = self._buffers[0].slot.tensor.device
        flags = torch.stack([buffer.has_changed().to(device) for buffer in self._buffers]).tolist()
        changed = list({it.place.offset: it for it, flag in zip(self._buffers, flags, strict=True) if flag}.values())
        pieces = _read([it.encode() for it in changed])
        return {it.place.offset: it.start().decode(piece) for it, piece in zip(changed, pieces, strict=True)}


def _with_calls(layers: dict[_NormBase, Layer], noting: list[_NormBase], noted: list[Values]) -> list[Layer]:
    calls = dict(zip(noting, map(norms.Noted.decode, noted), strict=True))
    return [layer._replace(calls=calls.get(norm)) for norm, layer in layers.items()]


def _joined(tensors: Sequence[torch.Tensor], device: torch.device) -> torch.Tensor:
    return torch.cat([it.to(device, torch.float32).reshape(-1) for it in tensors])


def _split(flat: Values, sizes: list[int]) -> list[Values]:
    return np.split(flat, np.cumsum(sizes[:-1], dtype=np.int64))


def _read(tensors: Sequence[torch.Tensor]) -> list[Values]:
    if not tensors:
        return []
    return _split(_joined(tensors, tensors[0].device).cpu().numpy(), [it.numel() for it in tensors])


def _numbers_of(module: object) -> dict[str, int]:
    return {key: it for key, it in vars(module).items() if type(it) is int}


class _Buffer:
    def __init__(self, place: Tensor, slot: Slot, flag_offset: int) -> None:
        self.place, self.slot, self.flag_offset = place, slot, flag_offset
        self.pending: Exact | None = None
        """The values after its last change here, until the state's have moved."""
        self.states_waited = 0
        self._state = self._cast = torch.zeros(place.shape, dtype=torch.float32, device="cpu")
        self._start: tuple[torch.dtype, Start] | None = None
        self._shape = slot.tensor.shape
        # The tensor that is known to share its memory with nothing of the loop's, and that memory's address.
        self._own, self._address = slot.tensor, slot.tensor.data_ptr()

    def values(self) -> torch.Tensor:
        return real_view(self.slot.tensor.data)

    def start(self) -> Start:
        kind = self.slot.tensor.dtype
        if self._start is None or self._start[0] != kind:
            ours, is_in_norm = self.values(), isinstance(self.slot.owner, _NormBase)
            state, loaded = (it.double().view(-1).numpy() for it in (self._state, self._state_as(ours.dtype)))
            self._start = kind, Start(self.place, self.flag_offset, state, loaded, ours.is_floating_point(), is_in_norm)
        return self._start[1]

    def is_plausible(self) -> bool:
        """Of what is `pending`."""
        assert self.pending is not None
        return not (start := self.start()).is_float or ratio(self.pending, start.state) <= MOST_REPEATED_GROWTH

    def encode(self) -> torch.Tensor:
        """Its values, but for integers their change, which `float32` holds exactly however far they have counted."""
        ours = self.values()
        return ours if ours.is_floating_point() else ours.long() - self._expected().long()

    def load(self, plane: _core.Plane) -> None:
        before = None if self.pending is None else self._state.clone()
        plane.read(self.place.offset, self._state.view(-1).numpy())
        self.states_waited += 1
        if before is not None and not torch.equal(before, self._state):
            self.pending = None
        self._cast, self._start = self._state, None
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
