"""How many labels a model's loss is the mean of, for a model that is called with `labels` as in `transformers`."""

import inspect
import math
import re
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch import nn

IGNORED = -100
_MEAN = 1
"""Autograd's number for `reduction="mean"`."""
_MOST_NODES = 32
"""How far from a loss its cross-entropy is looked for."""


def takes_labels(module: nn.Module, is_root: bool) -> bool:
    """Whether `forward` may be given labels. A wrapper around the whole model may pass them on unnamed."""
    parameters = _parameters(module)
    return "labels" in parameters or (is_root and any(it.kind == it.VAR_KEYWORD for it in parameters.values()))


def position_of_labels(module: nn.Module) -> int | None:
    names = [name for name, it in _parameters(module).items() if it.kind <= it.POSITIONAL_OR_KEYWORD]
    return names.index("labels") if "labels" in names else None


def _parameters(module: nn.Module) -> Mapping[str, inspect.Parameter]:
    try:
        return inspect.signature(module.forward).parameters
    except (TypeError, ValueError):
        return {}


def skipped_columns(module: nn.Module) -> int | None:
    """How many of each row's first labels the model's class says it never predicts. `None` if it averages over rows."""
    is_pretrained = (it for it in module.modules() if "PreTrainedModel" in _class_names(it))
    model = next(is_pretrained, module)
    names = f"{_class_names(model)} {getattr(model, 'loss_type', '')}"
    if re.search("ForCTC|ForRNNT|ForTDT", names):
        return None
    # An encoder-decoder shifts its inputs instead, and so does its decoder when it is used alone.
    has_decoder = any("DecoderWrapper" in type(it).__name__ for it in model.children())
    if has_decoder or getattr(getattr(model, "config", None), "is_encoder_decoder", False):
        return 0
    is_causal = re.search("CausalLM|LMHeadModel|ForConditionalGeneration|CausalImage|GenerationDecoder", names)
    return int(bool(is_causal) and not re.search("XLNet|WithLMHead|CpmAnt", names))


def _class_names(module: nn.Module) -> str:
    return " ".join(kind.__name__ for kind in type(module).__mro__)


def are_classes(labels: object) -> bool:
    """Other labels, such as a regression's, give a mean over rows."""
    return isinstance(labels, torch.Tensor) and labels.dtype in (torch.int64, torch.int32, torch.int16)


def count(labels: torch.Tensor, skipped: int) -> torch.Tensor:
    """The count by `transformers`' conventions. It stays on the labels' device."""
    return ((labels[..., skipped:] if labels.ndim > 1 else labels) != IGNORED).sum()


def count_in_graph(loss: torch.Tensor, labels: torch.Tensor) -> torch.Tensor | None:
    """The count that the model's cross-entropy really used, however it shifts, masks or weighs its labels.

    `None` if autograd does not show that, as with a compiled model or a fused loss.
    """
    if (terms := _terms_of_mean(loss)) is not None:
        return torch.tensor(terms, device="cpu")
    # A cross-entropy of another size is over a chunk of the labels, or over others.
    most = labels.numel()
    fewest = most - (most // max(labels.shape[-1], 1) if labels.ndim > 1 else 0)
    for node in _nodes_near(loss):
        # To unpack a tensor that activation checkpointing has saved would compute the model again.
        is_plain = getattr(getattr(node, "_raw_saved_target", None), "unpack_hook", True) is None
        if node.name().startswith("NllLoss") and is_plain and fewest <= (target := node._saved_target).numel() <= most:
            is_mean = node._saved_reduction == _MEAN
            if is_mean and node._saved_weight is not None:
                return torch.Tensor.detach(node._saved_total_weight)
            # `total_weight` has the logits' type, which may be too narrow for a count. Autograd shows -100 unsigned.
            return torch.ne(target, (node._saved_ignore_index + 2**63) % 2**64 - 2**63).sum()
    return None


def _terms_of_mean(loss: torch.Tensor) -> int | None:
    """How many values the model took the `mean()` of, if that is its loss. They may be one for each row."""
    node: Any = loss.grad_fn
    while node is not None and node.name().startswith(("Neg", "Mul", "Div", "ToCopy", "Mean")):
        inputs = [after for after, _ in node.next_functions if after is not None]
        if len(inputs) != 1:
            break
        # A mean of stacked losses is over objectives or heads.
        if node.name() == "MeanBackward0" and node._saved_self_sym_sizes and "Stack" not in inputs[0].name():
            return int(math.prod(node._saved_self_sym_sizes))
        node = inputs[0]
    return None


def _nodes_near(loss: torch.Tensor) -> Iterator[Any]:
    nodes = [] if loss.grad_fn is None else [loss.grad_fn]
    for index, node in enumerate(nodes):
        if index == _MOST_NODES:
            return
        yield node
        if not node.name().startswith("NllLoss"):
            nodes.extend(after for after, _ in node.next_functions if after is not None)
