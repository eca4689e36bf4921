"""Shows a batch's gradient to a framework's hooks, and refuses a program that edits it.

The swarm has taken the gradient by then, so an edit could have no effect. Only a gradient that is touched is copied and
compared, so a program with no such hook pays nearly nothing.
"""

from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only

from ..errors import LossError


class _Lent(Tensor):
    """A `.grad`. Whatever is done with it is done with a copy."""

    original: Tensor
    scale: float
    version: int
    copy: Tensor | None

    @classmethod
    def __torch_function__(cls, function: Callable[..., Any], _: Any, arguments: Any = (), keywords: Any = None) -> Any:
        arguments, keywords = tree_map_only(_Lent, _copy_of, (arguments, keywords or {}))
        return function(*arguments, **keywords)


def _copy_of(lent: _Lent) -> Tensor:
    if lent.copy is None:
        lent.copy = _unscaled(lent)
    return lent.copy


def _unscaled(lent: _Lent) -> Tensor:
    return lent.original / lent.scale


class ShownGradient:
    def __init__(self, parameters: Iterable[tuple[str, nn.Parameter]]) -> None:
        self._parameters = dict(parameters)
        self._kept: dict[str, _Lent] = {}
        self._is_shown = False

    def keep(self, scale: float) -> None:
        """Call when the backward pass has left `scale` times the gradient in the model."""
        self._kept = {}
        for name, it in self._parameters.items():
            if it.grad is not None:
                lent = self._kept[name] = Tensor._make_subclass(_Lent, it.grad)
                lent.original, lent.scale, lent.copy = it.grad, scale, None

    def show(self) -> None:
        """Call where the framework's own backward pass would have made it."""
        self._refuse([name for name, it in self._parameters.items() if it.grad is not None])
        for name, lent in self._kept.items():
            self._parameters[name].grad, lent.version = lent, lent.original._version
        self._is_shown = True

    def take_back(self, is_step: bool) -> None:
        """Call at the framework's step, and before each batch. Raises `LossError` if the gradient has been edited."""
        # Between the batches of one step, an evaluation may clear all gradients.
        is_judged = self._is_shown and (is_step or any(it.grad is not None for it in self._parameters.values()))
        edited = [name for name in self._parameters if is_judged and self._is_edited(name)]
        # A program may clear a gradient that is not finite, which the swarm has left out too.
        is_finite = not edited or all(it.original.to_dense().isfinite().all() for it in self._kept.values())
        self._kept, self._is_shown = {}, False
        self._refuse(edited if is_finite else [])
        self._clear()

    def _is_edited(self, name: str) -> bool:
        lent, found = self._kept.get(name), self._parameters[name].grad
        if lent is None:
            return found is not None and bool(found.to_dense().any())
        # A further backward pass adds to the memory itself.
        if lent.original._version != lent.version:
            return True
        if found is lent and lent.copy is None:
            return False
        due = _unscaled(lent).to_dense()
        return bool(due.any()) if found is None else not torch.equal(found.to_dense(), due)

    def _clear(self) -> None:
        for it in self._parameters.values():
            it.grad = None

    def _refuse(self, edited: list[str]) -> None:
        if edited:
            self._clear()
            raise LossError(
                f"a hook or a callback has changed the gradient of {edited[0]}, which can have no effect, since the "
                "swarm takes each batch's gradient at once. Change the loss instead. To clip gradients or to freeze "
                "parameters, have the organiser set `clip_norm` or `frozen`"
            )
