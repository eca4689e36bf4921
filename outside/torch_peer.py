"""A PyTorch model under `swarmstep.Optimizer`, which the client can use as it does a `swarmstep.Peer`.

It uses the two halves of `minimize`, since the record needs each batch's ids. The client makes up the gradients, so
there is no loss to experiment on.
"""

from typing import Any

import swarmstep
import torch
from swarmstep.training.learner import Drawn, Learner

from . import ledger

ROWS = 1_000_000


def _loss(model: Any, batch: tuple[ledger.Values, float, float]) -> tuple[torch.Tensor, float]:
    """It has the given gradient, value and count."""
    gradient, value, count = batch
    product = model["ledger"].flatten().dot(torch.from_numpy(gradient))
    return product - product.detach() + value, count


class TorchPeer:
    def __init__(self, invitation: str, height: int, keep_parameters: bool, **settings: Any) -> None:
        self._model = torch.nn.ParameterDict({"ledger": torch.zeros(height, ledger.COLUMNS)})
        self._optimizer = swarmstep.Optimizer(self._model, invitation, **settings)
        self._learner = Learner(self._optimizer, _loss, range(ROWS), 1, experiments=False)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._optimizer, name)

    @property
    def parameters(self) -> Any:
        """With local steps, `state_dict` is promised to give the swarm's weights, and not the trainer's own."""
        return self._model.state_dict()["ledger"].numpy().flatten()

    def draw(self, count: int) -> swarmstep.Batch:
        self._learner.batch_size = count
        if (batch := self._learner.draw()) is None:
            raise swarmstep.RunEndedError
        return batch

    def step(self, gradient: ledger.Values, batch: swarmstep.Batch, loss: float, weight: float | None) -> None:
        self._learner.learn(Drawn(batch, (gradient, loss, len(batch) if weight is None else weight)))
