"""Finds the device to train on, and a batch size that fits it."""

import time
from contextlib import suppress
from pathlib import Path

import psutil  # type: ignore[import-untyped,unused-ignore]
import torch
from torch import nn

from ..errors import JobError
from .terminal import first_line, size

_BYTES_PER_PARAMETER = 12
"""Its value, its gradient, and the sum of an epoch's gradients."""
_MARGIN = 0.1
"""The share of what is needed that is kept free too, for the allocator's waste and a backward pass's scratch."""
_BACKWARD_SLACK = 3
"""A batch is taken to need so many times the memory that its forward pass saves."""
_LONGEST_BATCH_S = 1.0
"""A batch that is under way when its epoch closes may be lost, so batches are kept short."""
_FORWARD_PASSES_PER_BATCH = 3
"""A backward pass has the arithmetic of two."""
_FEWEST_BATCHES_PER_EPOCH = 8
_INSTEAD = "You can still help without training, with `swarmstep join`"


def find_device(named: str | None) -> torch.device:
    """The graphics card with the most memory, or else the processor."""
    if named is None and torch.cuda.is_available():
        cards = range(torch.cuda.device_count())
        named = f"cuda:{max(cards, key=lambda card: torch.cuda.get_device_properties(card).total_memory)}"
    named = named or ("mps" if torch.backends.mps.is_available() else "cpu")
    try:
        torch.ones(1, device=named).sum().item()
    except (AssertionError, ImportError, RuntimeError) as error:
        raise JobError(f"PyTorch cannot use the device {named} ({first_line(error)}): try --device cpu") from error
    return torch.device(named)


def name_of(device: torch.device) -> str:
    if device.type == "cuda":
        return torch.cuda.get_device_name(device)
    return "the processor" if device.type == "cpu" else str(device)


def free_bytes(device: torch.device) -> int:
    """Only a CUDA card is taken to have memory of its own."""
    if device.type == "cuda":
        return torch.cuda.mem_get_info(device)[0]
    free: int = psutil.virtual_memory().available
    # A container's limit.
    with suppress(OSError, ValueError):
        free = min(free, int(Path("/sys/fs/cgroup/memory.max").read_text()) - psutil.Process().memory_info().rss)
    return free


def room_for_batches(device: torch.device, parameters: int, peer_bytes: int) -> int:
    """The memory that the model and the peer will leave on the device. Raises if they do not fit."""
    host, model_bytes = torch.device("cpu"), parameters * _BYTES_PER_PARAMETER
    needs = {host: peer_bytes, device: model_bytes} if device.type == "cuda" else {host: peer_bytes + model_bytes}
    for place, needed in needs.items():
        if (free := free_bytes(place)) < needed:
            whose = "this machine" if place == host else "the graphics card"
            raise JobError(f"this run needs {size(needed)} of memory, and {whose} has {size(free)} free. {_INSTEAD}")
    return int(free / (1 + _MARGIN)) - needed


def loss_of(model: nn.Module, rows: torch.Tensor) -> torch.Tensor:
    has_bfloat16 = rows.is_cuda and torch.cuda.get_device_capability(rows.device) >= (8, 0)
    with torch.autocast("cuda" if rows.is_cuda else "cpu", torch.bfloat16, enabled=has_bfloat16):
        loss: torch.Tensor = model(input_ids=rows, labels=rows, use_cache=False).loss
    return loss


def find_batch_size(model: nn.Module, tokens_per_row: int, room_bytes: int, target: int) -> int:
    """The largest power of two that fits the memory, is quick, and is a small part of an epoch."""
    row = torch.ones(1, tokens_per_row, dtype=torch.int64, device=next(model.parameters()).device)
    try:
        row_bytes = _saved_bytes(model, row)
    except torch.cuda.OutOfMemoryError:
        row_bytes = room_bytes + 1
    if row_bytes > room_bytes:
        raise no_room_for_a_row()
    rows, most = 1, min(room_bytes // (_BACKWARD_SLACK * row_bytes), target // _FEWEST_BATCHES_PER_EPOCH)
    while 2 * rows <= most and 2 * _seconds(model, row.repeat(rows, 1)) <= _LONGEST_BATCH_S:
        rows *= 2
    return rows


def no_room_for_a_row() -> JobError:
    return JobError(f"too little memory is free to train on even one row: close other programs. {_INSTEAD}")


def _saved_bytes(model: nn.Module, rows: torch.Tensor) -> int:
    """What a forward pass keeps for the backward pass. A host that runs out of memory gives no error to catch."""
    saved: dict[int, int] = {}

    def note(tensor: torch.Tensor) -> torch.Tensor:
        saved[tensor.untyped_storage().data_ptr()] = tensor.untyped_storage().nbytes()
        return tensor.detach()

    with torch.autograd.graph.saved_tensors_hooks(note, lambda tensor: tensor):
        loss_of(model, rows).item()
    parameters = {parameter.untyped_storage().data_ptr() for parameter in model.parameters()}
    return sum(count for address, count in saved.items() if address not in parameters)


@torch.no_grad()
def _seconds(model: nn.Module, rows: torch.Tensor) -> float:
    """About what a batch takes. A first backward pass would be far slower, as it loads kernels and allocates."""
    began = time.monotonic()
    # This waits for the device.
    loss_of(model, rows).item()
    return _FORWARD_PASSES_PER_BATCH * (time.monotonic() - began)
