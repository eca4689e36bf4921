"""What a module's class and arguments say of its labels, if it is called with `labels` as in `transformers`."""

import inspect
import re
from collections.abc import Iterable, Mapping
from typing import Any

import torch
from torch import nn

IGNORED = -100
POSITIONS = "start_positions"
NAMES = ("labels", "targets", POSITIONS)
"""What `forward` may call them. The second is nanoGPT's word, and the third is for question answering."""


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
    model = _unwrapped(module)
    names = f"{_class_names(model)} {getattr(model, 'loss_type', '')}"
    if re.search("ForCTC|ForRNNT|ForTDT", names):
        return None
    # An encoder-decoder shifts its inputs instead, and so does its decoder when it is used alone.
    has_decoder = any("DecoderWrapper" in type(it).__name__ for it in model.children())
    if has_decoder or getattr(getattr(model, "config", None), "is_encoder_decoder", False):
        return 0
    is_causal = re.search("CausalLM|LMHeadModel|ForConditionalGeneration|CausalImage|GenerationDecoder", names)
    return int(bool(is_causal) and not re.search("XLNet|WithLMHead|CpmAnt", names))


def _unwrapped(module: nn.Module) -> nn.Module:
    return next((it for it in module.modules() if "PreTrainedModel" in _class_names(it)), module)


def _class_names(module: nn.Module) -> str:
    return " ".join(kind.__name__ for kind in type(module).__mro__)


def are_classes(labels: object) -> bool:
    return isinstance(labels, torch.Tensor) and not labels.is_floating_point() and not labels.is_complex()


def are_for_each_token(labels: torch.Tensor, inputs: Iterable[object]) -> bool:
    """Whether they have a place for each of the token ids, or for each value of a mask, among a model's inputs."""
    tensors = [it for it in inputs if isinstance(it, torch.Tensor) and are_classes(it)]
    return labels.ndim > 1 and labels.shape[1] > 1 and any(it.shape == labels.shape[:2] for it in tensors)


def labels_whole_rows(module: nn.Module) -> bool:
    """Whether the model's class says that its float labels are of rows, however many each row has."""
    return bool(re.search("For(Sequence|Image|Audio|Video)Classification", _class_names(_unwrapped(module))))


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
    return (labels[..., skipped:].long() >= 0 if labels.ndim > 1 else labels.long() != IGNORED).sum()
