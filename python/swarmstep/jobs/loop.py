"""The training loop of a language model's job."""

import time
from contextlib import suppress
from typing import TYPE_CHECKING

import torch

from ..member import Invitation, Settings
from ..optimizer import Optimizer
from . import machine, models
from .cache import Shards
from .consent import Preview
from .description import LanguageModel
from .held_out import HeldOut
from .pauses import Pauses
from .terminal import say

if TYPE_CHECKING:
    from typing_extensions import Unpack

_SKIP_S = 0.005
"""So that a peer that has no shard at all does not spin."""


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
        room = machine.room_for_batches(self._device, preview.parameters, preview.memory_bytes)
        self._model: torch.nn.Module = models.build(models.configure(job.config))
        self._model.to(self._device).train()
        self._batch_size = min(batch_size or 0, preview.target) or machine.find_batch_size(
            self._model, job.index.tokens_per_row, room, preview.target
        )
        say(f"Training on {machine.name_of(self._device)}, with a batch size of {self._batch_size}. Ctrl-C leaves.")

    def train(self, pauses: Pauses, last_epoch: float, invitation: Invitation, **settings: "Unpack[Settings]") -> None:
        with Optimizer(self._model, invitation, **settings) as optimizer:
            # The shards' hashes prove the rows, so the sampler needs only their number.
            batches = iter(optimizer.sampler(range(self._rows), self._batch_size))
            while optimizer.epoch < last_epoch:
                if optimizer.ended:
                    say("If this peer holds the last checkpoint or votes, it stays until the run is closed.")
                    optimizer.stay()
                if optimizer.ended:
                    break
                was_paused, numbers = pauses.wait(), next(batches)
                # After a pause the model is of an old epoch. Skipping loads the newest.
                if was_paused or (rows := self._shards.rows(numbers)) is None:
                    time.sleep(_SKIP_S)
                    optimizer.skip()
                elif (loss := self._compute(torch.from_numpy(rows))) is not None:
                    optimizer.step(loss=loss)
                    if self._held_out is not None:
                        with suppress(torch.cuda.OutOfMemoryError):
                            self._held_out.report_if_due(self._model, optimizer, self._batch_size)
                else:
                    self._halve_batches()
                    optimizer.skip()
                    batches = iter(optimizer.sampler(range(self._rows), self._batch_size))
            counted = optimizer.status()["samples_counted"]
        say(f"Left the swarm at epoch {optimizer.epoch}. {counted:,} of your samples have counted.")

    def _compute(self, rows: torch.Tensor) -> torch.Tensor | None:
        """The batch's loss, with its gradients in the model. `None` if another program has taken the card's memory."""
        try:
            torch.autograd.backward(loss := machine.loss_of(self._model, rows.to(self._device, non_blocking=True)))
        except torch.cuda.OutOfMemoryError:
            return None
        return loss

    def _halve_batches(self) -> None:
        if self._batch_size == 1:
            raise machine.no_room_for_a_row()
        self._batch_size //= 2
        say(f"The device ran out of memory. Going on with a batch size of {self._batch_size}.")
