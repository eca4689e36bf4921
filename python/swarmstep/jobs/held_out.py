"""Evaluates a job's language model on rows that the run does not train on."""

import hashlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import torch

from ..errors import JobError
from ..training.optimizer import Optimizer
from . import machine, models, tokenizing
from .cache import Shards
from .description import Index, LanguageModel, token_bytes
from .prepare import read_index
from .terminal import say

_MOST_ROWS = 256
"""Shards are shuffled, so their first rows are a fair sample."""


class HeldOut:
    """The first rows in a folder from `swarmstep shard`. Raises `JobError` if they do not suit the job."""

    def __init__(self, folder: Path, job: LanguageModel, every_epochs: int) -> None:
        self._rows, self._every_epochs, self._due = read_rows(folder, job, _MOST_ROWS), every_epochs, 0
        self._just_evaluated: int | None = None

    def report_if_due(
        self, model: torch.nn.Module, optimizer: Optimizer, batch_size: int, may_go_on: Callable[[], bool]
    ) -> None:
        """`may_go_on` is called before each batch. It may wait, and may call the evaluation off."""
        epoch = optimizer.epoch
        if self._just_evaluated is not None:
            # A slow machine trains for at least as many epochs as it has spent on evaluating.
            spent = epoch - self._just_evaluated
            self._due, self._just_evaluated = max(self._due, epoch + spent - 1), None
        if epoch < self._due:
            return
        self._due, self._just_evaluated, total = epoch + self._every_epochs, epoch, 0.0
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


def read_rows(folder: Path, job: LanguageModel, most: int | None) -> torch.Tensor:
    index = read_index(folder)
    check_other_text(index, folder, job)
    if (rows := Shards(index, [str(folder)], None, 0).rows(range(min(index.rows, most or index.rows)))) is None:
        raise JobError(f"a shard in {folder} is missing or damaged: make them again")
    return torch.from_numpy(rows)


def check_other_text(index: Index, folder: Path, job: LanguageModel) -> None:
    """Raises unless these shards were made as the job's own were, from other text."""
    shards = Shards(index, [str(folder)], None, 0)
    if set(index.hashes) & set(job.index.hashes) or _begins_alike(shards, index, job.index):
        raise JobError(f"the run trains on the shards in {folder}: make these from other text")
    _check_tokenizer(index, job.index, folder)
    if index.tokens_per_row != job.index.tokens_per_row:
        raise JobError(f"the shards in {folder} must be made with the run's --length, {job.index.tokens_per_row}")
    models.check_rows(models.configure(job.config), index)


def _check_tokenizer(index: Index, runs: Index, folder: Path) -> None:
    """A name proves nothing: it is a path on somebody's machine, and may since have been used for another."""
    is_same = _has_same_tokens(index, runs, folder)
    if is_same is None and index.tokenizer == runs.tokenizer:
        say(f"Note: {index.tokenizer} is not here to compare with, and the shards are too old to identify it.")
    elif not is_same or (None not in (index.start, runs.start) and index.start != runs.start):
        raise JobError(
            f"the shards in {folder} must be made with the run's --tokenizer, {runs.tokenizer}, as it was when the "
            "run's shards were made"
        )
    if index.start and runs.start is None:
        say("Note: these shards have start tokens, which the run's older ones lack. That adds to the loss.")


def _has_same_tokens(index: Index, runs: Index, folder: Path) -> bool | None:
    if index.tokenizer_hash and runs.tokenizer_hash:
        return index.tokenizer_hash == runs.tokenizer_hash
    if not index.vocabulary or not runs.vocabulary:
        return None
    if index.vocabulary == runs.vocabulary or index.largest_token == runs.largest_token:
        return index.vocabulary == runs.vocabulary
    # Each hash is of the tokens up to the largest in its own text. So it takes a tokenizer that gives both.
    fits = []
    for name in dict.fromkeys([index.tokenizer, str(folder.parent / index.tokenizer), runs.tokenizer]):
        with suppress(JobError):
            tokenizer = tokenizing.named(name)
            fits.append(all(tokenizer.vocabulary(it.largest_token) == it.vocabulary for it in (index, runs)))
    return any(fits) if fits else None


def _begins_alike(shards: Shards, index: Index, runs: Index) -> bool:
    """Whether the first rows are those of the run's first shard. One text has one order, at any size of shard."""
    if index.rows != runs.rows or (rows := shards.rows(range(min(runs.rows, runs.rows_per_shard)))) is None:
        return False
    return hashlib.sha256(rows.astype(f"<u{token_bytes(runs.largest_token)}").tobytes()).hexdigest() == runs.hashes[0]
