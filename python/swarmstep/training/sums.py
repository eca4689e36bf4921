"""Adds up an epoch's gradients where they were computed. crates/python/src/sums.rs has the node's side."""

import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import groupby
from operator import itemgetter

import torch

from .. import _core
from ..errors import SwarmstepError
from ..model import devices
from ..peer.records import Values
from .verdict import Outcome, Verdict

BATCHES_AFTER_A_DROP = 16
"""So many are judged before the node is told of them, so that the swarm does not count on a device that has failed."""
_LEAVING_S = 5.0

Counted = list[tuple[int, float | None, float | None]]
"""The batches that a sum has, each with its loss and its weight."""


class Sum:
    """The gradients of one contribution to be, and the batches that the node has assigned to it."""

    def __init__(self) -> None:
        self.tensors: dict[int, torch.Tensor] = {}
        self.outcomes: dict[int, Outcome] = {}
        self.awaited: deque[tuple[int, Verdict]] = deque()
        self.is_torn = False
        """Whether an exception may have left it with a part of a batch."""
        self.squared_length = 0.0
        """Under local steps, of the sum that its gradients would have if they were all at right angles."""

    @contextmanager
    def adding(self, batch: int, verdict: Verdict) -> Iterator[None]:
        if self.is_torn:
            self.drop("interrupted")
        self.is_torn = True
        for parts in verdict.parts.values():
            if new := [(offset, values) for offset, values in parts if offset not in self.tensors]:
                with torch.inference_mode(False):
                    self.tensors |= {offset: torch.empty_like(values) for offset, values in new}
                    torch._foreach_zero_(devices.for_one_thread(self.tensors[offset] for offset, _ in new))
            gradients = [values for _, values in parts]
            # The loop may have moved the model.
            sums = {offset: self.tensors[offset].to(values.device) for offset, values in parts}
            self.tensors |= sums
            verdict.add(list(sums.values()), gradients)
        yield
        verdict.parts = {}
        self.awaited.append((batch, verdict))
        self.is_torn = False

    def settle_first(self) -> str | None:
        """Waits for the verdict on the oldest batch that has none. Gives the reason if it is dropped."""
        batch, verdict = self.awaited[0]
        outcome = verdict.wait()
        if self.is_torn or verdict.spoils_its_sum:
            self.drop(reason := "interrupted" if self.is_torn else "too_large")
            return reason if verdict.spoils_its_sum else None
        self.is_torn = bool(verdict.late_parts)
        for offset, values in verdict.late_parts:
            self.tensors[offset] = values + self.tensors[offset].to(values.device) if offset in self.tensors else values
        self.outcomes[batch] = outcome
        self.awaited.popleft()
        self.is_torn = False
        return outcome.drop_reason

    def buffer_growth(self) -> float:
        counted = [it.buffer_growth for it in self.outcomes.values() if not it.drop_reason]
        return sum(counted) / len(counted) if counted else 1.0

    def is_proved(self) -> bool:
        return not any(it.lacks_proof for it in self.outcomes.values())

    def drop(self, reason: str) -> None:
        """Begins again from zero. No batch so far will count."""
        batches = [*self.outcomes, *(batch for batch, _ in self.awaited)]
        self.is_torn = True
        self.outcomes = dict.fromkeys(batches, Outcome(drop_reason=reason))
        self.awaited.clear()
        self.tensors.clear()
        self.squared_length, self.is_torn = 0.0, False

    def download(self, write: Callable[[int, Values], None]) -> None:
        """Writes the tensors in the run's order. Each is freed as soon as it has been copied."""
        places = [(offset, self.tensors[offset].device) for offset in sorted(self.tensors)]
        for place, run in groupby(places, key=itemgetter(1)):
            devices.at(place).download(((offset, self.tensors.pop(offset)) for offset, _ in run), write)


