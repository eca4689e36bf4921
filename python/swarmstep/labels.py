"""How many labels a model's loss is the mean of, for a model that is called with `labels` as in `transformers`."""

import functools
import inspect
import math
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import torch
from torch import nn

IGNORED = -100
POSITIONS = "start_positions"
NAMES = ("labels", "targets", POSITIONS)
"""What `forward` may call them. The second is nanoGPT's word, and the third is for question answering."""
_MEAN, _SUM = 1, 2
"""Autograd's numbers for a loss function's `reduction`."""
_MOST_NODES = 32
"""How far from a loss its cross-entropy is looked for."""


def takes_labels(module: nn.Module, is_root: bool) -> bool:
    """Whether `forward` may be given labels. A wrapper around the whole model may pass them on unnamed."""
    parameters = _parameters(module)
    is_wrapper = is_root and any(it.kind == it.VAR_KEYWORD for it in parameters.values())
    return is_wrapper or any(name in parameters for name in NAMES)


def place_of_labels(module: nn.Module) -> tuple[str, int | None]:
    """Their keyword, and their position if `forward` takes them by one."""
    parameters = _parameters(module)
    keyword = next((name for name in NAMES if name in parameters), NAMES[0])
    names = [name for name, it in parameters.items() if it.kind <= it.POSITIONAL_OR_KEYWORD]
    return keyword, names.index(keyword) if keyword in names else None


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
    return isinstance(labels, torch.Tensor) and labels.dtype in (torch.int64, torch.int32, torch.int16)


def are_for_each_token(labels: object, inputs: Iterable[object]) -> bool:
    """Whether they have a place for each of the token ids, or for each value of a mask, among a model's inputs."""
    if not isinstance(labels, torch.Tensor) or labels.ndim < 2 or labels.shape[1] == 1:
        return False
    tensors = (it for it in inputs if isinstance(it, torch.Tensor) and it is not labels)
    return any(it.shape == labels.shape[:2] and (are_classes(it) or it.dtype == torch.bool) for it in tensors)


def labels_whole_rows(module: nn.Module) -> bool:
    """Whether the model's class says that its float labels are of rows, however many each row has."""
    return bool(re.search("For(Sequence|Image|Audio|Video)Classification", _class_names(module)))


def of_positions(positions: object, output: Any) -> object:
    """Answers' positions as labels. A model ignores those beyond its window, and takes a negative one for 0."""
    if isinstance(output, Mapping):
        logits = output.get("start_logits")
    else:
        logits = output[1] if isinstance(output, tuple) and len(output) > 2 else None
    if not isinstance(positions, torch.Tensor) or not isinstance(logits, torch.Tensor) or logits.ndim < 2:
        return positions
    return positions.clamp(min=0).masked_fill(positions >= logits.shape[-1], IGNORED)


def count(labels: torch.Tensor, skipped: int) -> torch.Tensor:
    """The count by convention, on the labels' device. Any negative token is padding, but a row's class may be -1."""
    return (labels[..., skipped:] >= 0 if labels.ndim > 1 else labels != IGNORED).sum()


