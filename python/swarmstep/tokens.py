"""Weighs a batch by its labelled tokens, without the loop having to say so.

A loss is usually a mean over tokens, so a batch of short rows must weigh less than one of long rows. Hooks count the
labels of each forward pass, and the count is noted when a backward pass reaches that loss. So evaluation never counts,
and a pass that is recomputed counts once. The counts stay on the device.
"""

import functools
import itertools
import logging
import math
import warnings
import weakref
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch._dynamo.eval_frame import skip_code

from . import labels, own_loss

_UNCOUNTED = -1
"""In place of the rows of a pass that has labels for each token, of which its loss may have left any number out."""


@dataclass(eq=False)
class _Pass:
    """One forward pass that was given labels."""

    module: str
    """The name of its module in the model."""
    rows: int
    tokens: Tensor
    divisor: Tensor
    """What the sum of its tokens' losses was divided by: `tokens`, or else `num_items_in_batch`."""
    loss: Tensor | None
    """`None` if the loop makes its own from the logits."""
    coefficient: Tensor | None = None
    """What the loop multiplied that loss by."""
    counts: Sequence[Tensor] = ()
    """If that loss adds several means, how many labels each is over."""


class _Share(NamedTuple):
    """A pass, as plain numbers."""

    rows: float
    tokens: float
    divisor: float
    loss: float
    coefficient: float


class Weighing(NamedTuple):
    """What the passes since the last step add up to."""

    tokens: Tensor | float
    scale: float = 1.0
    """What turns the gradient into the mean over those tokens."""
    loss: float | None = None
    """The mean loss over them, if the loop's own is a mean of means."""
    is_spoiled: bool = False
    """Whether the gradient is neither that mean nor what the loop meant."""
    is_unknown: bool = False
    """Whether only the loop can say how many tokens there are."""


