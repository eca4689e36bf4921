"""All ranks of a `torch.distributed` job as one peer. See journal/one-peer-a-machine.md.

Rank 0 has the node. Each rank weighs and judges its own batch, and rank 0 hands in the sum of the sound ones.
"""

from collections.abc import Callable, Sequence, Sized
from datetime import timedelta
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn, TypeVar, cast

import torch
import torch.distributed as dist
from torch import nn

from . import _core, devices
from .data.checks import RowCheck
from .errors import StoppedError, SwarmstepError
from .member import Invitation, Settings, count_samples
from .optimizer import Optimizer
from .ranks import Ranks, UnmixedRanks
from .records import Batch, Run, Tensor, Values
from .verdict import Number, Outcome, Verdict

if TYPE_CHECKING:
    from typing_extensions import Unpack

_PATIENCE = timedelta(days=20)
"""The other ranks wait for rank 0 while it waits for the swarm. Gloo counts milliseconds in 31 bits."""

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

    def take_planes(self) -> tuple[None, None]:
        return None, None


class _Share(NamedTuple):
    """One rank's part of a step."""

    batches: Sequence[Batch] | int = ()
    outcome: Outcome = Outcome()
    buffer_growth: float = 1.0

    @property
    def weight(self) -> float:
        return count_samples(self.batches) if self.outcome.weight is None else self.outcome.weight


class _Plane(NamedTuple):
    """Values that rank 0 has sent."""

    values: torch.Tensor

    def read(self, offset: int, into: Values) -> None:
        torch.from_numpy(into).copy_(self.values[offset : offset + len(into)])


class _NoNode:
    """Stands for the node, and for the check of its rows, on the other ranks."""

    _is_open = True

    def is_open(self) -> bool:
        return self._is_open

    def close(self, _hurries: bool) -> None:
        self._is_open = False

    def _ignore(self, *_: object) -> None:
        pass

    count_dropped = use_rows = prepare = check = watch = _ignore

    def wait_for_cut(self) -> NoReturn:
        raise StoppedError("only rank 0 has sums")

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(f"only rank 0 is in touch with the swarm, so only it has `{name}`")