def count_in_graph(loss: torch.Tensor, labels: torch.Tensor, has_given_divisor: bool) -> torch.Tensor | None:
    """The count that the model's loss really used, however it shifts, masks or weighs its labels.

    `None` if autograd does not show that, as with a compiled model or a fused loss. A model that was given its divisor,
    as `num_items_in_batch`, has divided by more than this batch's count.
    """
    if (terms := terms_of_mean(loss, has_given_divisor)) is not None:
        return terms
    # A cross-entropy of another size is over a chunk of the labels, or over others.
    most = labels.numel()
    fewest = most - (most // max(labels.shape[-1], 1) if labels.ndim > 1 else 0)
    for node in _nodes_near(loss):
        target = _saved(node, "target") if node.name().startswith("NllLoss") else None
        if target is not None and fewest <= target.numel() <= most:
            return count_of_cross_entropy(node)
    return None


def sole_cross_entropy(loss: torch.Tensor) -> Any:
    """Autograd's node, if exactly one of the terms that the loss scales and adds is a mean cross-entropy."""
    terms = _nodes_near(loss, through=("AddBackward", "SubBackward", "MulBackward", "DivBackward", "ToCopy"))
    means = {it for it in terms if it.name().startswith("NllLoss") and it._saved_reduction == _MEAN}
    return means.pop() if len(means) == 1 else None


def count_of_cross_entropy(node: Any) -> torch.Tensor | None:
    if (target := _saved(node, "target")) is None:
        return None
    is_weighted = node._saved_reduction == _MEAN and node._saved_weight is not None
    return torch.Tensor.detach(node._saved_total_weight) if is_weighted else _count_of(node, target)


def counts_of_means(loss: torch.Tensor) -> list[torch.Tensor]:
    """How many labels each of the cross-entropies in a loss is the mean of."""
    means = [it for it in _nodes_near(loss) if it.name().startswith("NllLoss") and it._saved_reduction == _MEAN]
    if len(means) < 2:
        return []
    return [_count_of(node, target) for node in means if (target := _saved(node, "target")) is not None]


def _count_of(node: Any, target: torch.Tensor) -> torch.Tensor:
    # `total_weight` has the logits' type, which may be too narrow for a count. Autograd shows -100 unsigned.
    return torch.ne(target, (node._saved_ignore_index + 2**63) % 2**64 - 2**63).sum()


def terms_of_mean(loss: torch.Tensor, has_given_divisor: bool) -> torch.Tensor | None:
    """How many values the loss is the plain mean of, or what the model has divided their sum by. It may count rows."""
    node: Any = loss.grad_fn
    divisors: list[torch.Tensor | None] = []
    while node is not None:
        name, inputs = node.name(), [after for after, _ in node.next_functions if after is not None]
        reduction = getattr(node, "_saved_reduction", None)
        # Stacked losses are of several objectives or heads.
        is_reduced = name in ("MeanBackward0", "SumBackward0") and "Stack" not in inputs[0].name()
        sizes = node._saved_self_sym_sizes if is_reduced else ()
        if sizes and name == "MeanBackward0":
            # The rows may have been averaged first.
            if inputs[0].name() == "MeanBackward1" and 0 in (inputs[0]._saved_dim or [0]):
                sizes = inputs[0]._saved_self_sym_sizes
            return torch.tensor(math.prod(sizes), device="cpu")
        if reduction == _MEAN and not name.startswith("NllLoss"):
            return None if (target := _saved(node, "target")) is None else torch.tensor(target.numel(), device="cpu")
        if sizes or reduction == _SUM:
            known = [it.detach().reshape(()).abs() for it in divisors if it is not None]
            is_known = 0 < len(known) == len(divisors) and not has_given_divisor
            return functools.reduce(torch.mul, known) if is_known else None
        if len(inputs) != 1 or not name.startswith(("Neg", "Mul", "Div", "ToCopy", "Mean", "Sum")):
            return None
        if name == "DivBackward1":
            divisors.append(torch.tensor(node._saved_other, device="cpu"))
        elif name.startswith("Div"):
            divisors.append(_saved(node, "other") if node.next_functions[0][0] is not None else None)
        node = inputs[0]
    return None


def _saved(node: Any, name: str) -> torch.Tensor | None:
    """To unpack a tensor that activation checkpointing has saved would compute the model again, so that is `None`."""
    is_plain = getattr(getattr(node, f"_raw_saved_{name}", None), "unpack_hook", True) is None
    return getattr(node, f"_saved_{name}") if is_plain else None


def _nodes_near(loss: torch.Tensor, through: tuple[str, ...] = ("",)) -> Iterator[Any]:
    """It goes on only `through` nodes whose names begin so."""
    nodes = [] if loss.grad_fn is None else [loss.grad_fn]
    for index, node in enumerate(nodes):
        if index == _MOST_NODES:
            return
        yield node
        if node.name().startswith(through) and not node.name().startswith("NllLoss"):
            nodes.extend(after for after, _ in node.next_functions if after is not None)