class Sums:
    """Keeps each sum until the node cuts it. That may be in mid-batch, so a thread of its own then hands it over."""

    def __init__(self, node: _core.Node, lock: "threading.RLock | None" = None) -> None:
        self._node = node
        self._sums: dict[int, Sum] = {}
        self._marks: dict[devices.Device, object] = {}
        """Where each device will have added the last batch."""
        self._wary_batches = 0
        self._failure: Exception | None = None
        self.late_drops: deque[str] = deque()
        """The reasons of batches that were found unsound after the loop had gone on."""
        self.lock = lock or threading.RLock()
        """Held by whoever uses a sum."""
        self._is_closed = False
        self._thread = threading.Thread(target=self._serve, name="swarmstep-sums", daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._is_closed = True
        # A thread that is inside PyTorch when the interpreter ends would abort the process.
        if self._thread is not threading.current_thread():
            self._thread.join(_LEAVING_S)

    def may_run_ahead(self) -> bool:
        """Whether the node may be told of the next batch before it is judged. Raises what the thread has met."""
        if (failure := self._failure) is not None:
            self._failure = None
            raise failure
        with self.lock:
            for total in self._sums.values():
                self._collect(total, waits=False)
            self._wary_batches -= 1
            return self._wary_batches < 0

    def add(self, ids: int | list[tuple[int, int]], verdict: Verdict) -> None:
        """Answers the turn with a batch, and adds its gradient to the sum that the node names."""
        with self.lock:
            batch = self._node.announce(ids, verdict.fingerprint, verdict.so_far.loss, verdict.so_far.weight)
            if batch is None or not (key := self._sum_of(batch)):
                return
            # A card may have room for only one.
            wanted = self._node.wanted_sums()
            self._sums = {number: it for number, it in self._sums.items() if number in wanted}
            if self._node.cut_sum() not in (None, key):
                self._deliver()
            self._add(self._sums.setdefault(key, Sum()), batch, verdict)

    def _add(self, total: Sum, batch: int, verdict: Verdict) -> None:
        with total.adding(batch, verdict):
            self._mark(verdict.parts)

    def _mark(self, used: Iterable[devices.Device]) -> None:
        self._marks |= {device: device.mark() for device in used}

    def _sum_of(self, batch: int) -> int:
        while True:
            has_earlier_cut = self._node.cut_sum() is not None
            if (key := self._node.sum_of(batch)) is not None:
                return key
            # A node that does not want the batch says so only with its next turn, for which it may need that sum.
            if has_earlier_cut:
                self._deliver()

    def _collect(self, total: Sum, waits: bool) -> None:
        while total.awaited and (waits or total.awaited[0][1].is_known()):
            if reason := total.settle_first():
                self._wary_batches = BATCHES_AFTER_A_DROP
                self.late_drops.append(reason)

    def _serve(self) -> None:
        with suppress(SwarmstepError):
            while not self._is_closed:
                if self._node.wait_for_cut():
                    try:
                        with self.lock:
                            self._deliver()
                    except Exception as failure:
                        self._failure = failure
        with self.lock:
            self._sums.clear()

    def _deliver(self) -> None:
        """Gives the node the sum that it has cut, if any. If that fails, none of its batches count."""
        if (key := self._node.cut_sum()) is None:
            return
        total = self._sums.setdefault(key, Sum())
        with ExitStack() as stack:
            stack.callback(self._sums.pop, key)
            if total.is_torn:
                total.drop("interrupted")
            for device, mark in self._marks.items():
                stack.enter_context(device.aside(mark))
            self._collect(total, waits=True)
            for outcome in total.outcomes.values():
                if outcome.drop_reason:
                    self._node.count_dropped(outcome.drop_reason)
            counted = [(at, it.loss, it.weight) for at, it in total.outcomes.items() if not it.drop_reason]
            self._hand_over(total, counted)

    def _hand_over(self, total: Sum, counted: Counted) -> None:
        write = self._node.write_sum
        self._node.deliver_sum(counted, lambda: total.download(write), total.buffer_growth(), None, total.is_proved())
