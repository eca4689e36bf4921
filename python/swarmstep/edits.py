"""Notices that the loop has changed parameters, without reading all at each step. See journal/graphics-cards.md."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor

from . import data_writes
from .model import devices

ALWAYS_READ_VALUES = 1 << 20
"""A CPU reads so many in less time than the rest of a step takes."""
FIRST_STEPS = 3
"""Most loops that edit parameters do so at every step, or at the first."""
STEPS_AFTER_AN_EDIT = 64
SAMPLED_VALUES = 64
"""So many of each tensor's values are compared at every step."""


class _Sample:
    """A few values of each tensor, which show an edit of a whole tensor while it lasts."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        alike: dict[tuple[torch.device, torch.dtype], list[Tensor]] = {}
        for tensor in tensors:
            if (view := sampled(tensor.detach())) is not None:
                alike.setdefault((tensor.device, tensor.dtype), []).append(view)
        self._groups = [
            (views, _bits(views), torch.zeros(1, dtype=torch.bool, device=place)) for (place, _), views in alike.items()
        ]
        self._mark()

    def look(self) -> None:
        """Waits for no device."""
        self._groups = [(views, bits, flag | (_bits(views) != bits).any()) for views, bits, flag in self._groups]
        self._mark()

    def _mark(self) -> None:
        """The flags may be read on another thread, and so on another stream."""
        self._marks = {it: it.mark() for it in {devices.at(flag.device) for _, _, flag in self._groups}}

    def has_differed(self) -> bool:
        """At any look so far. This waits for the devices."""
        for device, mark in self._marks.items():
            device.follow(mark)
        return any(devices.at(flag.device).read(flag).wait() for _, _, flag in self._groups)


class Edits:
    """Compares the parameters with what was loaded into them.

    The counts of writes miss those through NumPy or an older `.data`, and have those that change nothing. So they only
    say when to compare sooner than is done anyway: before a sum of gradients leaves, and before a state is loaded.
    An edit may be undone by then, so each step also looks at a sample.
    """

    def __init__(self, trained: Sequence[Tensor], frozen: Sequence[Tensor]) -> None:
        self._trained, self._frozen, self._all = trained, frozen, [*trained, *frozen]
        self._counted = [it for it in self._all if _counts_writes(it)]
        self._data_counters = [data_writes.counter_of(it) for it in self._counted if _is_dense(it.detach())]
        self._is_small = sum(it.numel() for it in self._all) <= ALWAYS_READ_VALUES
        self._wary_steps: float = FIRST_STEPS
        self._trained_hash = self._frozen_hash = b""
        self._versions: list[int] | None = None
        self._sample = _Sample([])
        self._not_in_numpy: list[Tensor] = []
        self.has_stale_frozen = True
        """Whether the frozen parameters must be loaded."""
        self.note_move()

    def note_move(self) -> None:
        """A parameter has been given other memory."""
        self._versions, self._sample = None, self._sample if self._sample.has_differed() else _Sample(self._all)
        self.devices = [devices.at(place) for place in {it.device for it in self._all}]

    def note_load(self) -> None:
        self._heed_numpy()
        self._trained_hash = _hash(self._trained)
        if self.has_stale_frozen:
            self._frozen_hash, self.has_stale_frozen = _hash(self._frozen), False
        self._versions, self._sample = self._current_versions(), _Sample(self._all)
        self._not_in_numpy = [
            it for it in self._all if it.is_cpu and _is_dense(it.detach()) and not _may_be_in_numpy(it)
        ]

    def is_due(self) -> bool:
        """Whether this step should compare them."""
        self._heed_numpy()
        self._wary_steps -= 1
        is_on_host = all(isinstance(it, devices.Processor) for it in self.devices)
        if (self._is_small and is_on_host) or self._wary_steps >= 0 or self._current_versions() != self._versions:
            return True
        self._sample.look()
        return is_on_host and self._sample.has_differed()

    def are_found(self) -> bool:
        """Compares them, which waits for their devices."""
        versions = self._current_versions()
        self.has_stale_frozen = _hash(self._frozen) != self._frozen_hash
        is_edited = self.has_stale_frozen or _hash(self._trained) != self._trained_hash or self._sample.has_differed()
        if is_edited:
            self._wary_steps = max(self._wary_steps, STEPS_AFTER_AN_EDIT)
        self._versions = versions
        return is_edited

    def are_found_between_steps(self) -> bool:
        """A write that was counted since the last step has touched no batch so far, and may be undone before the next.
        It spoils the comparison, so the steps' samples must do."""
        versions = self._versions

        def is_written() -> bool:
            return versions is not None and self._current_versions() != versions

        # The loop may begin to write during the comparison.
        return (not is_written() and self.are_found() and not is_written()) or self._sample.has_differed()

    def stay_wary(self) -> None:
        """From now on every step compares them, so that an edit costs only its own batch."""
        self._wary_steps = math.inf

    def _heed_numpy(self) -> None:
        """Once the loop has an array of a parameter, it may write at any time."""
        if any(map(_may_be_in_numpy, self._not_in_numpy)):
            self.stay_wary()

    def _current_versions(self) -> list[int]:
        return [it._version for it in self._counted] + [it.writes() for it in self._data_counters]


def sampled(tensor: Tensor) -> Tensor | None:
    """A view of a few of its values, if it is dense."""
    if not _is_dense(tensor):
        return None
    # Odd, or all might lie in one column.
    stride = tensor.numel() // SAMPLED_VALUES | 1
    return tensor.as_strided([math.ceil(tensor.numel() / stride)], [stride])


def _may_be_in_numpy(tensor: Tensor) -> bool:
    """`numpy()` fixes the size of a tensor's memory for good."""
    return not tensor.untyped_storage().resizable()


def _counts_writes(tensor: Tensor) -> bool:
    """One that was made under `inference_mode` does not."""
    try:
        return tensor._version >= 0
    except RuntimeError:
        return False


def _is_dense(tensor: Tensor) -> bool:
    """Whether its values fill one stretch of memory, in any order."""
    if type(tensor) is not Tensor or tensor.layout != torch.strided or tensor.is_quantized:
        return False
    if tensor.is_contiguous():
        return tensor.numel() > 0
    last = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return tensor.numel() == last + 1 > 0


def _bits(views: list[Tensor]) -> Tensor:
    return torch.cat(views).view(torch.uint8)


def _hash(tensors: Sequence[Tensor]) -> bytes:
    """It does not depend on where the tensors lie, nor on their type unless that has rounded them."""
    hashes: dict[int, list[bytes]] = {index: [] for index in range(len(tensors))}
    for device, numbered in devices.grouped(enumerate(it.detach() for it in tensors)).items():
        sums = [(index, it) for index, ours in numbered for it in device.checksums(ours.to_dense().contiguous())]
        if sums:
            rest = device.read(torch.cat([it for _, it in sums])).wait().numpy()
            for index, it in sums:
                hashes[index].append(rest[: len(it)].tobytes())
                rest = rest[len(it) :]
    return b"".join(piece for pieces in hashes.values() for piece in pieces)