class Tokens:
    """Counts the labelled tokens in a model's gradient.

    A loop that accumulates `loss / N` takes a mean of means. To make that the mean over tokens, later passes' losses
    get the first one's coefficient for each token. That would be wrong for a loop that adds up several objectives, and
    only its step shows which kind a loop is. So a wrong guess costs one batch, and is then corrected.
    """

    def __init__(self, model: nn.Module, were_discarded: Callable[[], bool]) -> None:
        self._were_discarded = were_discarded
        self._accumulates = True
        self._backward_id = -1
        self._has_warned = False
        self.clear()
        self._hooks = [
            module.register_forward_hook(_Hook(self, name, module), with_kwargs=True)
            for name, module in model.named_modules()
            if not isinstance(module, torch.jit.ScriptModule) and labels.takes_labels(module, is_root=not name)
        ]
        self._watch = own_loss.Watch(model.parameters(), self._note_own)
        # Code that was compiled before would go on without the hooks.
        if self._hooks and torch._dynamo.utils.counters["stats"]["unique_graphs"]:
            torch.compiler.reset()

    def close(self) -> None:
        self._watch.close()
        for hook in self._hooks:
            hook.remove()

    def clear(self) -> None:
        """The gradients have been cleared."""
        self._passes: list[_Pass] = []
        # Those of `torch.autograd.grad`. They are only a look at the gradient, unless the loop has no others.
        self._looks: list[_Pass] = []
        self._per_token: Tensor | None = None
        # The counts of the cross-entropies that `backward` was called on. They serve if no hook has seen a pass.
        self._own: list[Tensor] = []

    def _note_own(self, count: Tensor) -> None:
        if self._own and self._were_discarded():
            self._own.clear()
        self._own.append(count)

    def note(self, one: _Pass, coefficient: Tensor | None) -> Tensor | None:
        """A backward pass has reached `one`'s loss. Gives the coefficient to go on with, if that is another."""
        backward_id, self._backward_id = self._backward_id, torch._C._current_graph_task_id()
        if backward_id != self._backward_id and self._passes and self._were_discarded():
            self.clear()
        # This is false in a backward pass that was given its inputs.
        is_look = not torch.autograd._is_checkpoint_valid()  # type: ignore[no-untyped-call]
        noted = self._looks if is_look else self._passes
        # A wrapper's loss is reached before that of the model inside it, and a loss before its logits.
        if any(other is one or _is_inside(one.module, other.module) for other in noted):
            return None
        noted.append(one)
        if is_look or coefficient is None or one.loss is None or one.rows == _UNCOUNTED:
            return None
        one.coefficient = coefficient.detach().reshape(())
        per_token = torch.where(one.divisor > 0, one.coefficient.float() / one.divisor, 0.0)
        if self._per_token is None:
            self._per_token = per_token
            return None
        before = self._per_token.to(per_token.device)
        self._per_token = torch.where(before != 0, before, per_token)
        if not self._accumulates:
            return None
        return torch.where(one.divisor > 0, self._per_token * one.divisor, coefficient).to(coefficient.dtype)

    def weigh(self, batches: int, samples: int, has_others_rows: bool) -> Weighing | None:
        """`None` if no pass with labels went into the gradient. Waits for the device if several did."""
        if not (passes := self._passes or self._looks):
            return Weighing(functools.reduce(torch.add, self._own)) if self._own and not has_others_rows else None
        if any(one.rows == _UNCOUNTED for one in passes):
            return Weighing(math.nan, is_unknown=True)
        if not self._has_warned and any(len({it.item() for it in one.counts}) > 1 for one in passes):
            self._has_warned = True
            warnings.warn(
                "the model's loss adds means over different numbers of labels, and a batch has only one weight: the "
                "gradient can differ from one process's, the more so the smaller the batches are",
                stacklevel=5,
            )
        if len(passes) == 1:
            return Weighing(passes[0].tokens)
        shares = [_share(one) for one in passes]
        tokens = sum(share.tokens for share in shares)
        # Without labels, each pass knows only the total of them all.
        if all(share.rows == 0 for share in shares):
            return Weighing(shares[0].tokens)
        counted = [share for share in shares if share.divisor > 0 and not math.isnan(share.loss)]
        per_token = [share.coefficient / share.divisor for share in counted]
        is_even = _are_equal(per_token, 1e-6)
        accumulates = _is_accumulation(shares, batches, samples)
        was_evened = self._accumulates
        if not is_even:
            self._accumulates = accumulates
        if was_evened != self._accumulates:
            return Weighing(tokens, is_spoiled=True)
        if not (was_evened and accumulates and any(per_token) and tokens):
            return Weighing(tokens)
        total = sum(it.coefficient * (it.tokens / it.divisor if it.divisor else 1.0) for it in shares)
        loss = sum(share.loss * share.divisor for share in counted) / tokens
        is_loops_mean = is_even and len(counted) == len(shares)
        return Weighing(tokens, total / (next(filter(None, per_token)) * tokens), None if is_loops_mean else loss)


def _share(one: _Pass) -> _Share:
    tensors = one.tokens, one.divisor, one.loss, one.coefficient
    tokens, divisor, loss, coefficient = (math.nan if it is None else it.item() for it in tensors)
    return _Share(one.rows, tokens, divisor, math.nan if one.coefficient is None else loss, coefficient)


def _is_accumulation(shares: Sequence[_Share], batches: int, samples: int) -> bool:
    """Whether the passes are parts of one batch, which the loop has weighed alike, by rows or by tokens."""
    are_parts = len(shares) == batches or sum(share.rows for share in shares) == samples
    ways = [
        [share.coefficient for share in shares],
        [share.coefficient / share.rows for share in shares if share.rows],
        [share.coefficient / share.divisor for share in shares if share.divisor],
    ]
    # A loss in bfloat16 has coefficients of eight bits.
    return are_parts and any(_are_equal(way, 1e-2) for way in ways)


def _are_equal(values: Sequence[float], tolerance: float) -> bool:
    return all(math.isclose(value, values[0], rel_tol=tolerance) for value in values)


