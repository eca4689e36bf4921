"""The training loop of a language model's job."""

import functools
import time
from collections.abc import Callable
from enum import Enum, auto
from typing import TYPE_CHECKING, TypeVar

import torch

from ..peer.member import Invitation, Settings
from ..peer.records import Batch
from ..training.learner import Drawn, Learner
from ..training.objective import InPasses
from ..training.optimizer import Optimizer
from . import machine, models, passes, proof
from .consent import Preview
from .description import LanguageModel
from .fitting import Ways
from .held_out import HeldOut
from .ladder import Ladder
from .mixture import Mixture
from .passes import Way
from .pauses import Pauses
from .terminal import first_line, say

if TYPE_CHECKING:
    from typing_extensions import Unpack

_SKIP_S = 0.005
"""So that a peer does not spin through a shard that is lost."""
_OUTAGE_POLL_S = 0.25
_MEMORY_WAIT_S = 30
_LOSS_SCALE, _LEAST_LOSS_SCALE = 65536.0, 64.0
"""For float16. Once overflows have halved it below the second, small gradients would be lost."""

_Result = TypeVar("_Result")


class Trainer:
    """A model on its device, in a way that fits. Raises `JobError` if the machine will not do.

    If it `waits`, too little free memory is no such reason.
    """

    def __init__(
        self,
        preview: Preview,
        job: LanguageModel,
        shards: Mixture,
        device: str | None,
        batch_size: int | None,
        held_out: HeldOut | None = None,
        waits: bool = False,
    ) -> None:
        self._shards, self._rows, self._held_out = shards, job.index.rows, held_out
        self._device = machine.find_device(device)
        fit = functools.partial(self._fit, preview, job, batch_size and min(batch_size, preview.target))
        try:
            self._model, self._ladder = _with_memory(fit) if waits else fit()
        except (MemoryError, RuntimeError) as error:
            if machine.is_out_of_memory(error):
                raise machine.no_room_for_a_row() from None
            raise
        say(f"Training on {machine.name_of(self._device)}, with {self._ladder.way}. Ctrl-C leaves.")

    def _fit(self, preview: Preview, job: LanguageModel, batch_size: int | None) -> tuple[torch.nn.Module, Ladder]:
        machine.release_memory()
        rooms = _rooms(self._device, preview)
        model: torch.nn.Module = models.build(models.configure(job.config))
        # An earlier `init` did not check this, and this version of transformers may differ from the organiser's.
        proof.check_objective(model, job.index)
        models.expect_frozen_tensors()
        ways = Ways(model.to(self._device).train(), job.index)
        for on_host, room in rooms.items():
            if (way := ways.fastest(room, preview.target, batch_size)) is not None:
                self._has_host_moments, way = on_host, ways.compiled(way)
                machine.release_memory()
                return model, Ladder(way, ways.leaner)
        raise machine.no_room_for_a_row()

    def train(self, pauses: Pauses, last_epoch: float, invitation: Invitation, **settings: "Unpack[Settings]") -> None:
        with _with_memory(lambda: Optimizer(self._model, invitation, **settings)) as optimizer:
            rest = functools.partial(_rest, optimizer, last_epoch)
            if optimizer._steps is not None and optimizer._own is not None:
                optimizer._steps.has_host_moments, optimizer._own.may_stay = self._has_host_moments, True
            learner = _with_memory(lambda: self._learner(optimizer), rest)

            def may_evaluate() -> bool:
                pauses.wait(rest)
                # The last state is worth a loss, but an older one should not keep the peer from leaving.
                return _is_on(optimizer) or (optimizer.ended and not pauses.reason())

            while optimizer.epoch < last_epoch:
                if optimizer.ended:
                    say("If this peer holds the last checkpoint or votes, it stays until the run is closed.")
                    _with_memory(optimizer.stay)
                if optimizer.ended:
                    break
                way = self._ladder.next_way(optimizer._terms.batch_size)
                learner.batch_size = way.batch_size
                # After a pause the model is of an old epoch. Skipping loads the newest.
                drawn = None if pauses.wait(rest) else learner.draw()
                if drawn is None or (rows := self._fetch(drawn.rows, optimizer, pauses, rest)) is None:
                    time.sleep(_SKIP_S)
                    _with_memory(learner.skip, rest)
                    continue
                optimizer._node.set_resting(False)
                if (outcome := self._learn(learner, drawn, rows, way)) is _Outcome.NO_ROOM:
                    _wait_for_memory(rest)
                if outcome is not _Outcome.HANDED_IN:
                    machine.release_memory()
                    _with_memory(learner.skip, rest)
                elif way.precision == torch.float16 and self._ladder.way.precision != torch.float16:
                    learner = _with_memory(lambda: self._learner(optimizer), rest)
                elif self._held_out is not None:
                    self._evaluate(self._held_out, optimizer, 1 if way.in_pieces else way.rows, may_evaluate)
            counted = optimizer.status()["samples_counted"]
        say(f"Left the swarm at epoch {optimizer.epoch}. {counted:,} of your samples have counted.")

    def _learner(self, optimizer: Optimizer) -> Learner:
        scale = _LOSS_SCALE if (way := self._ladder.way).precision == torch.float16 else 1.0
        # The shards' hashes prove the rows, and `proof` the loss. Experiments would fetch shards at random.
        return Learner(optimizer, self._loss, range(self._rows), way.batch_size, loss_scale=scale, experiments=False)

    def _learn(self, learner: Learner, ids: Batch, rows: torch.Tensor, way: Way) -> "_Outcome":
        """Hands in the batch, unless this way has stopped working. The ladder then has the next."""
        try:
            loss = learner.learn(Drawn(ids, InPasses(rows, way.rows)))
        except Exception as error:
            if machine.is_out_of_memory(error):
                return _Outcome.FAILED if self._ladder.step_down() else _Outcome.NO_ROOM
            if not way.is_compiled or not passes.is_the_compilers(error):
                raise
            self._ladder.give_up(f"Compiling has failed ({first_line(error)})", is_compiled=False)
            return _Outcome.FAILED
        is_narrow = way.precision == torch.float16
        if is_narrow and (learner.loss_scale < _LEAST_LOSS_SCALE or (loss is not None and not loss.isfinite())):
            self._ladder.give_up("This model's values are too large for float16", precision=torch.float32)
        return _Outcome.HANDED_IN

    def _evaluate(self, held_out: HeldOut, optimizer: Optimizer, rows: int, may_go_on: Callable[[], bool]) -> None:
        try:
            held_out.report_if_due(self._model, optimizer, rows, may_go_on)
        except (MemoryError, RuntimeError) as error:
            if not machine.is_out_of_memory(error):
                raise
            say("Note: too little memory was free for the held-out loss.")

    def _fetch(
        self, numbers: list[int], optimizer: Optimizer, pauses: Pauses, rest: Callable[[], bool]
    ) -> torch.Tensor | None:
        """These rows, after waiting out any outage of the sources. `None` if they are to be left out."""
        has_waited = False
        while True:
            rows = self._shards.rows(numbers)
            optimizer._node.report_shortage(self._shards.shortage())
            if rows is not None:
                return None if has_waited and pauses.reason() else torch.from_numpy(rows)
            if not (has_waited := self._shards.is_outage() and rest()):
                return None
            time.sleep(_OUTAGE_POLL_S)

    def _loss(self, model: torch.nn.Module, rows: torch.Tensor) -> tuple[torch.Tensor, int]:
        # A copy from memory that is not pinned would wait for the pass before.
        on_device = (rows.pin_memory() if self._device.type == "cuda" else rows).to(self._device, non_blocking=True)
        with passes.applied(model, self._ladder.way):
            return machine.loss_of(model, on_device), rows[:, 1:].numel()


