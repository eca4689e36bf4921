"""Gives a loss the same noise on every machine, so that one that draws noise can be compared batch by batch."""

import hashlib
import random
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from .probe import Probe, Void

_MAKERS = {"rand", "randn", "randint", "randperm", "rand_like", "randn_like", "randint_like"}
_OTHERS = {"normal", "bernoulli", "multinomial", "normal_", "uniform_", "bernoulli_", "random_", "exponential_"}

Sample = tuple[str, float, float]
"""A hash of the draws and the generators, which shows whether two machines drew alike; the count; the mean loss."""


def sample(probe: Probe, numbers: Sequence[int], seed: int) -> Sample | None:
    """`None` if the batch is void, or has noise that another machine could not repeat."""
    with suppress(Void), probe.batch(seed):
        before = probe.cards_generators()
        with _OnHost(probe) as mode:
            mean = probe.objective.forward(probe.collate(probe.source.fetch(numbers)))
        reading = probe.read(mean)
        if mode.has_own_generator or probe.cards_generators() != before:
            return None
        states = mode.calls, random.getstate(), np.random.random_sample(), torch.rand(2, device="cpu").tolist()
        return hashlib.sha256(repr(states).encode()).hexdigest()[:8], reading.count, reading.mean
    return None


class _OnHost(TorchFunctionMode):
    """Draws as the processor does in `float32`, whatever the tensor's device and type."""

    def __init__(self, probe: Probe) -> None:
        self._probe, self.has_own_generator = probe, False
        self.calls: list[tuple[str, int]] = []

    def __torch_function__(
        self, function: Callable[..., Any], _: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        name, keywords = getattr(function, "__name__", ""), keywords or {}
        self.has_own_generator |= keywords.get("generator") is not None
        if (name not in _MAKERS and name not in _OTHERS) or self.has_own_generator:
            return function(*arguments, **keywords)
        hosts_arguments, hosts_keywords = tree_map_only(Tensor, _on_host, (arguments, dict(keywords)))
        if name in _MAKERS or "device" in keywords:
            hosts_keywords["device"] = "cpu"
        if keywords.get("dtype") is not None and keywords["dtype"].is_floating_point:
            hosts_keywords["dtype"] = torch.float32
        # This call only makes a tensor of the right kind, and leaves the generators as they were.
        with self._probe.seeded(0):
            noise = function(*arguments, **keywords)
        self.calls.append((name, noise.numel()))
        noise.detach().copy_(function(*hosts_arguments, **hosts_keywords))
        return noise


def _on_host(tensor: Tensor) -> Tensor:
    kind = torch.float32 if tensor.is_floating_point() else tensor.dtype
    return tensor.detach().to("cpu", kind, copy=True, memory_format=torch.contiguous_format)
