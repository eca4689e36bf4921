"""What differs between a CPU and a graphics card: how values are read there, and how they cross the bus."""

import functools
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NamedTuple

import torch
from torch import Tensor

from .. import _core
from ..peer.records import Values

Part = tuple[int, Tensor]
"""Dense, contiguous `float32` values, with their offset in the run's layout."""

PIECE_VALUES = 1 << 22
"""So many cross the bus at a time, or are converted at a time."""
PIECES_IN_FLIGHT = 3
HASHED_VALUES = 1 << 16
"""Off the CPU, a gradient's fingerprint has so many of its values, and each tensor's norm."""
SERIAL_VALUES = 1 << 15
"""PyTorch hands any longer tensor to its pool of threads, and on a busy CPU waits until each has had its turn."""
FEW_VALUES = 1 << 18
"""One thread adds or clears so many in about the time that it takes to wake that pool."""


class Reading(NamedTuple):
    """A small tensor on its way to the host."""

    values: Tensor
    event: Any = None

    def has_arrived(self) -> bool:
        return self.event is None or bool(self.event.query())

    def wait(self) -> Tensor:
        if not self.has_arrived():
            self.event.synchronize()
        return self.values


class Device:
    """Any of PyTorch's devices. Every read and every copy waits for it."""

    is_asynchronous = False

    def __init__(self, place: torch.device) -> None:
        self.place = place

    def read(self, values: Tensor) -> Reading:
        return Reading(values.cpu())

    def mark(self) -> object:
        """Stands for all that this thread has asked of the device so far."""
        return None

    def aside(self, after: object) -> AbstractContextManager[object]:
        """Work in this context waits for a `mark`, and then runs beside the loop's."""
        return nullcontext()

    def this_threads_stream(self) -> Callable[[], AbstractContextManager[object]]:
        """Makes contexts in which any thread's work is in order with this one's."""
        return nullcontext

    def survey(self, parts: Sequence[Part], is_hashed: bool) -> tuple[Tensor, int | None]:
        """The largest magnitude, which is not finite if any value is not. To have a hash too means to wait."""
        tensors = [values for _, values in parts]
        peak = torch.stack(torch._foreach_norm(tensors, torch.inf)).max()
        if not is_hashed:
            return peak, None
        norms = torch.stack(torch._foreach_norm(tensors))
        marks = self.read(torch.cat([peak[None], norms, tensors[-1].view(-1)[:HASHED_VALUES]])).wait().numpy()
        return peak, _core.fingerprint(marks) if marks[0] else None

    def download(self, parts: Iterable[Part], write: Callable[[int, Values], None]) -> None:
        for offset, values in parts:
            write(offset, values.cpu().view(-1).numpy())

    def upload(self, plane: _core.Plane, offset: int, into: Tensor) -> None:
        """Fills a flat tensor of any float type."""
        for start, piece in _pieces(offset, into):
            staged = torch.empty(len(piece), dtype=torch.float32, device="cpu")
            plane.read(start, staged.numpy())
            piece.copy_(staged)


class Processor(Device):
    """The CPU, whose tensors the bindings read where they lie, several times as fast as PyTorch's reductions do."""

    def survey(self, parts: Sequence[Part], is_hashed: bool) -> tuple[Tensor, int | None]:
        peak, fingerprint = _core.survey([(offset, it.numpy().reshape(-1)) for offset, it in parts], is_hashed)
        return torch.full((), peak, dtype=torch.float32, device=self.place), fingerprint

    def upload(self, plane: _core.Plane, offset: int, into: Tensor) -> None:
        if into.dtype != torch.float32:
            return super().upload(plane, offset, into)
        plane.read(offset, _as_array(into))
        # So that autograd refuses a graph that was built on the old values.
        torch.autograd.graph.increment_version(into)


