"""Tells, at every batch, whether a model is still made of the same objects. A walk through it would take too long."""

import operator
from collections.abc import Sequence
from itertools import chain
from typing import Any

import torch
from torch import Tensor, nn

_TENSORS_HOOKS = operator.attrgetter("_backward_hooks", "_post_accumulate_grad_hooks")


class Members:
    """Its modules' parameters, children and buffers, as they are now."""

    def __init__(self, model: nn.Module) -> None:
        self.modules = list(model.modules())
        self._tables: list[Any] = [table for it in self.modules for table in (it._parameters, it._modules)]
        self._with_buffers = [*self._tables, *(it._buffers for it in self.modules)]
        self._keys = list(chain.from_iterable(self._with_buffers))
        self._tables = [it for it in self._tables if it]
        self._values = [value for table in self._tables for value in table.values()]
        self._unfilled = [(it._buffers, key) for it in self.modules for key in it._buffers if it._buffers[key] is None]
        self._hooks = [table for it in self.modules for table in (it._backward_hooks, it._backward_pre_hooks)]

    def are_same(self) -> bool:
        """A buffer may be given another tensor, unless it had none."""
        return (
            list(chain.from_iterable(self._with_buffers)) == self._keys
            and all(map(operator.is_, chain.from_iterable(map(dict.values, self._tables)), self._values))
            and all(table[key] is None for table, key in self._unfilled)
        )

    def count_hooks(self, parameters: Sequence[Tensor]) -> int:
        """Those that could edit a gradient."""
        tensors_hooks = filter(None, chain.from_iterable(map(_TENSORS_HOOKS, parameters)))
        return sum(map(len, self._hooks)) + sum(map(len, tensors_hooks))


class Places:
    """Where some parameters' values lie now. `.data = ...` and `.to()` keep a parameter, and give it other memory."""

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._plain = [it for it in parameters if _is_plain(it)]
        self._aliases = [it.detach() for it in self._plain]
        self._others = [(it, _place(it)) for it in parameters if not _is_plain(it)]

    def moved(self) -> list[Tensor]:
        others = [it for it, place in self._others if _place(it) != place]
        try:
            if all(map(Tensor.is_set_to, self._plain, self._aliases)):
                return others
        except RuntimeError:
            # One is on another device.
            pass
        return others + [
            it for it, alias in zip(self._plain, self._aliases, strict=True) if _place(it) != _place(alias)
        ]


def _is_plain(tensor: Tensor) -> bool:
    is_dense = type(tensor.detach()) is Tensor and tensor.layout == torch.strided
    return is_dense and (tensor.is_cpu or tensor.is_cuda)


def _place(tensor: Tensor) -> tuple[object, ...]:
    return (tensor.shape, tensor.stride(), tensor.data_ptr()) if tensor.layout == torch.strided else (tensor.shape,)
