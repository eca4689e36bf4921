"""Finds the device to train on, and a batch size that fits it."""

import gc
import re
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import product
from pathlib import Path

import psutil  # type: ignore[import-untyped,unused-ignore]
import torch
from torch import nn

from ..errors import JobError
from . import unseen_cards
from .allocations import Allocations
from .terminal import first_line, say, size

_BYTES_PER_PARAMETER = 12
"""Its value, its gradient, and the sum of an epoch's gradients, or under local steps its momentum."""
_MARGIN = 0.1
"""The share of what is needed that is kept free too, for the allocator's waste and the kernels' scratch."""
_ROWS_SLACK = 1.5
"""More rows are taken to need so many times what they do. They gain little, and the host has other uses for memory."""
_LONGEST_BATCH_S = 1.0
"""A batch that is under way when its epoch closes may be lost, so batches are kept short."""
_FORWARD_PASSES_PER_BATCH = 3
"""A backward pass has the arithmetic of two."""
_FEWEST_BATCHES_PER_EPOCH = 8
_WITH_OWN_MEMORY = ("cuda", "xpu")
_OWN_CGROUPS, _CGROUPS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
_OUT_OF_MEMORY = re.compile("out of memory|allocate memory|not enough memory|ALLOC_FAILED|OUT_OF_DEVICE_MEMORY")
_INSTEAD = "You can still help without training, with `swarmstep join`"


class NoRoomError(JobError):
    """Too little memory is free just now."""


def find_device(named: str | None) -> torch.device:
    """The graphics card with the most memory that PyTorch can use, or else the processor. Says why it skips one."""
    if named is not None:
        if problem := _problem_with(named):
            raise JobError(f"PyTorch cannot use the device {named} ({problem}): try --device cpu")
        return torch.device(named)
    cards = _cards()
    for card in cards:
        if not (problem := _problem_with(card)):
            return torch.device(card)
        say(f"Note: PyTorch cannot use the graphics card {card} ({problem}). {unseen_cards.OTHER_BUILD}.")
    if not cards and (reason := unseen_cards.explanation()):
        say(f"Note: {reason}.")
    return torch.device("cpu")


def _cards() -> list[str]:
    """The best first. PyTorch calls AMD's cards `cuda` too."""
    cards = []
    for kind in _WITH_OWN_MEMORY:
        if (backend := getattr(torch, kind)).is_available():
            memory = {card: backend.get_device_properties(card).total_memory for card in range(backend.device_count())}
            cards += [f"{kind}:{card}" for card in sorted(memory, key=lambda card: -memory[card])]
    return cards + ["mps"] * torch.backends.mps.is_available()


def _problem_with(device: str) -> str | None:
    """A build of PyTorch lists cards that are too old or too new for its kernels."""
    try:
        square = torch.ones(2, 2, device=device)
        (square @ square).sum().item()
    except (AssertionError, ImportError, RuntimeError) as error:
        return first_line(error)
    return None


def has_own_memory(device: torch.device) -> bool:
    return device.type in _WITH_OWN_MEMORY


def name_of(device: torch.device) -> str:
    if device.type in _WITH_OWN_MEMORY:
        return str(getattr(torch, device.type).get_device_name(device))
    return "the processor" if device.type == "cpu" else str(device)


def free_bytes(device: torch.device) -> int:
    if device.type in _WITH_OWN_MEMORY:
        try:
            return int(getattr(torch, device.type).mem_get_info(device)[0])
        except RuntimeError:
            # Some of Intel's cards do not say, and share the host's memory.
            if device.type != "xpu":
                raise
    used = psutil.Process().memory_info().rss
    left = [limit - used for limit in _memory_limits()]
    return int(min([psutil.virtual_memory().available, *left, *_left_under_ulimits()]))


def _left_under_ulimits() -> Iterator[int]:
    """Clusters set those. They count what is mapped, whether or not it is resident."""
    if sys.platform == "linux":
        process = psutil.Process()
        for kind, mapped in (psutil.RLIMIT_DATA, "data"), (psutil.RLIMIT_AS, "vms"):
            if (limit := process.rlimit(kind)[0]) != psutil.RLIM_INFINITY:
                yield limit - getattr(process.memory_info(), mapped)


def _memory_limits() -> Iterator[int]:
    """Those of this process's cgroup and of all above it: a container's, a service's and a user's."""
    try:
        groups = [line.split(":", 2) for line in _OWN_CGROUPS.read_text().splitlines()]
    except OSError:
        return
    for _, controllers, group in groups:
        if controllers and "memory" not in controllers.split(","):
            continue
        # The first version has a tree for each controller.
        names = ["memory.limit_in_bytes"] if controllers else ["memory.max", "memory.high"]
        for folder, name in product([own := Path(group.lstrip("/")), *own.parents], names):
            with suppress(OSError, ValueError):
                yield int((_CGROUPS / controllers / folder / name).read_text())


def is_out_of_memory(error: BaseException) -> bool:
    """Only CUDA's allocator and Intel's have an error of their own for it."""
    has_words = isinstance(error, RuntimeError) and _OUT_OF_MEMORY.search(str(error)) is not None
    return has_words or isinstance(error, MemoryError | torch.OutOfMemoryError)


