"""A trainer's steps of its own, in a run that has them. crates/tensor/src/owner/local.rs has the owners' side.

A trainer's contributions to an epoch add up to how far it has moved from the epoch's state, times the weight of the
batches that they name. So a second one is that product, less what has been sent.
See journal/local-steps.md.
"""

import bisect
import math
import time
import warnings
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from .. import _core
from ..model import devices
from ..model.own_weights import OwnWeights, arithmetic
from ..peer.records import Run, Values
from .inner import Rule, rule_for
from .pace import FEWEST_ROWS, Pace
from .sums import Counted, Sum, Sums
from .verdict import Verdict

SHORT_EPOCHS_BEFORE_WARNING = 3
MOST_UNSOUND_BATCHES = 16
"""After so many in a row the own weights are taken to be the cause. Fewer cost only themselves."""


class _Moments(NamedTuple):
    """The first moments as they were after so many of the epoch's samples."""

    samples: int
    means: dict[int, tuple[Tensor, float]]


class _Sent(NamedTuple):
    """The sum of the epoch's contributions so far, on the host."""

    weight: float
    values: Tensor


class LocalSteps(Sums):
    """Its sums hold only the averaged buffers. The rest of a contribution is read from the `weights` when it is cut."""

    has_host_moments = False
    """Spares a card 8 bytes for each of Adam's parameters, for two trips over the bus at each step. `swarmstep train`
    turns it on before the first batch, if the model would not fit otherwise. See journal/small-cards.md."""

    def __init__(self, node: _core.Node, run: Run, weights: OwnWeights) -> None:
        self._run, self._weights, self._aim = run, weights, run.local_steps or 1
        self._tensors = {it.offset: it for it in run.tensors if it.size}
        self._rules: dict[int, Rule] = {}
        self._turn: _core.Turn | None = None
        self.pace = Pace(self._aim, run.target, run.target, 0.0)
        self._waiting_weight = 0.0
        """That of the batches which are in the rules, and in no step yet."""
        self._learnt = 0
        """The samples of this epoch that the first moments have."""
        self._is_just_cut = self._has_given_up = False
        self._at_cut: _Moments | None = None
        self._sent: _Sent | None = None
        self.unsound_batches = 0
        """In a row."""
        self._is_cut_unsound = False
        self._share = 0.0
        """This peer's usual part of an epoch, once it has had one."""
        self._usual = float(run.target)
        self._last_batch = self._short_epochs = 0
        super().__init__(node, weights.lock)

    def begin_turn(self, turn: _core.Turn) -> None:
        """The turn's state has been loaded by now."""
        with self.lock, arithmetic():
            last, self._turn = self._turn, turn
            if last is not None and (last.tag, last.state) == (turn.tag, turn.state):
                if self._has_given_up:
                    self._go_back_to(None)
                    self._begin_pace(turn)
                return self.pace.plan(turn.due_in_s, time.monotonic())
            self.give_up("missed_epoch")
            self._weights.go_back()
            if last is not None and not turn.follows(last):
                # The moments are of epochs that have been undone.
                self._rules.clear()
            own, everybodys, peers = self._node.sealed_samples(turn)
            self._keep_moments_of(own if last is not None and last.tag == turn.epoch else 0)
            self._warn_of_few_steps(turn)
            if own:
                # In short epochs shares swing from one to the next.
                self._share = ((self._share or own / everybodys) + own / everybodys) / 2
            self._usual = turn.target * (self._share or 1 / max(peers, 1))
            self._begin_pace(turn)

    def _begin_pace(self, turn: _core.Turn) -> None:
        self.pace, self._has_given_up = Pace(self._aim, turn.target, self._usual, time.monotonic()), False

    def give_up(self, reason: str) -> None:
        """The own weights are about to be lost, so no batch that led to them can count."""
        with self.lock:
            self._deliver()
            for total in self._sums.values():
                total.drop(reason)
            self._waiting_weight, self.pace.waiting, self._has_given_up = 0.0, 0, True
            self._sent, self.unsound_batches, self._is_cut_unsound = None, 0, False

    def go_back_if_unsound(self) -> None:
        """Before the next turn. With unsound own weights no batch would count, and the epoch might never close."""
        if self._is_cut_unsound or (self.unsound_batches >= MOST_UNSOUND_BATCHES and self._weights.moves):
            with self.lock:
                self.give_up("not_finite")
                self._start_afresh()
            warnings.warn(
                "this peer's own weights may have diverged, so it goes back to the swarm's state and its steps in this "
                "epoch are dropped. If that keeps happening, the organiser should lower the rate",
                stacklevel=5,
            )

    def _start_afresh(self) -> None:
        self._rules.clear()
        self._at_cut, self._sent, self._waiting_weight = None, None, 0.0
        self._weights.go_back()

    def _keep_moments_of(self, sealed: int) -> None:
        """No batch that has missed its epoch may move a later one."""
        at_cut, learnt = self._at_cut, self._learnt
        self._at_cut, self._learnt, self._is_just_cut = None, 0, False
        if sealed != learnt:
            self._go_back_to(at_cut if at_cut is not None and at_cut.samples == sealed else None)

    def _go_back_to(self, moments: _Moments | None) -> None:
        for offset, rule in self._rules.items():
            if moments is not None and offset in moments.means:
                mean, rule.mean_filled = moments.means[offset]
                rule.mean.copy_(mean)
            else:
                rule.mean.zero_()
                rule.mean_filled = 0.0

    def _warn_of_few_steps(self, turn: _core.Turn) -> None:
        self._short_epochs = self._short_epochs + 1 if 0 < self.pace.steps < self._aim / 2 else 0
        if self._short_epochs == SHORT_EPOCHS_BEFORE_WARNING:
            advice = f"its batches should have about {math.ceil(self.pace.each)} rows, not {self._last_batch}"
            if turn.batch_size or self._last_batch < 2 * max(FEWEST_ROWS, self.pace.each):
                advice = "unless its machine is far slower than the others, the organiser should raise target_samples"
            warnings.warn(
                f"this peer takes only {self.pace.steps} of the run's {self._aim} local steps: {advice}",
                stacklevel=7,
            )

    def _add(self, total: Sum, batch: int, verdict: Verdict) -> None:
        used, self.unsound_batches = list(verdict.parts), 0
        gradients, verdict.parts = self._split(verdict)
        with arithmetic(), total.adding(batch, verdict):
            try:
                total.squared_length += self._learn(gradients, verdict) ** 2
                self._mark(used)
            except BaseException:
                # Some tensors may have been stepped, and others not.
                self._start_afresh()
                raise

    def _split(self, verdict: Verdict) -> tuple[dict[int, Tensor], dict[devices.Device, list[devices.Part]]]:
        """The gradient of each tensor that has one, and the buffers' parts. One part may have all of those."""
        gradients, buffers, offsets, end = {}, [], list(self._tensors), self._run.size
        for start, values in (part for parts in verdict.parts.values() for part in parts):
            flat = values.view(-1)
            for offset in offsets[bisect.bisect_left(offsets, start) : bisect.bisect_left(offsets, start + len(flat))]:
                gradients[offset] = flat[offset - start :][: self._tensors[offset].size]
            if start + len(flat) > end:
                buffers.append((max(start, end), flat[max(end - start, 0) :]))
        return gradients, devices.grouped(buffers)

    def _learn(self, gradients: dict[int, Tensor], verdict: Verdict) -> float:
        """Takes in a batch, and steps if it is time. Gives the length of the gradient of its summed loss."""
        assert self._turn is not None
        values, length = self._weights.find(), 0.0
        for offset, tensor in ((offset, it) for offset, it in self._tensors.items() if offset in values):
            if offset not in self._rules:
                group = self._run.groups[tensor.group or 0]
                self._rules[offset] = rule_for(group, values[offset], tensor.shape, self.has_host_moments)
            self._rules[offset].follow(values[offset])
        if self._is_just_cut:
            # Most often the epoch closes without this batch.
            means = {offset: (it.mean.to("cpu", copy=True), it.mean_filled) for offset, it in self._rules.items()}
            self._at_cut, self._is_just_cut = _Moments(self._learnt, means), False
        self._learnt, self._last_batch = self._learnt + verdict.samples, verdict.samples
        if gradients:
            factor, weight = float(verdict.factor), verdict.so_far.weight or verdict.samples
            length = factor * _length(list(gradients.values()))
            if self._turn.clip_norm is not None:
                factor *= min(self._turn.clip_norm / (length / weight + 1e-6), 1.0)
            for offset, rule in self._rules.items():
                if not self._waiting_weight:
                    rule.begin()
                if offset in gradients:
                    rule.add(gradients[offset].to(rule.device), factor)
            self._waiting_weight += weight
        if self.pace.add(verdict.samples) and self._waiting_weight:
            for offset, rule in self._rules.items():
                values[offset].sub_(rule.step(values[offset], self._rate(), self._waiting_weight, is_taken=True))
            self._weights.note_move()
            self.pace.note_step()
            self._waiting_weight = 0.0
        return length

    def _rate(self) -> float:
        assert self._turn is not None
        return self._turn.rate_before + self.pace.progress * (self._turn.rate - self._turn.rate_before)

    def _hand_over(self, total: Sum, counted: Counted) -> None:
        weight = sum(it or 0.0 for _, _, it in counted)
        # If this one fails, the next begins from nothing.
        sent, self._sent, self._is_just_cut = self._sent, None, True
        sent = sent or _Sent(0.0, torch.from_numpy(np.zeros(self._run.size, np.float32)))

        def download() -> None:
            for offset, position in self._positions() if weight else []:
                devices.at(position.device).download([(offset, position)], write)
            total.download(self._node.write_sum)

        def write(offset: int, values: Values) -> None:
            state = torch.empty(len(values), dtype=torch.float32, device="cpu")
            self._weights.state.read(offset, state.numpy())
            before = sent.values[offset : offset + len(values)]
            more = state.sub_(torch.from_numpy(values)).mul_(sent.weight + weight).sub_(before)
            before.add_(more)
            peak, _ = _core.survey([(offset, more.numpy())], False)
            self._is_cut_unsound |= not (math.isfinite(peak) and peak <= self._run.gradient_limit * weight)
            self._node.write_sum(offset, more.numpy())

        with arithmetic():
            length = math.sqrt(total.squared_length)
            self._node.deliver_sum(counted, download, total.buffer_growth(), length, total.is_proved())
        self._sent = sent._replace(weight=sent.weight + weight)

    def _positions(self) -> Iterator[devices.Part]:
        """Where each tensor has got to. The batches that wait for a step make a part of one, on a copy.

        The model may be in mid-batch, and a contribution must have every batch that it names.
        """
        rate = self._rate() * min(self.pace.waiting / self.pace.each, 1.0)
        for offset, rule in self._rules.items():
            values = self._weights.values[offset]
            if not self._waiting_weight:
                yield offset, values
                continue
            for part, piece in rule.pieces():
                own = values[part].to(rule.device)
                yield offset + part.start, own - piece.step(own, rate, self._waiting_weight, is_taken=False)


def _length(tensors: list[Tensor]) -> float:
    norms = torch._foreach_norm(tensors)
    return float(torch.stack([it.to(norms[0].device) for it in norms]).cpu().double().norm())
