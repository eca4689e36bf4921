"""All ranks of a `torch.distributed` job as one peer. See journal/one-peer-a-machine.md.

Rank 0 has the node. Each rank weighs and judges its own batch, and rank 0 hands in the sum of the sound ones.
"""

import functools
import warnings
from collections.abc import Callable, Sequence, Sized
from contextlib import ExitStack
from typing import TYPE_CHECKING, NamedTuple, NoReturn, TypeVar, cast

import torch
import torch.distributed as dist
from torch import nn

from .. import _core
from ..data import checks
from ..errors import StoppedError, SwarmstepError
from ..model import devices
from ..model.own_weights import arithmetic
from ..peer import signals
from ..peer.member import Invitation, Settings, count_samples
from ..peer.records import Batch, Run, Tensor, Values
from ..peer.reference import Parts, RunsReference
from .meetings import Meetings, Purpose
from .optimizer import Optimizer
from .verdict import NO_GRADIENT, Gradient, Outcome, Verdict

if TYPE_CHECKING:
    from typing_extensions import Unpack

MOST_LONE_STEPS = 20
"""A rank raises once so many of its batches in a row had none of the other ranks' beside them."""

_Result = TypeVar("_Result")


class _Turn(NamedTuple):
    """What the other ranks know of a turn."""

    is_last: bool
    target: int
    tag: int
    epoch: int
    state: str
    rate: float
    clip_norm: float | None
    batch_size: int | None
    loss_tolerance: float | None
    edition: int | None
    reference: Parts
    """With rank 0's own where none is sealed."""


class _Offer(NamedTuple):
    """What rank 0 has waited for."""

    turn: _Turn
    weight_per_sample: float | None
    saved: int | None
    step_rows: float
    """All ranks' rows in a local step."""


class _Need(NamedTuple):
    """What a rank brings to the start of a turn."""

    state: str | None
    """The one that its model has, unless it must be loaded anyway."""
    has_stale_frozen: bool
    offer: _Offer | None
    moves: int
    """See `OwnWeights.moves`."""


class _Share(NamedTuple):
    """One rank's part of a step."""

    batches: Sequence[Batch] | int = ()
    outcome: Outcome = Outcome()
    gradient_hash: int | None = None
    """Of a stream's batch."""

    @property
    def is_sound(self) -> bool:
        return count_samples(self.batches) > 0 and not self.outcome.drop_reason

    @property
    def weight(self) -> float:
        return count_samples(self.batches) if self.outcome.weight is None else self.outcome.weight


class _Plane(NamedTuple):
    """Values that rank 0 has sent."""

    values: torch.Tensor

    def read(self, offset: int, into: Values) -> None:
        torch.from_numpy(into).copy_(self.values[offset : offset + len(into)])


class _NoNode:
    """Stands for the node on the other ranks."""

    _is_open = True

    def is_open(self) -> bool:
        return self._is_open

    def close(self, _hurries: bool) -> None:
        self._is_open = False

    def _ignore(self, *_: object) -> None:
        pass

    count_dropped = give_back = use_rows = _ignore

    def wait_for_cut(self) -> NoReturn:
        raise StoppedError("only rank 0 has sums")

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(f"only rank 0 is in touch with the swarm, so only it has `{name}`")