def _rooms(device: torch.device, preview: Preview) -> dict[bool, int]:
    """The memory that is left for passes, by whether Adam's moments under local steps are kept on the host."""
    rooms, refusal = {}, None
    for on_host in (False, True) if preview.inner_bytes and machine.has_own_memory(device) else (False,):
        moved = preview.inner_bytes * on_host
        try:
            needs = preview.parameters, preview.memory_bytes + moved, preview.inner_bytes - moved
            rooms[on_host] = machine.room_for_batches(device, *needs)
        except machine.NoRoomError as error:
            refusal = error
    if refusal is not None and not rooms:
        raise refusal
    return rooms


class _Outcome(Enum):
    HANDED_IN = auto()
    FAILED = auto()
    NO_ROOM = auto()
    """Not even in the leanest way."""


def _with_memory(work: Callable[[], _Result], rest: Callable[[], bool] = lambda: True) -> _Result:
    """Tries again for as long as other programs have the memory."""
    while True:
        try:
            return work()
        except (MemoryError, RuntimeError, machine.NoRoomError) as error:
            if not machine.is_out_of_memory(error) and not isinstance(error, machine.NoRoomError):
                raise
        # Only here is the error gone, with the tensors that its frames held.
        _wait_for_memory(rest)


def _wait_for_memory(rest: Callable[[], bool]) -> None:
    machine.release_memory()
    say(f"Too little memory is free to train: close other programs. Trying again in {_MEMORY_WAIT_S} s.")
    until = time.monotonic() + _MEMORY_WAIT_S
    while rest() and time.monotonic() < until:
        time.sleep(_OUTAGE_POLL_S)


def _is_on(optimizer: Optimizer) -> bool:
    """Whether the run still goes on. Raises if the peer has left, as at its monthly cap."""
    return optimizer._is_needed_after_end() is None


def _rest(optimizer: Optimizer, last_epoch: float) -> bool:
    """Tells the peer that nothing is being computed. Gives whether there is still anything to wait for."""
    optimizer._node.set_resting(True)
    return _is_on(optimizer) and (optimizer.status()["epoch"] or 0) < last_epoch
