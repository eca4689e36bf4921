"""Evaluates a job's language model on rows that the run does not train on."""

from pathlib import Path

import torch

from ..errors import JobError
from ..optimizer import Optimizer
from . import machine, models
from .cache import Shards
from .description import LanguageModel
from .prepare import read_index

_MOST_ROWS = 256
"""Shards are shuffled, so their first rows are a fair sample."""


class HeldOut:
    """The first rows in a folder from `swarmstep shard`. Raises `JobError` if they do not suit the job."""

    def __init__(self, folder: Path, job: LanguageModel, every_epochs: int) -> None:
        index = read_index(folder)
        if set(index.hashes) & set(job.index.hashes):
            raise JobError(f"the run trains on the shards in {folder}: make the held-out ones from other text")
        if index.tokenizer != job.index.tokenizer:
            raise JobError(f"the shards in {folder} must be made with the run's --tokenizer, {job.index.tokenizer}")
        if index.tokens_per_row != job.index.tokens_per_row:
            raise JobError(f"the shards in {folder} must be made with the run's --length, {job.index.tokens_per_row}")
        models.check_rows(models.configure(job.config), index)
        if (rows := Shards(index, [str(folder)], folder, 0).rows(range(min(index.rows, _MOST_ROWS)))) is None:
            raise JobError(f"a shard in {folder} is missing or damaged: make them again")
        self._rows, self._every_epochs, self._due = torch.from_numpy(rows), every_epochs, 0

    def report_if_due(self, model: torch.nn.Module, optimizer: Optimizer, batch_size: int) -> None:
        if optimizer.epoch < self._due:
            return
        self._due = optimizer.epoch + self._every_epochs
        model.eval()
        try:
            with torch.no_grad():
                batches = torch.split(self._rows.to(next(model.parameters()).device), batch_size)
                total = sum(len(rows) * float(machine.loss_of(model, rows)) for rows in batches)
        finally:
            model.train()
        optimizer.report_held_out_loss(total / len(self._rows))
