"""A small GPT-2 with tied embeddings, and its loss. It has no dropout, so one process can redo its training."""

from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from transformers import GPT2Config, GPT2LMHeadModel

from . import ledger

LENGTH, PADDING = 32, -100
CONFIG: dict[str, Any] = {"vocab_size": 256, "n_positions": LENGTH, "n_embd": 32, "n_layer": 1, "n_head": 2}
CONFIG |= {"resid_pdrop": 0.0, "embd_pdrop": 0.0, "attn_pdrop": 0.0, "bos_token_id": 0, "eos_token_id": 0}


def build() -> Any:
    torch.set_num_threads(1)
    return GPT2LMHeadModel(GPT2Config(**CONFIG))


def loss(model: Any, rows: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    return model(rows.clamp(min=0), labels=rows).loss, (rows[:, 1:] != PADDING).sum()


def rows_file(folder: Path, data_set: int = 0) -> Path:
    """Where a case keeps a data set's tokens, for the clients and for the checker."""
    return folder / f"rows-{data_set}.npy"


def summed_gradient(model: Any, state: ledger.Values, rows: NDArray[np.int64]) -> tuple[ledger.Values, int]:
    """The gradient of these rows' summed loss at a state as `ledger.flatten` gives it, and how many tokens count."""
    parameters = dict(sorted(model.named_parameters()))
    torch.nn.utils.vector_to_parameters(torch.from_numpy(state), list(parameters.values()))
    mean, count = loss(model, torch.from_numpy(rows))
    gradients = torch.autograd.grad(mean * count, list(parameters.values()))
    return ledger.flatten({name: it.numpy() for name, it in zip(parameters, gradients, strict=True)}), int(count)
