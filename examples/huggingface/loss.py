"""What the swarm minimizes. The organiser and the volunteers share it."""

from torch import Tensor
from transformers import PreTrainedModel


def loss(model: PreTrainedModel, rows: Tensor) -> tuple[Tensor, int]:
    """The mean loss, and how many tokens it is the mean of. Nothing predicts a row's first."""
    rows = rows.to(model.device, non_blocking=True)
    return model(input_ids=rows, labels=rows).loss, rows[:, 1:].numel()
