"""What the swarm minimizes. The organiser and the volunteers share it."""

from torch import Tensor

from .model import GPT


def loss(model: GPT, rows: Tensor) -> tuple[Tensor, int]:
    """The mean loss, and how many bytes it is the mean of."""
    rows = rows.to(model.embedding.weight.device, non_blocking=True)
    return model.loss(rows), rows[:, 1:].numel()
