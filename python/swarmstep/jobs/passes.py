"""The ways to run a model's forward and backward passes, which trade memory for time and give the same gradient."""

import functools
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Any

import torch
from torch import nn
from torch.utils.checkpoint import checkpoint
from transformers.modeling_layers import GradientCheckpointingLayer

from . import logits


@dataclass(frozen=True)
class Way:
    """The default is the model's own code, in float32, on one row."""

    batch_size: int = 1
    """The rows that the swarm is told of at a time."""
    rows: int = 1
    """Those of one pass. A batch's passes add up in the model's gradients."""
    precision: torch.dtype = torch.float32
    takes_head: bool = False
    """Whether the loss comes from `logits`, which it must to be compiled or in pieces."""
    in_pieces: bool = False
    checkpointed: int = 0
    """So many layers keep only their inputs, and are computed again in the backward pass."""
    is_compiled: bool = False

    def __str__(self) -> str:
        details = {
            f"{self.rows} at a time": self.rows < self.batch_size,
            str(self.precision).removeprefix("torch."): self.precision != torch.float32,
            "the loss in pieces": self.in_pieces,
            f"{self.checkpointed} of its layers checkpointed": self.checkpointed,
            "compiled": self.is_compiled,
        }
        shown = ", ".join(words for words, is_so in details.items() if is_so)
        return f"a batch size of {self.batch_size}" + (f" ({shown})" if shown else "")


def layers_of(model: nn.Module) -> list[nn.Module]:
    """The outermost blocks that transformers knows to be repeatable."""
    if isinstance(model, GradientCheckpointingLayer):
        return [model]
    return list(dict.fromkeys(layer for child in model.children() for layer in layers_of(child)))


@contextmanager
def applied(model: nn.Module, way: Way) -> Iterator[None]:
    """For forward passes with labels. Their backward passes may come after it, when the model is its own again."""
    compiler = _compiled if way.is_compiled else _as_it_is
    with ExitStack() as stack:

        def put(module: nn.Module, name: str, function: Callable[..., Any]) -> None:
            vars(module)[name] = function
            stack.callback(vars(module).pop, name)

        if way.precision != torch.float32:
            # The cache would keep a copy of every matrix to the end of the pass, though each is used once.
            stack.enter_context(
                torch.autocast(next(model.parameters()).device.type, way.precision, cache_enabled=False)
            )
        for at, layer in enumerate(layers_of(model) if way.is_compiled or way.checkpointed else []):
            # A compiled hook might not hand a mixture's router logits to its balancing loss.
            has_hooks = any(it._forward_hooks for it in layer.modules())
            forward = functools.partial(_forward if has_hooks else compiler(_forward), layer)
            put(layer, "forward", functools.partial(_checkpointed, forward) if at < way.checkpointed else forward)
        if way.takes_head:
            head = model.get_output_embeddings()  # type: ignore[operator]
            if type(head) is not nn.Linear:
                raise TypeError("the model's head is not a plain matrix")
            put(head, "forward", functools.partial(logits.Logits, head))
            put(model, "_loss_function", functools.partial(logits.mean_loss, way.in_pieces, compiler))
        yield


def is_the_compilers(error: Exception) -> bool:
    """Another size of batch is compiled when it first comes."""
    return type(error).__module__.startswith(("torch._dynamo", "torch._inductor", "triton"))


def _forward(layer: nn.Module, /, *arguments: object, **keywords: object) -> Any:
    return type(layer).forward(layer, *arguments, **keywords)


def _checkpointed(forward: Callable[..., Any], /, *arguments: object, **keywords: object) -> Any:
    return checkpoint(functools.partial(forward, **keywords), *arguments, use_reentrant=False)


@functools.cache
def _compiled(function: Callable[..., Any]) -> Callable[..., Any]:
    """Like layers share one compilation. Dropout draws the numbers that it would without, so it can be compared."""
    return torch.compile(function, fullgraph=True, dynamic=False, options={"fallback_random": True})


def _as_it_is(function: Callable[..., Any]) -> Callable[..., Any]:
    return function
