"""A GPT with rotary positions, GELU, and RMS norms without gains, also on queries and keys. It computes in bf16."""

import functools
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import torch
import torch.nn.functional as F
from torch import Tensor

from .text import VOCABULARY

CONTEXT = 128
HEAD_WIDTH = 64
TABLES = ("embedding", "head")

Weights = dict[str, Tensor]
"""For each kind of matrix, a stack with one for each layer."""

Result = TypeVar("Result")


class Factors(NamedTuple):
    """A matrix's gradient is `left.T @ right`. Both have a row for each token. The embedding's `left` is the tokens."""

    name: str
    layer: int
    left: Tensor
    right: Tensor


def first_weights(width: int, layers: int, generator: torch.Generator) -> Weights:
    """As GPT-2 draws them."""
    shapes = {name: (1, VOCABULARY, width) for name in TABLES}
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
    query, key, value = qkv.unflatten(2, (3, -1, HEAD_WIDTH)).unbind(2)
    cos, sin = turns[0]

    def turned(head: Tensor) -> Tensor:
        head = norm(head)
        return (head * cos + head.flip(-1) * sin).bfloat16()

    return turned(query), turned(key), value.contiguous()


@functools.cache
def turns(device: torch.device) -> Tensor:
    """Cosines and sines. A head's first value is paired with its last, and so on inwards."""
    angles = torch.arange(CONTEXT)[:, None, None] * (1 / 400) ** torch.linspace(0, 1, HEAD_WIDTH // 2)
    angles = torch.cat([angles, -angles.flip(-1)], -1)
    return torch.stack([angles.cos(), angles.sin()])[None].to(device)


@fused
def token_losses(logits: Tensor, targets: Tensor) -> Tensor:
    logits = logits.float()
    is_target = torch.arange(VOCABULARY, device=logits.device) == targets[:, None]
    return logits.logsumexp(1) - torch.where(is_target, logits, 0.0).sum(1)


def forward(weights: Weights, rows: Tensor) -> tuple[Tensor, list[Factors]]:
    """Each token's loss, and each matrix's output (as `left`) and input. A row has `CONTEXT + 1` tokens."""
    tokens = rows[:, :-1].flatten()
    change = weights["embedding"][0].index_select(0, tokens).requires_grad_()
    products = [Factors("embedding", 0, change, tokens)]

    def linear(name: str, layer: int, inputs: Tensor) -> Tensor:
        products.append(Factors(name, layer, F.linear(inputs, weights[name][layer]), inputs.detach()))
        return products[-1].left

    stream = torch.zeros_like(change, requires_grad=True)
    for layer in range(len(weights["qkv"])):
        stream, normed = add_and_norm(stream, change)
        heads = split_heads(linear("qkv", layer, normed).unflatten(0, (-1, CONTEXT)), turns(rows.device))
        query, key, value = (head.transpose(1, 2) for head in heads)
        attended = F.scaled_dot_product_attention(query, key, value, is_causal=True)
        stream, normed = add_and_norm(stream, linear("out", layer, attended.transpose(1, 2).reshape(stream.shape)))
        change = linear("down", layer, F.gelu(linear("up", layer, normed), approximate="tanh"))
    logits = linear("head", 0, add_and_norm(stream, change)[1])
    return token_losses(logits, rows[:, 1:].flatten()), products


def backward(weights: Weights, rows: Tensor, counted: Tensor) -> tuple[Tensor, list[Factors]]:
    """Each token's loss, and the gradient of the sum of those that are `counted`."""
    losses, products = forward(weights, rows)
    gradients = torch.autograd.grad(losses, [product.left for product in products], counted)
    embedding, *rest = (product._replace(left=left) for product, left in zip(products, gradients, strict=True))
    return losses.detach(), [embedding._replace(left=embedding.right, right=embedding.left), *rest]
