"""The model that both systems train, whose parameters also tell how many steps were taken, and on which batches.

So the comparison needs no figure that either system reports of itself.
"""

import hashlib

import torch
from torch import nn

LEARNING_RATE = 0.125
"""Of plain SGD, under which a parameter moves only if its gradient is not zero."""
TALLY_BATCHES = 1024
"""A peer's marks wrap around after this many batches, which is far more than it puts into an epoch."""
FEATURES = 64


class Model(nn.Module):
    """A small network, padding that stands for a real model's weight, and two gauges."""

    def __init__(self, peers: int, padding_mb: float) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.steps = nn.Parameter(torch.zeros(1))
        self.tally = nn.Parameter(torch.zeros(peers, TALLY_BATCHES))
        self.padding = nn.Parameter(torch.rand(int(padding_mb * 1e6 / 4)))
        self.network = nn.Sequential(nn.Linear(FEATURES, FEATURES), nn.Tanh(), nn.Linear(FEATURES, 1))

    def loss(self, peer: int, batch_number: int, inputs: torch.Tensor) -> torch.Tensor:
        """Every batch pushes `steps` up by one, marks a place of its own in `tally`, and gives the padding noise."""
        loss = nn.functional.mse_loss(self.network(inputs), inputs[:, :1].sin())
        noise = self.padding.dot(torch.empty_like(self.padding).uniform_(-1, 1))
        gauges = self.tally[peer, batch_number % TALLY_BATCHES] - self.steps.sum() / LEARNING_RATE + noise
        return loss + (gauges - gauges.detach())

    def epoch(self) -> int:
        return round(self.steps.item())

    def batches_since(self, earlier_tally: torch.Tensor) -> list[int]:
        """How many of each peer's batches have moved the parameters since they had that tally."""
        return (self.tally != earlier_tally).sum(dim=1).tolist()

    def digest(self) -> str:
        digest = hashlib.sha256()
        for parameter in self.parameters():
            digest.update(parameter.detach().numpy())
        return digest.hexdigest()
