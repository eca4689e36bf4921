"""A volunteer's ordinary loop over `Optimizer.minimize`, which the client takes one batch at a time."""

from typing import Any

import numpy as np
import swarmstep
import torch

from . import ledger, real_model
from .record import Record


class RealPeer:
    def __init__(
        self, invitation: str, record: Record, batch_size: int, keep_parameters: bool, **settings: Any
    ) -> None:
        self._model, rows = real_model.build(), torch.from_numpy(np.load(real_model.rows_file(record.folder)))
        self._optimizer = swarmstep.Optimizer(self._model, invitation, **settings)
        self._losses = self._optimizer.minimize(real_model.loss, rows, batch_size)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._optimizer, name)

    @property
    def parameters(self) -> ledger.Values:
        tensors = self._model.state_dict()
        return np.concatenate([tensors[it.name].numpy().reshape(-1) for it in self._optimizer.run.tensors])

    def train_on_a_batch(self) -> None:
        next(self._losses)
