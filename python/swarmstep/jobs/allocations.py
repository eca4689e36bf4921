"""Counts the memory that tensors take, on any device, as PyTorch allocates and frees them."""

import math
import weakref
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves


class Allocations(TorchDispatchMode):
    """Of the tensors that are made in this context. A kernel's own scratch is not seen.

    Beyond `most_bytes` it raises as a full card does. A host would kill the process, and Windows would swap the card.
    """

    def __init__(self, most_bytes: float = math.inf) -> None:
        super().__init__()  # type: ignore[no-untyped-call,unused-ignore]
        self._most_bytes = most_bytes
        self._living: dict[int, int] = {}
        self.bytes = self.peak_bytes = 0

    def __torch_dispatch__(self, function: Any, _: Any, arguments: Any = (), keywords: Any = None) -> Any:
        result = function(*arguments, **keywords or {})
        given = {it._cdata for it in _storages((arguments, keywords))}
        for storage in _storages(result):
            if (key := storage._cdata) not in given and key not in self._living:
                self._living[key] = storage.nbytes()
                self.bytes += storage.nbytes()
                weakref.finalize(storage, self._note_freed, key)
        if self.bytes > self._most_bytes:
            raise torch.OutOfMemoryError(f"out of memory: tensors take {self.bytes} bytes")
        self.peak_bytes = max(self.peak_bytes, self.bytes)
        return result

    def _note_freed(self, key: int) -> None:
        self.bytes -= self._living.pop(key)


def _storages(values: object) -> Iterator[torch.UntypedStorage]:
    for it in tree_leaves(values):
        if isinstance(it, torch.Tensor) and it.layout == torch.strided:
            yield it.untyped_storage()
