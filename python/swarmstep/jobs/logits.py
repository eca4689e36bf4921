"""The next token's loss straight from a model's last hidden states, so that all its logits need never exist at once.

The model's own code still runs. Its head gives it `Logits`, which note what it does to them, such as a soft cap, and
it adds its other terms to the loss as ever. So no family of models is named here.
"""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

_LOGITS_IN_A_PIECE = 1 << 22
_NO_LABEL = -100

Steps = tuple[tuple[str, tuple[Any, ...]], ...]
"""Methods of a tensor that work on each value by itself, with their arguments."""
Compiler = Callable[[Callable[..., Any]], Callable[..., Any]]


@dataclass(frozen=True)
class Logits:
    """Those that `head` would give. A model that does anything else to them fails, and keeps its own loss."""

    head: nn.Linear
    hidden: Tensor
    steps: Steps = ()

    def _then(self, method: str, *arguments: object) -> "Logits":
        if not all(isinstance(it, int | float | torch.dtype) for it in arguments):
            raise TypeError(f"{method} of logits takes only plain numbers")
        return replace(self, steps=(*self.steps, (method, arguments)))

    __mul__ = __rmul__ = functools.partialmethod(_then, "mul")
    __truediv__ = functools.partialmethod(_then, "div")
    tanh, to = functools.partialmethod(_then, "tanh"), functools.partialmethod(_then, "to")
    float, contiguous = functools.partialmethod(_then, "float"), functools.partialmethod(_then, "contiguous")

    @property
    def device(self) -> torch.device:
        return self.hidden.device

    @classmethod
    def __torch_function__(cls, function: object, _: object, arguments: Any = (), keywords: Any = None) -> Any:
        return arguments[0].tanh() if function is torch.tanh and not keywords else NotImplemented


def mean_loss(in_pieces: bool, compiler: Compiler, logits: Logits, labels: Tensor, *_: object, **__: object) -> Tensor:
    """In place of transformers' `loss_function`. A loss `in_pieces` computes the logits again for the backward pass."""
    head, hidden = logits.head, logits.hidden.flatten(0, 1)
    following = nn.functional.pad(labels[:, 1:], (0, 1), value=_NO_LABEL).flatten()
    if not in_pieces:
        loss: Tensor = compiler(_whole)(hidden, head.weight, head.bias, following, logits.steps)
        return loss
    # With pieces of the vocabulary, and not of the tokens, each part of the head's gradient is written only once.
    pieces = max(2, math.ceil(len(hidden) * head.out_features / _LOGITS_IN_A_PIECE))
    width = 64 * math.ceil(head.out_features / pieces / 64)
    weights = torch.split(head.weight, width)
    biases = [None] * len(weights) if head.bias is None else torch.split(head.bias, width)
    results = [
        checkpoint(compiler(_piece), hidden, weight, bias, following - at * width, logits.steps, use_reentrant=False)
        for at, (weight, bias) in enumerate(zip(weights, biases, strict=True))
    ]
    totals, chosen = (torch.stack(it) for it in zip(*results, strict=True))
    return (totals.logsumexp(0) - chosen.sum(0)).view_as(labels)[:, :-1].mean()


def _whole(hidden: Tensor, weight: Tensor, bias: Tensor | None, following: Tensor, steps: Steps) -> Tensor:
    return nn.functional.cross_entropy(_computed(hidden, weight, bias, steps), following, ignore_index=_NO_LABEL)


def _piece(hidden: Tensor, weight: Tensor, bias: Tensor | None, places: Tensor, steps: Steps) -> tuple[Tensor, Tensor]:
    """For each token, the log of the sum of these logits' exponentials, and the next token's logit if it is here."""
    logits, nearest = _computed(hidden, weight, bias, steps), places.clamp(0, len(weight) - 1)
    return logits.logsumexp(1), logits.gather(1, nearest[:, None])[:, 0] * (places == nearest)


def _computed(hidden: Tensor, weight: Tensor, bias: Tensor | None, steps: Steps) -> Tensor:
    logits = nn.functional.linear(hidden, weight, bias)
    for method, arguments in steps:
        logits = getattr(logits, method)(*arguments)
    return logits.float()