def _is_inside(inner: str, outer: str) -> bool:
    return inner != outer and (not outer or inner.startswith(f"{outer}."))


_hooks: "weakref.WeakValueDictionary[int, _Hook]" = weakref.WeakValueDictionary()
_hook_keys = itertools.count()


class _Hook:
    """Runs after one module's `forward`."""

    def __init__(self, tokens: Tokens, name: str, module: nn.Module) -> None:
        self.tokens, self.name, self._key = tokens, name, next(_hook_keys)
        (self._keyword, self._position), self._skipped = labels.place_of_labels(module), labels.skipped_columns(module)
        self._labels_whole_rows = labels.labels_whole_rows(module)
        _hooks[self._key] = self

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy of the model, or one that is saved whole, gets a hook that does nothing and needs no swarmstep."""
        return functools.partial, (logging.getLogger("swarmstep").log, logging.NOTSET, "")

    def __call__(self, _module: nn.Module, arguments: tuple[Any, ...], keywords: dict[str, Any], output: Any) -> None:
        if not torch.is_grad_enabled() or _is_exporting():
            return
        if torch.compiler.is_compiling():
            self._trace(arguments, keywords, output)
        else:
            self._watch(arguments, keywords, output)

    def _labels(self, arguments: tuple[Any, ...], keywords: dict[str, Any], output: Any) -> tuple[Any, int]:
        """The labels, and how many of each row's first ones are not predicted."""
        if self._skipped is None:
            return None, 0
        if keywords.get("shift_labels") is not None and not isinstance(keywords["shift_labels"], bool):
            return keywords["shift_labels"], 0
        given = keywords.get(self._keyword)
        if self._position is not None and self._position < len(arguments):
            given = arguments[self._position]
        return (labels.of_positions(given, output), 0) if self._keyword == labels.POSITIONS else (given, self._skipped)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _watch(self, arguments: tuple[Any, ...], keywords: dict[str, Any], output: Any) -> None:
        (given, skipped), items = self._labels(arguments, keywords, output), keywords.get("num_items_in_batch")
        loss, logits = _loss_of(output), _logits_of(output)
        if _is_under_vmap():
            return
        if labels.are_classes(given):
            tokens = None if loss is None else labels.count_in_graph(loss, given, items is not None)
            tokens = labels.count(given, skipped) if tokens is None else tokens
            rows = len(given) if given.ndim else 1
        elif isinstance(given, Tensor) and loss is not None and not self._labels_whole_rows:
            # No convention says which float labels are padding, so only the graph can tell.
            if (tokens := labels.terms_of_mean(loss, items is not None)) is not None:
                rows = len(given) if given.ndim else 1
            elif labels.are_for_each_token(given, [*arguments, *keywords.values()]):
                tokens, rows = torch.ones((), device="cpu"), _UNCOUNTED
            else:
                return
        elif given is None and items is not None:
            # `Trainer` keeps the labels for itself if it smooths them, or has a loss function of its own.
            loss, tokens, rows = None, torch.as_tensor(items).sum(), 0
        else:
            return
        one = _Pass(self.name, rows, tokens, tokens, None)
        if loss is not None:
            one.divisor, one.loss = _divisor(tokens, items, loss), loss.detach().reshape(()).clone()
            one.counts = labels.counts_of_means(loss)
            _on_backward(loss, lambda coefficient: self.tokens.note(one, coefficient))
        if logits is not None:
            _on_backward(logits, lambda _: self.tokens.note(one, None))

    def _trace(self, arguments: tuple[Any, ...], keywords: dict[str, Any], output: Any) -> None:
        """Inside a compiled function there are no hooks on tensors, so an operator does their work."""
        (given, skipped), loss = self._labels(arguments, keywords, output), _loss_of(output)
        if loss is None:
            return
        if labels.are_classes(given):
            tokens, rows = labels.count(given, skipped), given.shape[0] if given.ndim else 1
        elif not self._labels_whole_rows and labels.are_for_each_token(given, [*arguments, *keywords.values()]):
            tokens, rows = loss.new_ones(()), _UNCOUNTED
        else:
            return
        divisor = _divisor(tokens, keywords.get("num_items_in_batch"), loss)
        loss.copy_(_watched(loss.clone(), tokens, divisor, self._key, rows))