class Card(Device):
    """A device with streams. The host runs ahead of it, and large copies go piece by piece through pinned memory."""

    is_asynchronous = True

    def __init__(self, place: torch.device, runtime: Any) -> None:
        """`runtime` is `torch.cuda`, or like it."""
        super().__init__(place)
        self._runtime = runtime
        self._side = runtime.Stream(place, priority=-1)
        self._uploads: deque[Any] = deque(maxlen=PIECES_IN_FLIGHT)

    def copy_out(self, values: Tensor) -> Tensor:
        """Begins a copy into pinned memory."""
        return self.pinned(len(values), values.dtype).copy_(values, non_blocking=True)

    def pinned(self, length: int, dtype: torch.dtype) -> Tensor:
        """PyTorch keeps such memory, and hands it out again once the copies that use it are done."""
        return torch.empty(length, dtype=dtype, device="cpu", pin_memory=True)

    def read(self, values: Tensor) -> Reading:
        return Reading(self.copy_out(values), self.mark())

    def mark(self) -> object:
        return self._runtime.current_stream(self.place).record_event()

    def aside(self, after: object) -> AbstractContextManager[object]:
        self._side.wait_event(after)
        context: AbstractContextManager[object] = self._runtime.stream(self._side)
        return context

    def this_threads_stream(self) -> Callable[[], AbstractContextManager[object]]:
        return functools.partial(self._runtime.stream, self._runtime.current_stream(self.place))

    def download(self, parts: Iterable[Part], write: Callable[[int, Values], None]) -> None:
        flying: deque[tuple[int, Reading, Tensor]] = deque()

        def land(left: int) -> None:
            while len(flying) > left:
                offset, reading, _kept_until_copied = flying.popleft()
                write(offset, reading.wait().numpy())

        for part in parts:
            for offset, piece in _pieces(*part):
                flying.append((offset, self.read(piece), piece))
                land(PIECES_IN_FLIGHT)
        land(0)

    def upload(self, plane: _core.Plane, offset: int, into: Tensor) -> None:
        for start, piece in _pieces(offset, into):
            if len(self._uploads) == PIECES_IN_FLIGHT:
                self._uploads[0].synchronize()
            staged = self.pinned(len(piece), torch.float32)
            plane.read(start, staged.numpy())
            # A copy that converts would do that on the host.
            piece.copy_(staged if piece.dtype == staged.dtype else staged.to(self.place, non_blocking=True), True)
            self._uploads.append(self.mark())


@functools.cache
def at(place: torch.device) -> Device:
    if place.type == "cuda":
        return Card(place, torch.cuda)
    return Processor(place) if place.type == "cpu" else Device(place)


def grouped(parts: Iterable[Part]) -> dict[Device, list[Part]]:
    """A model may lie on several devices."""
    groups: dict[torch.device, list[Part]] = {}
    for part in parts:
        groups.setdefault(part[1].device, []).append(part)
    return {at(place): group for place, group in groups.items()}


def for_one_thread(tensors: Iterable[Tensor]) -> list[Tensor]:
    """The same values, with a CPU's small tensors cut so that PyTorch's pool of threads is not woken for them."""
    pieces: list[Tensor] = []
    for it in tensors:
        is_cut = SERIAL_VALUES < it.numel() <= FEW_VALUES and it.is_cpu and it.layout == torch.strided
        pieces += it.view(-1).split(SERIAL_VALUES) if is_cut and it.is_contiguous() else [it]  # type: ignore[no-untyped-call,unused-ignore]
    return pieces


def _pieces(offset: int, values: Tensor) -> Iterator[Part]:
    flat = values.view(-1)
    return ((offset + start, flat[start : start + PIECE_VALUES]) for start in range(0, len(flat), PIECE_VALUES))


def _as_array(tensor: Tensor) -> Values:
    """`numpy()` would fix the size of the tensor's memory for good."""
    return torch.from_dlpack(tensor).numpy()  # type: ignore[attr-defined,unused-ignore]
