"""A GPT with rotary positions, GELU, and RMS norms without gains, also on queries and keys. It computes in bf16."""

import functools
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import torch
import torch.nn.functional as F
from torch import Tensor

from .trial import Trial

TABLES = ("embedding", "head")

Weights = dict[str, Tensor]
"""For each kind of matrix, a stack with one for each layer."""

Result = TypeVar("Result")


class Product(NamedTuple):
    """What went into a matrix and what came out, with a row for each token."""

    name: str
    layer: int
    inputs: Tensor
    output: Tensor


def first_weights(trial: Trial, generator: torch.Generator) -> Weights:
    """As GPT-2 draws them."""
    width, layers = trial.width, trial.layers
    shapes = {name: (1, trial.vocabulary, width) for name in TABLES}
    shapes |= {"qkv": (layers, 3 * width, width), "out": (layers, width, width)}
    shapes |= {"up": (layers, 4 * width, width), "down": (layers, width, 4 * width)}
    deviations = {name: 0.02 / (2 * layers) ** 0.5 if name in ("out", "down") else 0.02 for name in shapes}
    return {name: torch.randn(shape, generator=generator) * deviations[name] for name, shape in shapes.items()}


def fused(function: Callable[..., Result]) -> Callable[..., Result]:
    """On a card, compiles a function of tensors, once for all sizes of their first dimension."""
    if not torch.cuda.is_available():
        return function
    compiled = torch.compile(function, dynamic=False)

    @functools.wraps(function)
    def call(*tensors: Tensor) -> Result:
        if not tensors[0].is_cuda:
            return function(*tensors)
        for tensor in tensors:
            torch._dynamo.maybe_mark_dynamic(tensor, 0)
        return compiled(*tensors)

    return call


def norm(values: Tensor) -> Tensor:
    values = values.float()
    return values * (values.square().mean(-1, keepdim=True) + 1e-6).rsqrt()


@fused
def add_and_norm(stream: Tensor, change: Tensor) -> tuple[Tensor, Tensor]:
    stream = stream + change
    return stream, norm(stream).bfloat16()


@fused
def split_heads(qkv: Tensor, turns: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    query, key, value = torch.unflatten(qkv, 2, (3, -1, turns.size(-1))).unbind(2)
    cos, sin = turns[0].unbind()

    def turned(head: Tensor) -> Tensor:
        head = norm(head)
        return (head * cos + torch.cat(head.chunk(2, -1)[::-1], -1) * sin).bfloat16()

    return turned(query), turned(key), value.contiguous()


@functools.cache
def turns(context: int, width: int, device: torch.device) -> Tensor:
    """Cosines and sines. The first half of a head is paired with the second."""
    angles = torch.arange(context)[:, None, None] * (1 / 400) ** torch.linspace(0, 1, min(32, width // 4))
    angles = torch.cat([angles, -angles], -1)
    return torch.stack([angles.cos(), angles.sin()])[None].to(device)


@fused
def gelu(values: Tensor) -> Tensor:
    return values * torch.sigmoid(1.702 * values)


@fused
def token_losses(logits: Tensor, targets: Tensor) -> Tensor:
    logits = logits.float()
    is_target = torch.arange(logits.size(1), device=logits.device) == targets[:, None]
    return logits.logsumexp(1) - torch.where(is_target, logits, 0.0).sum(1)


def forward(weights: Weights, rows: Tensor) -> tuple[Tensor, list[Product]]:
    """Each token's loss, and each matrix's product."""
    tokens, context = rows[:, :-1].flatten(), rows.size(1) - 1
    change = weights["embedding"][0].index_select(0, tokens).requires_grad_()
    products = [Product("embedding", 0, tokens, change)]

    def linear(name: str, layer: int, inputs: Tensor) -> Tensor:
        products.append(Product(name, layer, inputs.detach(), F.linear(inputs, weights[name][layer])))
        return products[-1].output

    stream = torch.zeros_like(change, requires_grad=True)
    angles = turns(context, stream.size(1), rows.device)
    for layer in range(len(weights["qkv"])):
        stream, normed = add_and_norm(stream, change)
        heads = split_heads(linear("qkv", layer, normed).view(len(rows), context, -1), angles)
        query, key, value = (head.transpose(1, 2) for head in heads)
        attended = F.scaled_dot_product_attention(query, key, value, is_causal=True)
        stream, normed = add_and_norm(stream, linear("out", layer, attended.transpose(1, 2).reshape(stream.shape)))
        change = linear("down", layer, gelu(linear("up", layer, normed)))
    logits = linear("head", 0, add_and_norm(stream, change)[1])
    return token_losses(logits, rows[:, 1:].flatten()), products
