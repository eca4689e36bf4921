"""The model that both systems train, whose parameters also tell how many steps were taken, and on which batches.

So a system that steps by plain SGD need not report any figure of itself.
"""

import hashlib
import math

import torch
from torch import nn

from .figures import Note

LEARNING_RATE = 0.125
"""Of plain SGD, under which a parameter moves only if its gradient is not zero."""
TALLY_BATCHES = 1024
"""A peer's marks wrap around after this many batches, which is far more than it puts into an epoch."""
FEATURES = 64
WIDTH = 1024
"""The padding is matrices of about this size each way, since Muon and PowerSGD pass over vectors."""


class Model(nn.Module):
    """A small network, padding that stands for a real model's weight, and two gauges."""

    def __init__(self, peers: int, padding_mb: float) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.steps = nn.Parameter(torch.zeros(1))
        self.tally = nn.Parameter(torch.zeros(peers * TALLY_BATCHES))
        rows = math.ceil(padding_mb * 1e6 / 4 / WIDTH)
        layers = math.ceil(rows / WIDTH)
        self.padding = nn.ModuleList(nn.Linear(WIDTH, rows // layers, bias=False) for _ in range(layers))
        self.network = nn.Sequential(nn.Linear(FEATURES, FEATURES), nn.Tanh(), nn.Linear(FEATURES, 1))

    def backward(self, peer: int, batch_number: int, samples: int) -> None:
        """Adds one batch's gradients: every batch pushes `steps` up by one, and marks a place of its own in `tally`."""
        inputs = torch.randn(samples, FEATURES)
        loss = nn.functional.mse_loss(self.network(inputs), inputs[:, :1].sin())
        mark = self.tally[peer * TALLY_BATCHES + batch_number % TALLY_BATCHES]
        (loss + mark - self.steps.sum() / LEARNING_RATE).backward()
        # One draw serves all the matrices, or drawing would take a third of the machine.
        matrices = list(self.padding.parameters())
        noise = torch.randn_like(matrices[0])
        for matrix in matrices:
            matrix.backward(noise)

    def epoch(self) -> int:
        return round(self.steps.item())

    def batches_since(self, earlier_tally: torch.Tensor) -> list[int]:
        """How many of each peer's batches have moved the parameters since they had that tally."""
        return (self.tally != earlier_tally).view(-1, TALLY_BATCHES).sum(dim=1).tolist()

    def digest(self) -> str:
        digest = hashlib.sha256()
        for parameter in self.parameters():
            digest.update(parameter.detach().numpy())
        return digest.hexdigest()


class Gauges:
    """Tells of each change to a model's gauges."""

    def __init__(self, model: Model) -> None:
        self.model, self.epoch, self.tally = model, model.epoch(), model.tally.detach().clone()

    def news(self) -> Note | None:
        if torch.equal(self.tally, self.model.tally):
            return None
        note = {"epoch": self.model.epoch(), "after": self.epoch, "batches": self.model.batches_since(self.tally)}
        self.epoch, self.tally = self.model.epoch(), self.model.tally.detach().clone()
        return note
