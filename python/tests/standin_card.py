"""A CPU that behaves as a graphics card does: its results arrive late, and it counts every transfer and every wait."""

import threading
from contextlib import contextmanager, nullcontext

import torch
from swarmstep.model import devices
from torch.overrides import TorchFunctionMode

READS = {"item", "tolist", "numpy", "cpu", "equal", "__bool__", "__float__", "__int__", "__index__"}


class Event:
    def __init__(self, runtime):
        self.runtime, self.position = runtime, len(runtime.copies)

    def query(self):
        return self.runtime.done >= self.position

    def synchronize(self):
        self.runtime.waits += 1
        self.runtime.catch_up(self.position)


class Runtime:
    """Stands for `torch.cuda` and for all its streams. Copies to the host happen only when somebody waits for them."""

    def __init__(self):
        self.copies, self.done, self.waits, self.lock = [], 0, 0, threading.Lock()

    def catch_up(self, position=None):
        with self.lock:
            for into, values in self.copies[self.done : position]:
                into.copy_(values)
                self.done += 1

    def current_stream(self, *_, **__):
        return self

    Stream = current_stream

    def stream(self, _):
        return nullcontext()

    def record_event(self):
        return Event(self)

    def wait_event(self, _):
        pass


class StandInCard(devices.Card):
    def __init__(self):
        self.runtime, self.transfers = Runtime(), []
        super().__init__(torch.device("cpu"), self.runtime)

    def pinned(self, length, dtype):
        memory = torch.full([length], 12345, dtype=dtype)
        memory.is_on_host = True
        self.transfers.append(memory.nbytes)
        return memory

    def copy_out(self, values):
        self.runtime.copies.append((memory := self.pinned(len(values), values.dtype), values.clone()))
        return memory

    @contextmanager
    def forbidding_waits(self):
        before = self.runtime.waits
        with _NoReads():
            yield
        assert self.runtime.waits == before


class _NoReads(TorchFunctionMode):
    def __torch_function__(self, function, _types, arguments=(), keywords=None):
        assert function.__name__ not in READS or hasattr(arguments[0], "is_on_host"), "this would wait for a card"
        return function(*arguments, **keywords or {})


class RealCard(devices.Card):
    """The same checks, where there is a card."""

    def __init__(self):
        self.transfers = []
        super().__init__(torch.device("cuda", 0), torch.cuda)

    def pinned(self, length, dtype):
        self.transfers.append(length * dtype.itemsize)
        return super().pinned(length, dtype)

    @contextmanager
    def forbidding_waits(self):
        # The card is kept busy for about a tenth of a second.
        torch.cuda._sleep(200_000_000)
        busy = self.mark()
        torch.cuda.set_sync_debug_mode("error")
        try:
            yield
        finally:
            torch.cuda.set_sync_debug_mode("default")
        assert not busy.query()
