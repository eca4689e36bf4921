"""Proves that a model learns the next token. transformers also calls some models causal that do not."""

import math
from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import nn

from ..errors import JobError
from .description import Index
from .terminal import first_line

_SHORT_ROW_TOKENS = 16
_ROUNDING = 1e-4
"""The share of their spread by which logits may move. Experts round differently when they are given other tokens."""


def check_objective(model: nn.Module, index: Index) -> None:
    """Raises `JobError` unless the loss is the next token's, and no place sees a later one. Takes a few short rows."""
    row = _row(index, min(index.tokens_per_row, _SHORT_ROW_TOKENS))
    with _running(row), torch.no_grad():
        logits = _logits(model.eval(), row)
        for cut in {1, len(row) // 2, len(row) - 1}:
            _check_causality(model, index, row, logits, cut)
        _check_loss(model, row, logits)


def check_training(model: nn.Module, index: Index) -> None:
    """As `check_objective`, and also tries a whole row and a backward pass. That may change the model's buffers."""
    check_objective(model, index)
    row = _row(index, index.tokens_per_row)
    with _running(row):
        with torch.no_grad():
            _check_causality(model, index, row, _logits(model, row), len(row) // 2)
        short = row[None, :_SHORT_ROW_TOKENS]
        model.train()(input_ids=short, labels=short, use_cache=False).loss.backward()
    for name, parameter in model.named_parameters():
        if parameter.grad is not None and not parameter.grad.isfinite().all():
            raise JobError(f"the gradient of {name} is not finite: check the model's config and its weights")


@contextmanager
def _running(row: torch.Tensor) -> Iterator[None]:
    try:
        yield
    except JobError:
        raise
    except Exception as error:  # Each model fails in its own way.
        raise JobError(f"the model cannot train on a row of {len(row)} tokens: {first_line(error)}") from error


def _row(index: Index, tokens: int) -> torch.Tensor:
    return torch.randint(index.largest_token + 1, (tokens,), generator=torch.Generator().manual_seed(0))


def _logits(model: nn.Module, row: torch.Tensor) -> torch.Tensor:
    logits: torch.Tensor = model(input_ids=row[None], use_cache=False).logits[0]
    if not logits.isfinite().all():
        raise JobError("the model's output is not finite: check its config and its weights")
    return logits


def _check_causality(model: nn.Module, index: Index, row: torch.Tensor, logits: torch.Tensor, cut: int) -> None:
    other = torch.cat([row[:cut], (row[cut:] + 1) % (index.largest_token + 1)])
    moved = (_logits(model, other)[:cut] - logits[:cut]).abs().max()
    if moved > _ROUNDING * (logits[0].max() - logits[0].median()):
        raise JobError(
            "this model sees the tokens that it is to predict, so it would learn nothing. If it is of BERT's family, "
            'put "is_decoder": true in its config. Otherwise choose another kind'
        )


def _check_loss(model: nn.Module, row: torch.Tensor, logits: torch.Tensor) -> None:
    """Compares the likeliest next tokens with middling ones. Terms that need no labels, such as a router's, cancel."""
    ranked = logits[:-1].max(-1), logits[:-1].median(-1)
    labels = (torch.cat([row[:1], tokens.indices]) for tokens in ranked)
    least, more = (float(model(input_ids=row[None], labels=it[None], use_cache=False).loss) for it in labels)
    expected = float((ranked[0].values - ranked[1].values).mean())
    if not math.isclose(more - least, expected, rel_tol=0.01, abs_tol=1e-5):
        raise JobError(
            "this model's loss is not that of the next token, so it would not learn to write: choose another kind, "
            "or train it with a `script` that shifts the labels"
        )
