"""Proves a trainer's gradients, so that they count whatever their size. See journal/proving-gradients.md.

A lasting fault shows in a test of the machine, which comes now and then. A fault that is large enough to do harm at
once makes a batch far larger than the last ones. Such a batch is computed again, and the machine is tested.
"""

import copy
import math
import time
import warnings
from collections.abc import Callable, Iterator, MutableMapping
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from ..model import devices
from ..model.local_model import LocalModel
from .examples import Examples
from .machine_test import NO_ANSWER, Finding, KnownBatch, are_alike, multiplies_rightly
from .objective import Mean, Objective
from .probe import Probe
from .source import Source
from .verdict import Proof, Unjudged

LEAST_TIME_PER_TEST_S, FEWEST_BATCHES_PER_TEST = 1.0, 32
"""A test waits for a card to finish its work, so even a quick one is not free."""
MOST_GROWTH = 4.0
"""A batch needs a proof of its own if it is so many times as long as the recent ones, or as any that had one."""
RECENT_BATCHES = 128
"""The recent batches are between so many and twice that."""
BATCHES_AFTER_A_LATE_ONE = 1024
"""A card tells of a large batch too late for a proof. Its rows may come again, so the host waits for so many."""


class _Start(NamedTuple):
    """What it takes to compute a batch again."""

    batch: Any
    generators: list[tuple[Callable[[Any], object], Any]]

    def rewind(self, _rows: object) -> Any:
        for set_state, state in self.generators:
            set_state(state)
        return self.batch


class Soundness:
    """One loss function's, in one process. With no `known` batch it proves nothing, and tests only the devices."""

    def __init__(self, local: LocalModel, time_per_test: float) -> None:
        """The next test, or proof after one that failed, comes after `time_per_test` times as long as the last took."""
        self._local, self._time_per_test = local, time_per_test
        self.known: KnownBatch | None = None
        self._finding = Finding.UNKNOWN
        self._next_test_at = self._next_proof_at = -math.inf
        self._start: _Start | None = None
        self._recent, self._batches, self._longest_proved = [0.0, 0.0], 0, 0.0
        self._waits_until = self._batches_to_next_test = 0

    def learn_answers(self, probe: Probe, examples: Examples, size: int) -> None:
        with suppress(*NO_ANSWER):
            self.known = KnownBatch(probe, examples, size)
            self._recent[0] = self._longest_proved = self.known.length
        self._test(probe.objective, probe.source)

    def is_faulty(self, objective: Objective, source: Source) -> bool:
        """Comes before each batch. A faulty machine is tested before every one."""
        self._batches_to_next_test -= 1
        is_due = self._batches_to_next_test <= 0 and time.monotonic() > self._next_test_at
        # The loss may be about to take an edit back, and must do that on the true weights.
        if (is_due or self.has_found_fault) and not self._local.is_edited():
            self._test(objective, source)
        return self.has_found_fault

    def note_start(self, batch: Any, is_vouched_for: bool) -> None:
        """Only a machine whose known answers the run's reference bears out can prove anything."""
        self._start = None
        if is_vouched_for and self._finding is Finding.SOUND and time.monotonic() > self._next_proof_at:
            generators: list[tuple[Callable[[Any], object], Any]] = [
                (np.random.set_state, np.random.get_state()),
                (torch.set_rng_state, torch.get_rng_state()),
                *(_generator_of(it.place) for it in self._local.devices if it.place.type != "cpu"),
            ]
            # The loss may pop the labels.
            self._start = _Start(copy.copy(batch) if isinstance(batch, MutableMapping) else batch, generators)

    def prove(self, objective: Objective, source: Source, mean: Mean) -> Proof:
        """Whether the gradient in the model is proved. The answer may be left on a card."""
        start, self._start = self._start, None
        if start is None or (length := _length(objective, mean)) is None:
            return False
        self._batches += 1
        if self._batches % RECENT_BATCHES == 0:
            self._recent = [0.0, self._recent[0]]
        may_run_ahead = self._local.devices[0].is_asynchronous and self._bound and self._batches > self._waits_until
        if may_run_ahead and isinstance(length, Tensor):
            return Unjudged(length, self._judge_late)
        if not math.isfinite(value := float(length)):
            return False
        if value > self._bound:
            if not self._comes_again(objective, source, mean, start):
                return False
            self._longest_proved = max(self._longest_proved, value)
        self._recent[0] = max(self._recent[0], value)
        return True

    @property
    def has_found_fault(self) -> bool:
        return self._finding is Finding.FAULTY

    @property
    def _bound(self) -> float:
        return MOST_GROWTH * min(max(self._recent), self._longest_proved)

    def _judge_late(self, length: float) -> bool:
        if is_usual := length <= self._bound:
            self._recent[0] = max(self._recent[0], length)
        else:
            self._waits_until = self._batches + BATCHES_AFTER_A_LATE_ONE
        return is_usual

    def _comes_again(self, objective: Objective, source: Source, mean: Mean, start: _Start) -> bool:
        """The gradient that is handed in stays the first, or noise that makes one large would be drawn away."""
        began, is_same = time.monotonic(), False
        with suppress(*NO_ANSWER), self._probe(objective, source) as probe:
            first = probe.reading_in_model(mean, objective.scale)
            with _gradients_aside(objective):
                self._test(objective, source)
                # This comes last, so that whatever the loss notes of its last call is of this batch.
                is_same = are_alike(first, probe.anew(start.rewind).gradient([], seed=0))
        if not is_same:
            self._next_proof_at = self._time_for_next(began)
        return is_same and self._finding is Finding.SOUND

    def _test(self, objective: Objective, source: Source) -> None:
        was_faulty, places = self.has_found_fault, [it.place for it in self._local.devices]
        # What the card still has to do is not the test's time.
        for device in self._local.devices:
            device.read(torch.zeros(1, device=device.place)).wait()
        began = time.monotonic()
        if not multiplies_rightly(places):
            self._finding = Finding.FAULTY
        elif self.known is None:
            self._finding = Finding.UNKNOWN
        else:
            with self._probe(objective, source) as probe:
                self._finding = self.known.test(probe)
        self._next_test_at, self._batches_to_next_test = self._time_for_next(began), FEWEST_BATCHES_PER_TEST
        if self.has_found_fault and not was_faulty:
            warnings.warn(
                "this machine computes wrongly: it has given another answer to a question whose answer is known. Its "
                "batches are left out until it gives the right one. Check its card for heat or overclocking. If the "
                "loop itself scales the gradient, as by a reversal's ramp, take that from the loss function's `epoch`",
                stacklevel=2,
            )

    @contextmanager
    def _probe(self, objective: Objective, source: Source) -> Iterator[Probe]:
        with self._local.calls_unnoted(), Probe(objective, source, self._local.moving()) as probe:
            yield probe

    def _time_for_next(self, began: float) -> float:
        return (now := time.monotonic()) + max(self._time_per_test * (now - began), LEAST_TIME_PER_TEST_S)


