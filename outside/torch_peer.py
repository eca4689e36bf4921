"""A PyTorch loop around `swarmstep.Optimizer`, which the client can use as it does a `swarmstep.Peer`."""

from typing import Any

import swarmstep
import torch

from . import ledger

HEIGHT = 16
ROWS = 1_000_000


class _Watched(swarmstep.Optimizer):
    """A sampler gives only rows, and the record needs their ids."""

    drawn: swarmstep.Batch

    def _draw(self, count: int) -> swarmstep.Batch:
        self.drawn = super()._draw(count)
        return self.drawn


class TorchPeer:
    def __init__(self, invitation: str, keep_parameters: bool, **settings: Any) -> None:
        self._model = torch.nn.ParameterDict({"ledger": torch.zeros(HEIGHT, ledger.COLUMNS)})
        self._optimizer = _Watched(self._model, invitation, **settings)
        self._batches: Any = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._optimizer, name)

    @property
    def parameters(self) -> Any:
        return self._model["ledger"].detach().numpy().flatten()

    def draw(self, count: int) -> swarmstep.Batch:
        self._batches = self._batches or iter(self._optimizer.sampler(range(ROWS), count))
        next(self._batches)
        return self._optimizer.drawn

    def step(self, gradient: ledger.Values, _: swarmstep.Batch, loss: float, weight: float | None) -> None:
        self._model["ledger"].flatten().dot(torch.from_numpy(gradient)).backward()
        self._optimizer.step(loss=loss, weight=weight)
        self._optimizer.zero_grad()
