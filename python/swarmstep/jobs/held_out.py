"""Evaluates a job's language model on rows that the run does not train on."""

from collections.abc import Callable
from pathlib import Path

import torch

from ..errors import JobError
from ..training.optimizer import Optimizer
from . import machine, other_text
from .cache import Shards
from .description import LanguageModel
from .prepare import read_index
from .terminal import say

_MOST_ROWS = 256
"""Shards are shuffled, so their first rows are a fair sample."""


class HeldOut:
    """The first rows in a folder from `swarmstep shard`. Raises `JobError` if they do not suit the job."""

    def __init__(self, folder: Path, job: LanguageModel, every_epochs: int, peers_folder: Path | None = None) -> None:
        self._rows, self._every_epochs, self._due = read_rows(folder, job, _MOST_ROWS), every_epochs, 0
        self._just_evaluated: int | None = None
        self._folder, self._index, self._peers_folder = folder, read_index(folder), peers_folder
        self._added: list[object] = []
        self._is_trained_on = False

    def report_if_due(
        self, model: torch.nn.Module, optimizer: Optimizer, batch_size: int, may_go_on: Callable[[], bool]
    ) -> None:
        """`may_go_on` is called before each batch. It may wait, and may call the evaluation off."""
        epoch = optimizer.epoch
        if self._just_evaluated is not None:
            # A slow machine trains for at least as many epochs as it has spent on evaluating.
            spent = epoch - self._just_evaluated
            self._due, self._just_evaluated = max(self._due, epoch + spent - 1), None
        if epoch < self._due or self._has_been_added():
            return
        self._due, self._just_evaluated, total = epoch + self._every_epochs, epoch, 0.0
        if optimizer._own is not None:
            optimizer._own.take_out()
        model.eval()
        try:
            with torch.no_grad():
                for rows in torch.split(self._rows.to(next(model.parameters()).device), batch_size):
                    if not may_go_on():
                        return
                    total += len(rows) * float(machine.next_token_loss(model, rows))
        finally:
            model.train()
        optimizer.report_held_out_loss(total / len(self._rows))

    def _has_been_added(self) -> bool:
        """The organiser may add this very text to the job at any time."""
        if not self._is_trained_on and (added := other_text.added_in(self._peers_folder)) != self._added:
            self._added = [*added]
            try:
                other_text.check_not_added(self._index, self._folder, added)
            except JobError as problem:
                self._is_trained_on = True
                say(f"No held-out loss is reported any more, since {problem}.")
        return self._is_trained_on


def read_rows(folder: Path, job: LanguageModel, most: int | None) -> torch.Tensor:
    index = read_index(folder)
    other_text.check(index, folder, job)
    if (rows := Shards(index, [str(folder)], None, 0).rows(range(min(index.rows, most or index.rows)))) is None:
        raise JobError(f"a shard in {folder} is missing or damaged: make them again")
    return torch.from_numpy(rows)
