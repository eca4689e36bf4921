"""Judges a batch on the device that computed it, so that the host need not wait to know whether to add it."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from .. import _core
from ..model import devices
from ..model.buffers import Unread
from ..model.changes import Changes

Number = Tensor | float
"""A tensor here is a single value on the gradient's device, which may not have computed it yet."""

LEAST_WEIGHT, MOST_WEIGHT = _core.WEIGHT_RANGE
_UNSOUND_AND_EDITED = 2
MOST_PROVED_BUFFER_GROWTH = 4.0
"""A proof is of the gradient, in which garbage in BatchNorm's statistics need not show."""


def number(value: Number | None, card: torch.device | None) -> Number | None:
    """A plain number, unless it lies on a `card` that the batch does not wait for."""
    if not isinstance(value, Tensor):
        return value
    return value.detach().reshape(()).float() if value.device == card else float(value.item())


def known(value: Number | None) -> float | None:
    return None if isinstance(value, Tensor) else value


class Unjudged(NamedTuple):
    """A batch's length on a card, and what says from it whether the batch is proved. Any thread may call that."""

    length: Tensor
    is_proved: Callable[[float], bool]


Proof = Unjudged | bool
"""See `Soundness`."""


class Gradient(NamedTuple):
    """`scale` times the `parts` is the gradient of a batch's mean `loss`, which is over `weight` things."""

    parts: Sequence[devices.Part] = ()
    scale: float = 1.0
    loss: Number | None = None
    weight: Number | None = None
    is_edited: Tensor | None = None
    """Whether it was computed on other parameters than the run's, if only the device knows that yet."""
    buffer_growth: float = 1.0
    fingerprint: int | None = None
    """Of a stream's batch. Without it the gradient is hashed."""
    unread: Unread | None = None
    proof: Proof = False


NO_GRADIENT = Gradient()


class Outcome(NamedTuple):
    loss: float | None = None
    weight: float | None = None
    drop_reason: str | None = None
    """Why the batch is not in its sum, if it is not."""
    buffer_growth: float = 1.0
    is_proved: bool = False

    @property
    def lacks_proof(self) -> bool:
        """Whether it adds to its sum what nobody has proved."""
        adds_nothing = self.drop_reason is not None or self.weight == 0
        return not adds_nothing and not (self.is_proved and self.buffer_growth <= MOST_PROVED_BUFFER_GROWTH)


class Verdict:
    """Whether a gradient is sound."""

    def __init__(self, gradient: Gradient, samples: int, limit: float, is_hashed: bool) -> None:
        parts, scale, loss, weight, is_edited, growth, self.fingerprint, self._unread, self._proof = gradient
        self.samples, self._is_scaled = samples, scale < 1
        self.so_far = Outcome(known(loss), known(weight), buffer_growth=growth, is_proved=self._proof is True)
        """What the host knows without the device."""
        self.late_parts: list[devices.Part] = []
        """What the buffers that were unread add to the sum, after `wait`. They lie on the host."""
        self.spoils_its_sum = False
        """Whether those are unsound, though the card has added the gradient."""
        self._limit = limit
        # A mean over no tokens is NaN. Such a batch adds its rows and nothing else.
        is_weightless = self.so_far.weight is not None and self.so_far.weight < LEAST_WEIGHT
        self.parts = devices.grouped(part for part in parts if part[1].numel() and not is_weightless)
        self._reading: devices.Reading | None = None
        if not self.parts:
            return
        surveys = [device.survey(group, is_hashed and self.fingerprint is None) for device, group in self.parts.items()]
        if hashes := [it for _, it in surveys if it is not None]:
            self.fingerprint = sum(hashes) % 2**64
        device, peak = next(iter(self.parts)), surveys[0][0]
        for other, _ in surveys[1:]:
            peak = peak.maximum(other.to(device.place))
        peak = (peak * scale).abs()
        if self._unread is not None:
            peak = peak.maximum(self._unread.peak)
        is_sound = peak <= limit
        if isinstance(loss, Tensor):
            is_sound &= loss.isfinite()
        if isinstance(weight, Tensor):
            is_sound &= weight == weight.clamp(LEAST_WEIGHT, MOST_WEIGHT)
        if is_edited is not None:
            is_sound &= ~is_edited
        self._is_left_out = (~is_sound).float()
        self.factor = scale * (samples if weight is None else weight)
        objections = self._is_left_out if is_edited is None else self._is_left_out + is_edited
        length = self._proof.length.to(device.place) if isinstance(self._proof, Unjudged) else None
        facts = {"objections": objections, "peak": peak, "loss": loss, "weight": weight, "length": length}
        unknown = {name: it.float() for name, it in facts.items() if isinstance(it, Tensor)}
        values, self._names = torch.stack(list(unknown.values())), list(unknown)
        self._reading = device.read(values if self._unread is None else torch.cat([values, self._unread.values]))

    def is_known(self) -> bool:
        return self._reading is None or self._reading.has_arrived()

    def wait(self) -> Outcome:
        if self._reading is not None:
            facts, buffers = np.split(self._reading.wait().numpy(), [len(self._names)])
            known_facts = dict(zip(self._names, facts.tolist(), strict=True))
            outcome = self._outcome(known_facts)
            if self._unread is not None and not known_facts["objections"]:
                outcome = self._take_buffers(self._unread.changes(buffers), outcome)
            self.so_far, self._reading = outcome, None
        return self.so_far

    def _take_buffers(self, changes: Changes, outcome: Outcome) -> Outcome:
        # The card has judged the buffers, and not what the host works out from them.
        self.spoils_its_sum = not all(np.abs(values).max() <= self._limit for _, values in changes.parts)
        weight = self.samples if outcome.weight is None else outcome.weight
        self.late_parts = [(offset, torch.from_numpy(values * weight)) for offset, values in changes.parts]
        return outcome._replace(buffer_growth=changes.growth)

    def _outcome(self, facts: dict[str, float]) -> Outcome:
        loss, weight = facts.get("loss", self.so_far.loss), facts.get("weight", self.so_far.weight)
        if not facts["objections"]:
            is_proved = self._proof.is_proved(facts["length"]) if isinstance(self._proof, Unjudged) else self._proof
            return self.so_far._replace(loss=loss, weight=weight, is_proved=is_proved)
        if weight is not None and 0 <= weight < LEAST_WEIGHT:
            return Outcome(weight=0.0)
        if facts["objections"] == _UNSOUND_AND_EDITED:
            return Outcome(drop_reason="parameters_changed")
        if self._is_scaled and math.isfinite(loss or 0.0) and not math.isfinite(facts["peak"]):
            return Outcome(drop_reason="scaler")
        is_finite = math.isfinite(facts["peak"] + (loss or 0.0)) and 0 <= (weight or 0.0) < math.inf
        return Outcome(drop_reason="too_large" if is_finite else "not_finite")

    def add(self, sums: list[Tensor], gradients: list[Tensor]) -> None:
        """Adds the gradients, times the batch's weight, unless it turns out to be unsound."""
        if self._reading is None and not isinstance(self.factor, Tensor):
            if self.so_far.drop_reason is None:
                torch._foreach_add_(devices.for_one_thread(sums), devices.for_one_thread(gradients), alpha=self.factor)
            return
        # A factor of zero would not keep a NaN out. Plain SGD is an add, and its fused kernel can be told to skip.
        torch._fused_sgd_(
            sums,
            gradients,
            [],
            weight_decay=0.0,
            momentum=0.0,
            lr=-self.factor,
            dampening=0.0,
            nesterov=False,
            maximize=False,
            is_first_step=False,
            found_inf=self._is_left_out,
        )