# Around a compiled `forward` the hook then runs as plain Python. It is traced only as part of a larger function.
skip_code(_Hook.__call__.__code__)


_is_exporting: Callable[[], bool] = getattr(torch.compiler, "is_exporting", lambda: False)


def _is_under_vmap() -> bool:
    """A count could not be read outside it, and the loop takes a mean over rows anyway."""
    functorch = torch._C._functorch
    return any(level.key() == functorch.TransformType.Vmap for level in functorch.get_interpreter_stack() or ())


def _on_backward(tensor: Tensor, hook: Callable[[Tensor], Tensor | None]) -> None:
    """A compiled model's outputs are all reached together, and those that the loop has not used get `None`."""
    tensor.register_hook(lambda it: None if it is None else hook(it))  # type: ignore[no-untyped-call]


def _divisor(tokens: Tensor, items: Tensor | int | None, loss: Tensor) -> Tensor:
    divisor = tokens if items is None else torch.as_tensor(items).sum()
    # A number on the CPU goes with any device, and to move it would wait for that.
    return divisor if divisor.device.type == "cpu" else divisor.to(loss.device)


def _loss_of(output: Any) -> Tensor | None:
    if isinstance(output, Mapping):
        loss = output.get("loss")
    elif isinstance(output, tuple | list) and output:
        # It comes first in `transformers`, and after the logits in nanoGPT.
        loss = next((it for it in output if isinstance(it, Tensor) and it.requires_grad and it.ndim == 0), output[0])
    else:
        loss = getattr(output, "loss", output)
    return loss if isinstance(loss, Tensor) and loss.requires_grad and loss.numel() == 1 else None


def _logits_of(output: Any) -> Tensor | None:
    logits = output.get("logits") if isinstance(output, Mapping) else getattr(output, "logits", None)
    return logits if isinstance(logits, Tensor) and logits.requires_grad else None


# A CUDA graph would leave out the note at each replay. Older versions of PyTorch cannot be told so.
_TAGS: dict[str, Any] = {"tags": [torch.Tag.cudagraph_unsafe]} if hasattr(torch.Tag, "cudagraph_unsafe") else {}


@torch.library.custom_op("swarmstep::watched", mutates_args=())
def _watched(loss: Tensor, tokens: Tensor, divisor: Tensor, key: int, rows: int) -> Tensor:
    return loss.clone()


@torch.library.custom_op("swarmstep::noted", mutates_args=(), **_TAGS)
def _noted(coefficient: Tensor, loss: Tensor, tokens: Tensor, divisor: Tensor, key: int, rows: int) -> Tensor:
    if (hook := _hooks.get(key)) is None:
        return coefficient.clone()
    # The compiled code reuses these tensors' memory.
    one = _Pass(hook.name, rows, tokens.clone(), divisor.clone(), loss.reshape(()).clone())
    evened = hook.tokens.note(one, coefficient.clone())
    return coefficient.clone() if evened is None else evened


def _keep_inputs(ctx: Any, inputs: tuple[Any, ...], output: Tensor) -> None:
    ctx.save_for_backward(*inputs[:3])
    ctx.numbers = inputs[3:]


def _backward(ctx: Any, coefficient: Tensor) -> tuple[Any, ...]:
    return _noted(coefficient, *ctx.saved_tensors, *ctx.numbers), None, None, None, None


_watched.register_autograd(_backward, setup_context=_keep_inputs)
_watched.register_fake(lambda loss, *_: torch.empty_like(loss))
_noted.register_fake(lambda coefficient, *_: torch.empty_like(coefficient))
