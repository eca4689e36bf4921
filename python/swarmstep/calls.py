"""Marks the losses of modules that are called with labels. What such a loss is the mean of is the batch's weight."""

import functools
import logging
from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch._dynamo.eval_frame import skip_code
from torch.utils.hooks import RemovableHandle

from . import compiled, labels, means


def watch(model: nn.Module) -> list[RemovableHandle]:
    return [
        module.register_forward_hook(_Hook(module, key), with_kwargs=True)
        for key, module in enumerate(model.modules())
        if not isinstance(module, torch.jit.ScriptModule) and labels.takes_labels(module, is_root=module is model)
    ]


class _Hook:
    """Runs after one module's `forward`."""

    def __init__(self, module: nn.Module, key: int) -> None:
        self._module, self._key = type(module).__name__, key
        (self._keyword, self._position), self._skipped = labels.place_of_labels(module), labels.skipped_columns(module)
        self._labels_whole_rows = labels.labels_whole_rows(module)
        self._follows_convention = self._skipped == 1 or self._keyword == labels.POSITIONS

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy of the model, or one that is saved whole, gets a hook that does nothing and needs no swarmstep."""
        return functools.partial, (logging.getLogger("swarmstep").log, logging.NOTSET, "")

    def __call__(self, _module: nn.Module, arguments: tuple[Any, ...], keywords: dict[str, Any], output: Any) -> None:
        if not torch.is_grad_enabled():
            return
        if not torch.compiler.is_dynamo_compiling():
            self._mark(arguments, keywords, output)
        elif _is_exporting():
            return
        elif (loss := _loss_of(output)) is not None and (call := self._call(arguments, keywords, output)) is not None:
            compiled.mark(loss, call, self._key)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _mark(self, arguments: tuple[Any, ...], keywords: dict[str, Any], output: Any) -> None:
        # Only here is the compiler sure to leave that call alone.
        if _is_exporting():
            return
        if (loss := _loss_of(output)) is not None and (call := self._call(arguments, keywords, output)) is not None:
            means.mark(loss, call)

    def _call(self, arguments: tuple[Any, ...], keywords: dict[str, Any], output: Any) -> means.Call | None:
        given, items = keywords.get(self._keyword), keywords.get("num_items_in_batch")
        if self._position is not None and self._position < len(arguments):
            given = arguments[self._position]
        if are_shifted := isinstance(keywords.get("shift_labels"), Tensor):
            given = keywords["shift_labels"]
        if are_answers := self._keyword == labels.POSITIONS:
            given = labels.of_positions(given, output)
        if self._skipped is None or not isinstance(given, Tensor):
            return None
        if not (are_classes := labels.are_classes(given)) and self._labels_whole_rows:
            return None
        declared = None
        if are_classes and (are_shifted or self._follows_convention):
            skipped = 0 if are_shifted else self._skipped
            declared = labels.count(given, skipped) if items is None else torch.as_tensor(items).sum()
        inputs = [*arguments, *keywords.values()]
        has_tokens = given.ndim > 1 if are_classes else labels.are_for_each_token(given, inputs)
        rows = given.shape[0] if given.ndim else 1
        return means.Call(self._module, rows, has_tokens, items is not None, declared, 2 if are_answers else 1)


# Around a compiled `forward` the hook then runs as plain Python. It is traced only as part of a larger function.
skip_code(_Hook.__call__.__code__)


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator,unused-ignore]
def _is_exporting() -> bool:
    """This must not be traced, since PyTorch 2.8 would then always find it true."""
    return torch.compiler.is_exporting()


def _loss_of(output: Any) -> Tensor | None:
    if isinstance(output, Mapping):
        loss = output.get("loss")
    elif isinstance(output, (tuple, list)) and output:
        # It comes first in `transformers`, and after the logits in nanoGPT.
        loss = ([it for it in output if isinstance(it, Tensor) and it.requires_grad and it.ndim == 0] or output)[0]
    else:
        loss = getattr(output, "loss", output)
    return loss if isinstance(loss, Tensor) and loss.requires_grad and loss.numel() == 1 else None