class DistributedOptimizer(Optimizer):
    """An `Optimizer` that every rank makes. Together they are one peer, and each must take as many batches.

    Each rank gets rows of its own. The invitation and the settings are rank 0's.
    """

    _saved: int | None
    _is_loading: bool
    _last_tag: int | None = None

    def __init__(self, model: nn.Module, invitation: Invitation = None, **settings: "Unpack[Settings]") -> None:
        if not (dist.is_available() and dist.is_initialized()):
            raise SwarmstepError("call torch.distributed.init_process_group() first, or use swarmstep.Optimizer")
        self._is_peer = dist.get_rank() == 0
        self._meetings = Meetings()
        self._lone_steps = 0
        with self._meetings.sharing_errors():
            super().__init__(model, invitation, **settings)

    @property
    def saved(self) -> int | None:
        """As of the last step, and the same on every rank, so that a loop may end on it."""
        return cast(DistributedOptimizer, self._itself())._saved

    def close(self) -> None:
        self._meetings.close()
        super().close()

    def _on_failure(self, error: BaseException) -> None:
        self._meetings.call_off(error)

    def _ask_peer(self, purpose: Purpose, own: int, answer: Callable[[list[int]], _Result]) -> _Result | None:
        """Rank 0's `answer` to all ranks' numbers, which must not wait. `None` if the others are past this point."""
        answers: list[_Result | None] = []

        def work(everyones: list[int]) -> None:
            answers.extend(self._meetings.gather(lambda: answer(everyones) if self._is_peer else None))

        return answers[0] if self._meetings.meet(purpose, own, work) else None

    def _on_every_rank(self, work: Callable[[], None]) -> None:
        """Every rank finishes it before any raises, so that all can go on alike."""
        failure: SwarmstepError | None = None
        try:
            work()
        except SwarmstepError as error:
            failure = error

        def tell() -> None:
            if failure is not None:
                raise failure

        self._meetings.meet(Purpose.CHECKED, None, lambda _: self._meetings.gather(tell))
        tell()

    def _all_ranks(self, is_so: bool) -> bool:
        everyones: list[bool] = []
        self._meetings.meet(Purpose.STREAM, is_so, everyones.extend)
        return is_so and all(everyones)

    def _meet_with_tensors(self, purpose: Purpose, own: _Result, work: Callable[[list[_Result]], None]) -> bool:
        """`work` runs on another thread, and must take its turn with the loop's work on a card."""
        streams = [device.this_threads_stream() for device in self._local.devices]

        def on_loops_streams(everyones: list[_Result]) -> None:
            with ExitStack() as stack:
                for enter in streams:
                    stack.enter_context(enter())
                work(everyones)

        return self._meetings.meet(purpose, own, on_loops_streams)

    def _start_node(self, invitation: Invitation, keep_parameters: bool, **settings: "Unpack[Settings]") -> Run:
        self._node = cast(_core.Node, _NoNode())
        runs: list[Run | None] = []
        own = super()._start_node(invitation, keep_parameters, **settings) if self._is_peer else None
        self._meetings.meet(Purpose.JOINED, own, runs.extend)
        return cast(Run, runs[0])

    def _new_reference(self) -> RunsReference:
        return RunsReference(self._node if self._is_peer else None, has_ranks=dist.get_world_size() > 1)

    def _use_rows(self, data: Sized) -> checks.RowCheck:
        self._ask_peer(Purpose.ROWS, len(data), lambda lengths: list(map(self._node.use_rows, lengths)))
        return super()._use_rows(data) if self._is_peer else checks.of(None, self.run.fingerprint, self._reference)

    def _draw(self, count: int) -> Batch:
        draw = super()._draw
        batches = self._ask_peer(Purpose.DRAW, count, lambda counts: list(map(draw, counts)))
        assert batches is not None, "no other purpose wins over a draw"
        return batches[dist.get_rank()]

    def _take_turn(self, reload: bool = False) -> None:
        if self._lone_steps:
            # The other ranks are still in the last turn.
            return self._local.restore_buffers()
        with self._meetings.sharing_errors():
            need, self._is_offered = self._need(reload), False
            try:
                self._meet_with_tensors(Purpose.TURN, need, self._share_turn)
            finally:
                # Even an interrupted rank loads what the others do.
                if self._is_offered:
                    super()._take_turn(reload)
                    self._follow_rank_0()
                else:
                    self._local.restore_buffers()
            if self._is_offered and self._is_loading:
                self._meetings.meet(Purpose.LOADED, None)

    def _need(self, reload: bool) -> _Need:
        """On rank 0 this waits until the swarm wants a batch."""
        offer = None
        if self._is_peer:
            signals.exit_if_terminated()
            turn, weight = super()._await_turn(self._meetings.heed_call_off)
            self._next_turn = turn
            facts = _Turn(*(getattr(turn, name) for name in _Turn._fields))
            facts = facts._replace(reference=self._reference.parts(turn))
            offer = _Offer(facts, weight, self._node.saved_before(turn), super()._step_rows())
        # The own weights of another epoch are about to be given up.
        is_ahead = offer is None or (offer.turn.tag, offer.turn.state) == (self._last_tag, self._loaded_state)
        moves = self._own.moves if self._own is not None and is_ahead else 0
        return _Need(None if reload else self._loaded_state, self._local.has_stale_frozen, offer, moves)

    def _share_turn(self, needs: list[_Need]) -> None:
        """Gives every rank the turn and the values that it lacks, so that loading them takes no collective call."""
        turn, self._next_weight, saved, self._all_step_rows = cast(_Offer, needs[0].offer)
        parameters, fixed = self._next_turn.take_planes() if self._is_peer else (cast(_core.Plane, None),) * 2
        self._is_loading = any(it.state != turn.state for it in needs)
        if self._is_loading:
            parameters = self._broadcast(parameters, self.run.tensors + self.run.averaged)
            if any(it.has_stale_frozen for it in needs):
                fixed = self._broadcast(fixed, self.run.fixed)
        moves = needs[0].moves
        is_behind = moves > 0 and any((it.state, it.moves) != (turn.state, moves) for it in needs)
        self._last_tag, self._next_own = turn.tag, (moves, self._broadcast_own() if is_behind else None)
        if not self._is_peer:
            self._next_turn = cast(_core.Turn, turn)
        self._saved = saved
        self._planes, self._is_offered = [(parameters, fixed)], True

    def _broadcast_own(self) -> torch.Tensor:
        """Only rank 0 takes local steps."""

        def fill(flat: torch.Tensor) -> None:
            if self._is_peer and self._own is not None:
                for offset, values in self._own.values.items():
                    flat[offset : offset + len(values)].copy_(values)

        dist.broadcast(flat := self._flat(self.run.tensors, fill), 0)
        return flat

    def _follow_rank_0(self) -> None:
        (moves, flat), self._next_own = self._next_own, (0, None)
        if self._is_peer or self._own is None:
            return
        with arithmetic():
            if flat is not None:
                for offset, values in self._own.find().items():
                    values.copy_(flat[offset : offset + len(values)])
                self._own.note_move(moves)
            elif not moves:
                self._own.go_back()

    def _step_rows(self) -> float:
        return self._all_step_rows / dist.get_world_size()

    def _await_turn(self, meanwhile: Callable[[], None] | None = None) -> tuple[_core.Turn, float | None]:
        return self._next_turn, self._next_weight

    def _take_planes(self, turn: _core.Turn) -> tuple[_core.Plane, _core.Plane]:
        return self._planes.pop()

    def _is_needed_after_end(self) -> bool | None:
        is_needed = super()._is_needed_after_end
        return self._ask_peer(Purpose.STAY, 0, lambda _: is_needed())

    def _flat(self, layout: Sequence[Tensor], fill: Callable[[torch.Tensor], None]) -> torch.Tensor:
        """In a meeting, makes zeros and has them filled. If that fails on one rank, all raise."""
        size, made = max((tensor.offset + tensor.size for tensor in layout), default=0), []

        def make() -> None:
            made.append(torch.zeros(size, dtype=torch.float32, device=self._local.devices[0].place))
            fill(made[0])

        self._meetings.gather(make)
        return made[0]

    def _broadcast(self, plane: _core.Plane, layout: Sequence[Tensor]) -> _core.Plane:
        def fill(values: torch.Tensor) -> None:
            if self._is_peer and len(values):
                devices.at(values.device).upload(plane, 0, values)

        if len(values := self._flat(layout, fill)):
            dist.broadcast(values, 0)
        # Under local steps it is kept for the epoch.
        return plane if self._is_peer else cast(_core.Plane, _Plane(values if self._own is None else values.cpu()))

    def _card_to_run_ahead_of(self, needs_results: bool) -> None:
        """Rank 0 must know which ranks' batches are sound."""
        super()._card_to_run_ahead_of(needs_results)

    def _hand_in(self, batches: Sequence[Batch] | int, gradient: Gradient = NO_GRADIENT, waits: bool = True) -> None:
        is_stream = isinstance(batches, int)
        verdict = Verdict(gradient, count_samples(batches), self.run.gradient_limit, is_hashed=is_stream)
        own = _Share(batches, verdict.wait(), verdict.fingerprint)
        self._hand_in_together(own, gradient.parts, gradient.scale)

    def _drop_not_finite(self) -> None:
        self._hand_in_together(_Share(outcome=Outcome(drop_reason="not_finite")), [], 1.0)

    def _hand_in_together(self, own: _Share, parts: Sequence[devices.Part], scale: float) -> None:
        if self._turn is None:
            # This rank has missed the turn's start, so its model may have another state than rank 0's.
            own = _Share()
        shares: list[_Share] = []
        mean: list[devices.Part] = []

        def fill(total: float, flat: torch.Tensor) -> None:
            for offset, values in parts if shares[dist.get_rank()].is_sound and own.weight else []:
                flat[offset : offset + values.numel()].copy_(values.view(-1)).mul_(scale * own.weight / total)

        def add_up(everyones: list[_Share]) -> None:
            # Ranks whose streams have one seed would count each row several times.
            for rank, share in enumerate(everyones):
                earlier = [it.gradient_hash for it in everyones[:rank] if it.is_sound]
                is_repeated = share.gradient_hash is not None and share.gradient_hash in earlier
                shares.append(_Share(outcome=Outcome(drop_reason="repeated")) if is_repeated else share)
            if not self._is_peer:
                self._turn = None
            if total := sum(it.weight for it in shares if it.is_sound):
                flat = self._flat(self.run.tensors + self.run.averaged, functools.partial(fill, total))
                dist.reduce(flat, 0)
                mean.append((0, flat))

        if not self._meet_with_tensors(Purpose.STEP, own, add_up):
            return self._note_lone_step()
        self._lone_steps = 0
        for reason in filter(None, (it.outcome.drop_reason for it in shares)):
            self._node.count_dropped(reason)
        if shares[dist.get_rank()].outcome.drop_reason == "repeated":
            message = "a batch was dropped, as another rank had the same: seed each rank's stream with its own `seed`"
            warnings.warn(message, stacklevel=self._STEP_DEPTH + 4)
        elif own.outcome.drop_reason:
            self._tell_of_drop(own.outcome.drop_reason)
        if self._is_peer:
            self._hand_in_mean(mean, [it for it in shares if it.is_sound])

    def _note_lone_step(self) -> None:
        self._lone_steps += 1
        cause = "another rank went on without one: every rank must leave `minimize` after the same batch"
        if self._lone_steps >= MOST_LONE_STEPS:
            raise SwarmstepError(f"{self._lone_steps} batches in a row were dropped, as {cause}")
        warnings.warn(f"a batch was dropped, as {cause}", stacklevel=self._STEP_DEPTH + 4)

    def _hand_in_mean(self, mean: Sequence[devices.Part], sound: Sequence[_Share]) -> None:
        total = sum(it.weight for it in sound)
        drawn = [batch for it in sound if not isinstance(it.batches, int) for batch in it.batches]
        used = drawn or sum(count_samples(it.batches) for it in sound) or []
        losses = [(it.outcome.loss, it.weight) for it in sound if it.outcome.loss is not None and it.weight]
        loss = sum(one * weight for one, weight in losses) / sum(weight for _, weight in losses) if losses else None
        growth = max((it.outcome.buffer_growth for it in sound), default=1.0)
        is_proved = not any(it.outcome.lacks_proof for it in sound)
        super()._hand_in(
            used, Gradient(mean, 1.0, loss, total if sound else None, buffer_growth=growth, proof=is_proved)
        )