def _generator_of(card: torch.device) -> tuple[Callable[[Any], object], Tensor]:
    runtime = torch.get_device_module(card)
    return lambda state: runtime.set_rng_state(state, card), runtime.get_rng_state(card)


def _length(objective: Objective, mean: Mean) -> Tensor | float | None:
    """Of what the batch adds to a sum, on the first gradient's device."""
    gradients = [it.grad for it in objective.parameters.values() if it.grad is not None]
    if not gradients:
        return None
    values = [it.coalesce().values() if it.is_sparse else it for it in gradients]
    if all(it.dtype == torch.float32 and isinstance(devices.at(it.device), devices.Processor) for it in values):
        # There a product is several times as fast as a norm.
        flats = (it.detach().reshape(-1) for it in values)
        return math.sqrt(sum(float(it.dot(it)) for it in flats)) * float(mean.count) / objective.scale
    # A length would overflow that type.
    half = [torch.linalg.vector_norm(it, dtype=torch.float32) for it in values if it.dtype == torch.float16]
    others = [it for it in values if it.dtype != torch.float16]
    norms = [*half, *(torch._foreach_norm(others) if others else [])]
    if any(it.device != norms[0].device for it in norms):
        norms = [it.to(norms[0].device) for it in norms]
    count = (
        mean.count.reshape(()).to(norms[0].device, non_blocking=True) if isinstance(mean.count, Tensor) else mean.count
    )
    length: Tensor = torch.linalg.vector_norm(torch.stack(norms).float()) * count / objective.scale
    return length


@contextmanager
def _gradients_aside(objective: Objective) -> Iterator[None]:
    """They wait on the host, as a card may have room for only one."""
    aside = []
    try:
        for parameter in objective.parameters.values():
            if parameter.grad is not None:
                aside.append((parameter, parameter.grad.to("cpu")))
                parameter.grad = None
        yield
    finally:
        for parameter, gradient in aside:
            parameter.grad = gradient.to(parameter.device)