def room_for_batches(device: torch.device, parameters: int, peer_bytes: int, more_bytes: int = 0) -> int:
    """The memory that the model, `more_bytes` beside it and the peer will leave. Raises if they do not fit."""
    host, model_bytes = torch.device("cpu"), parameters * _BYTES_PER_PARAMETER + more_bytes
    needs = (
        [(host, peer_bytes), (device, model_bytes)] if has_own_memory(device) else [(host, peer_bytes + model_bytes)]
    )
    for place, needed in needs:
        if (free := free_bytes(place)) < needed:
            whose = "this machine" if place == host else "the graphics card"
            raise NoRoomError(f"this run needs {size(needed)} of memory, and {whose} has {size(free)} free. {_INSTEAD}")
    return int(free / (1 + _MARGIN)) - needed


def release_memory() -> None:
    """Gives other programs what PyTorch has kept on the cards of tensors that are gone."""
    gc.collect()
    for backend in torch.cuda, torch.xpu:
        if backend.is_initialized():
            backend.empty_cache()
    if torch.backends.mps.is_available():
        torch.mps.empty_cache()


def precision_of(device: torch.device) -> torch.dtype:
    """The type in which it multiplies matrices fastest. Before GeForce 16 and 20 that is float32."""
    capability = torch.cuda.get_device_capability(device) if device.type == "cuda" else (0, 0)
    return torch.bfloat16 if capability >= (8, 0) else torch.float16 if capability >= (7, 0) else torch.float32


def loss_of(model: nn.Module, rows: torch.Tensor) -> torch.Tensor:
    """With all the terms that the model's config asks for."""
    loss: torch.Tensor = model(input_ids=rows, labels=rows, use_cache=False).loss
    return loss


def next_token_loss(model: nn.Module, rows: torch.Tensor) -> torch.Tensor:
    """With no other term, such as a mixture's balancing loss, so that models can be compared by it."""
    is_narrow = precision_of(rows.device) == torch.bfloat16
    with torch.autocast("cuda" if rows.is_cuda else "cpu", torch.bfloat16, enabled=is_narrow, cache_enabled=False):
        logits = model(input_ids=rows, use_cache=False).logits
    return nn.functional.cross_entropy(logits[:, :-1].flatten(0, 1).float(), rows[:, 1:].flatten())


def find_batch_size(model: nn.Module, tokens_per_row: int, room_bytes: int, target: int) -> int:
    """The rows of one pass: the largest power of two that fits, is quick, and is a small part of an epoch."""
    rows, row = 1, _ones(model, 1, tokens_per_row)
    # The first pass may be slow for being the first.
    if all(2 * _seconds(model, row) > _LONGEST_BATCH_S for _ in range(2)):
        return 1
    most = rows_that_fit(model, tokens_per_row, room_bytes, target // _FEWEST_BATCHES_PER_EPOCH)
    while 2 * rows <= most and 2 * _seconds(model, row.repeat(rows, 1)) <= _LONGEST_BATCH_S:
        rows *= 2
    return rows


def find_passes(model: nn.Module, rows: torch.Tensor, target: int) -> int:
    """How many passes of such rows make a batch, by the same rules. The swarm's bookkeeping is done once for all."""
    most = min(target // _FEWEST_BATCHES_PER_EPOCH // len(rows), _LONGEST_BATCH_S / max(_seconds(model, rows), 1e-6))
    return 1 << max(int(most).bit_length() - 1, 0)


def rows_that_fit(model: nn.Module, tokens_per_row: int, room_bytes: int, most: int) -> int:
    """In one pass, and at least one. A size is tried before it is believed, as a peak grows unevenly with the rows."""
    rows = 1
    while rows < most:
        needed = pass_bytes(model, _ones(model, more := min(2 * rows, most), tokens_per_row), room_bytes / _ROWS_SLACK)
        if needed is None:
            break
        rows = more
        if _ROWS_SLACK * needed * most / rows <= room_bytes:
            return most
    return rows


def no_room_for_a_row() -> NoRoomError:
    return NoRoomError(f"too little memory is free to train on even one row: close other programs. {_INSTEAD}")


def pass_bytes(model: nn.Module, rows: torch.Tensor, room_bytes: float, is_alone: bool = False) -> int | None:
    """The most that a pass takes beside the model and its gradients, if that fits.

    A pass that `is_alone` in its batch needs less, as its gradients appear while its activations go.
    """
    trained = [it for it in model.parameters() if it.requires_grad]
    gradient_bytes = sum(it.nbytes for it in trained)
    try:
        with Allocations(gradient_bytes + room_bytes) as allocations:
            for it in [] if is_alone else trained:
                it.grad = torch.zeros_like(it)
            loss = loss_of(model, rows)
            with torch.autocast(rows.device.type, enabled=False):
                torch.autograd.backward(loss)
    except (MemoryError, RuntimeError) as error:
        if is_out_of_memory(error):
            return None
        raise
    finally:
        model.zero_grad()
    return int(allocations.peak_bytes - gradient_bytes)


def _ones(model: nn.Module, rows: int, tokens_per_row: int) -> torch.Tensor:
    return torch.ones(rows, tokens_per_row, dtype=torch.int64, device=next(model.parameters()).device)


@torch.no_grad()
def _seconds(model: nn.Module, rows: torch.Tensor) -> float:
    """About what a batch takes. A first backward pass would be far slower, as it loads kernels and allocates."""
    began = time.monotonic()
    # This waits for the device.
    loss_of(model, rows).item()
    return _FORWARD_PASSES_PER_BATCH * (time.monotonic() - began)