class DistributedOptimizer(Optimizer):
    """An `Optimizer` that every rank makes, and calls as often as the others. Together they are one peer.

    Each rank gets rows of its own. The invitation and the settings are rank 0's.
    """

    def __init__(self, model: nn.Module, invitation: Invitation = None, **settings: "Unpack[Settings]") -> None:
        if not (dist.is_available() and dist.is_initialized()):
            raise SwarmstepError("call torch.distributed.init_process_group() first, or use swarmstep.Optimizer")
        self._is_peer = dist.get_rank() == 0
        # Waits in the job's own group would time out. It carries only tensors, once all ranks have met in this one.
        self._group: Any = dist.new_group(backend="gloo", timeout=_PATIENCE)
        super().__init__(model, invitation, **settings)

    @property
    def saved(self) -> int | None:
        """As of the last step, and the same on every rank, so that a loop may end on it."""
        return cast(DistributedOptimizer, self._unwrapped())._saved

    def close(self) -> None:
        """Leaves as `Optimizer.close` does. A wrapper that is made from now on averages as usual."""
        cast(UnmixedRanks, self._ranks).close()
        super().close()

    def _on_peer(self, work: Callable[[], _Result]) -> _Result:
        """Runs on rank 0. Every rank gets the result, or raises the exception."""
        answer: list[Any] = [None, None]
        if self._is_peer:
            try:
                answer[0] = work()
            except Exception as error:
                answer[1] = error
        dist.broadcast_object_list(answer, 0, self._group)
        if answer[1] is not None:
            raise answer[1]
        return cast(_Result, answer[0])

    def _gather(self, own: _Result) -> list[_Result]:
        everyones = [own] * dist.get_world_size()
        dist.all_gather_object(everyones, own, self._group)
        return everyones

    def _watch_ranks(self, model: nn.Module) -> Ranks:
        return UnmixedRanks(model)

    def _start_node(self, invitation: Invitation, keep_parameters: bool, **settings: "Unpack[Settings]") -> Run:
        self._node, start = cast(_core.Node, _NoNode()), super()._start_node
        return self._on_peer(lambda: start(invitation, keep_parameters, **settings))

    def _use_rows(self, data: Sized) -> RowCheck:
        lengths = self._gather(len(data))
        self._on_peer(lambda: list(map(self._node.use_rows, lengths)))
        return super()._use_rows(data) if self._is_peer else cast(RowCheck, self._node)

    def _draw(self, count: int) -> Batch:
        # A framework may shard the model once it has the optimizer, and before it reads a batch.
        cast(UnmixedRanks, self._ranks).check_layers()
        counts, draw = self._gather(count), super()._draw
        return self._on_peer(lambda: list(map(draw, counts)))[dist.get_rank()]

    def _take_turn(self, reload: bool = False) -> None:
        super()._take_turn(any(self._gather(reload)))

    def _await_turn(self) -> tuple[_core.Turn, float | None]:
        wait, own = super()._await_turn, []

        def describe() -> tuple[_Turn, float | None, int | None]:
            turn, weight = wait()
            own.append(turn)
            return _Turn(*(getattr(turn, name) for name in _Turn._fields)), weight, self._node.saved_before(turn)

        turn, weight, self._saved = self._on_peer(describe)
        return own[0] if own else cast(_core.Turn, turn), weight

    def _is_needed_after_end(self) -> bool | None:
        return self._on_peer(super()._is_needed_after_end)

    def _load(self, parameters: _core.Plane, fixed: _core.Plane) -> None:
        if not self._is_peer:
            # An edit that this rank found later could no longer be taken out of rank 0's sum.
            self._local.edits.stay_wary()
        if any(self._gather(self._local.edits.has_stale_frozen)):
            fixed = self._broadcast(fixed, self.run.fixed)
        super()._load(self._broadcast(parameters, self.run.tensors + self.run.averaged), fixed)

    def _zeros(self, layout: Sequence[Tensor]) -> torch.Tensor:
        size = max((tensor.offset + tensor.size for tensor in layout), default=0)
        return torch.zeros(size, dtype=torch.float32, device=self._local.edits.devices[0].place)

    def _broadcast(self, plane: _core.Plane, layout: Sequence[Tensor]) -> _core.Plane:
        if len(values := self._zeros(layout)):
            if self._is_peer:
                devices.at(values.device).upload(plane, 0, values)
            dist.broadcast(values, 0)
        return plane if self._is_peer else cast(_core.Plane, _Plane(values))

    def _card_to_run_ahead_of(self, samples: int | None) -> None:
        """Rank 0 must know which ranks' batches are sound."""
        super()._card_to_run_ahead_of(samples)

    def _hand_in(
        self,
        parts: Sequence[devices.Part],
        scale: Number,
        batches: Sequence[Batch] | int,
        loss: Number | None = None,
        weight: Number | None = None,
        buffer_growth: float = 1.0,
        overflowed: Number | None = None,
        waits: bool = True,
    ) -> None:
        if (samples := count_samples(batches)) and weight is None:
            weight = self._estimate_weight(samples)
        verdict = Verdict(parts, scale, samples, loss, weight, overflowed, self.run.gradient_limit, is_hashed=False)
        self._hand_in_together(_Share(batches, verdict.wait(), buffer_growth), parts, float(scale))

    def _drop_not_finite(self) -> None:
        self._hand_in_together(_Share(outcome=Outcome(drop_reason="not_finite")), [], 1.0)

    def _hand_in_together(self, own: _Share, parts: Sequence[devices.Part], scale: float) -> None:
        shares = self._gather(own)
        for reason in filter(None, (it.outcome.drop_reason for it in shares)):
            self._node.count_dropped(reason)
        if own.outcome.drop_reason:
            self._tell_of_drop(own.outcome.drop_reason)
        sound = [it for it in shares if count_samples(it.batches) and not it.outcome.drop_reason]
        total, mean = sum(it.weight for it in sound), []
        if total:
            flat = self._zeros(self.run.tensors + self.run.averaged)
            for offset, values in parts if own.weight and not own.outcome.drop_reason else []:
                flat[offset : offset + values.numel()].copy_(values.view(-1)).mul_(scale * own.weight / total)
            dist.reduce(flat, 0)
            mean = [(0, flat)]
        if not self._is_peer:
            return
        drawn = [batch for it in sound if not isinstance(it.batches, int) for batch in it.batches]
        used = drawn or sum(count_samples(it.batches) for it in sound) or []
        losses = [(it.outcome.loss, it.weight) for it in sound if it.outcome.loss is not None and it.weight]
        loss = sum(one * weight for one, weight in losses) / sum(weight for _, weight in losses) if losses else None
        growth = max((it.buffer_growth for it in sound), default=1.0)
        super()._hand_in(mean, 1.0, used, loss, total if sound else None, growth)
