"""Counts the labels of a loss that no hook on a module sees: the loop's own, or one from `model.forward(...)`.

PyTorch has no hook for the start of a backward pass, and by its end the labels are freed. So `backward` is intercepted.
"""

import functools
import weakref
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch import Tensor

from . import labels

_watches: "weakref.WeakSet[Watch]" = weakref.WeakSet()


class Watch:
    """Until this is closed, `note` gets the count of each mean cross-entropy whose gradient goes to `parameters`."""

    def __init__(self, parameters: Iterable[Tensor], note: Callable[[Tensor], None]) -> None:
        self._parameters, self.note = {id(parameter): parameter for parameter in parameters}, note
        _intercept()
        _watches.add(self)

    def close(self) -> None:
        _watches.discard(self)

    def is_reached_from(self, root: Any) -> bool:
        """A model's head is a few nodes away, so only another model's graph is walked whole."""
        nodes, seen = deque([root]), {root, None}
        while nodes:
            if id(getattr(node := nodes.popleft(), "variable", None)) in self._parameters:
                return True
            nodes.extend(new := {after for after, _ in node.next_functions} - seen)
            seen |= new
        return False


@functools.cache
def _intercept() -> None:
    backward = torch.autograd.backward

    @functools.wraps(backward)
    def watched(tensors: Any, *arguments: Any, **keywords: Any) -> None:
        _tell_of(tensors)
        backward(tensors, *arguments, **keywords)

    torch.autograd.backward = watched


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _tell_of(tensors: object) -> None:
    loss = tensors[0] if isinstance(tensors, list | tuple) and len(tensors) == 1 else tensors
    if _watches and isinstance(loss, Tensor) and (node := labels.sole_cross_entropy(loss)) is not None:
        for watch in list(_watches):
            if watch.is_reached_from(node) and (count := labels.count_of_cross_entropy(node)) is not None:
                watch.note(count)
