"""The training loop of a language model's job."""

import functools
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING

import torch

from ..errors import JobError
from ..peer.member import Invitation, Settings
from ..training.learner import Drawn, Learner
from ..training.optimizer import Optimizer
from . import machine, models, proof
from .cache import Shards
from .consent import Preview
from .description import LanguageModel
from .held_out import HeldOut
from .pauses import Pauses
from .terminal import say

if TYPE_CHECKING:
    from typing_extensions import Unpack

_SKIP_S = 0.005
"""So that a peer does not spin through a shard that is lost."""
_OUTAGE_POLL_S = 0.25


class Trainer:
    """A model on its device, with a batch size that fits. Raises `JobError` if the machine will not do."""

    def __init__(
        self,
        preview: Preview,
        job: LanguageModel,
        shards: Shards,
        device: str | None,
        batch_size: int | None,
        held_out: HeldOut | None = None,
    ) -> None:
        self._shards, self._rows, self._held_out = shards, job.index.rows, held_out
        self._device = machine.find_device(device)
        room = machine.room_for_batches(self._device, preview.parameters, preview.memory_bytes, preview.inner_bytes)
        self._model: torch.nn.Module = models.build(models.configure(job.config))
        # An earlier `init` did not check this, and this version of transformers may differ from the organiser's.
        proof.check_objective(self._model, job.index)
        models.expect_frozen_tensors()
        self._model.to(self._device).train()
        self._batch_size = min(batch_size or 0, preview.target) or machine.find_batch_size(
            self._model, job.index.tokens_per_row, room, preview.target
        )
        say(f"Training on {machine.name_of(self._device)}, with a batch size of {self._batch_size}. Ctrl-C leaves.")

    def train(self, pauses: Pauses, last_epoch: float, invitation: Invitation, **settings: "Unpack[Settings]") -> None:
        with Optimizer(self._model, invitation, **settings) as optimizer:
            # The shards' hashes prove the rows, and `proof` the loss. Experiments would fetch shards at random.
            learner = Learner(optimizer, self._loss, range(self._rows), self._batch_size, experiments=False)
            rest = functools.partial(_rest, optimizer, last_epoch)

            def may_evaluate() -> bool:
                pauses.wait(rest)
                # The last state is worth a loss, but an older one should not keep the peer from leaving.
                return _is_on(optimizer) or (optimizer.ended and not pauses.reason())

            while optimizer.epoch < last_epoch:
                if optimizer.ended:
                    say("If this peer holds the last checkpoint or votes, it stays until the run is closed.")
                    optimizer.stay()
                if optimizer.ended:
                    break
                learner.batch_size = optimizer._terms.batch_size or learner.batch_size
                # After a pause the model is of an old epoch. Skipping loads the newest.
                drawn = None if pauses.wait(rest) else learner.draw()
                if drawn is None or (rows := self._fetch(drawn.rows, pauses, rest)) is None:
                    time.sleep(_SKIP_S)
                    learner.skip()
                    continue
                optimizer._node.set_resting(False)
                if not _fits(learner, Drawn(drawn, rows)):
                    _halve_batches(learner, optimizer._terms.batch_size)
                    learner.skip()
                elif self._held_out is not None:
                    with suppress(torch.cuda.OutOfMemoryError):
                        self._held_out.report_if_due(self._model, optimizer, learner.batch_size, may_evaluate)
            counted = optimizer.status()["samples_counted"]
        say(f"Left the swarm at epoch {optimizer.epoch}. {counted:,} of your samples have counted.")

    def _fetch(self, numbers: list[int], pauses: Pauses, rest: Callable[[], bool]) -> torch.Tensor | None:
        """These rows, after waiting out any outage of the sources. `None` if they are to be left out."""
        has_waited = False
        while (rows := self._shards.rows(numbers)) is None:
            if not (has_waited := self._shards.is_outage() and rest()):
                return None
            time.sleep(_OUTAGE_POLL_S)
        return None if has_waited and pauses.reason() else torch.from_numpy(rows)

    def _loss(self, model: torch.nn.Module, rows: torch.Tensor) -> tuple[torch.Tensor, int]:
        return machine.loss_of(model, rows.to(self._device, non_blocking=True)), rows[:, 1:].numel()


def _fits(learner: Learner, drawn: Drawn) -> bool:
    """Hands in the batch, unless another program has taken the card's memory."""
    try:
        learner.learn(drawn)
    except (MemoryError, RuntimeError) as error:
        if machine.is_out_of_memory(error):
            return False
        raise
    return True


def _halve_batches(learner: Learner, runs_size: int | None) -> None:
    if runs_size is not None:
        raise JobError(f"too little memory is free for this run's batches of {runs_size} rows: close other programs")
    if learner.batch_size == 1:
        raise machine.no_room_for_a_row()
    learner.batch_size //= 2
    say(f"The device ran out of memory. Going on with a batch size of {learner.batch_size}.")


def _is_on(optimizer: Optimizer) -> bool:
    """Whether the run still goes on. Raises if the peer has left, as at its monthly cap."""
    return optimizer._is_needed_after_end() is None


def _rest(optimizer: Optimizer, last_epoch: float) -> bool:
    """Tells the peer that nothing is being computed. Gives whether there is still anything to wait for."""
    optimizer._node.set_resting(True)
    return _is_on(optimizer) and (optimizer.status()["epoch"] or 0) < last_epoch
