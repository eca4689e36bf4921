"""Counts writes through `parameter.data`, which PyTorch does not.

Each `.data` is a new tensor with a new count of writes. Here all those of a watched parameter share one count.
"""

import functools
import weakref
from typing import Any

import torch
from torch import Tensor

_PYTORCHS_DATA: Any = Tensor.data
_counters: "weakref.WeakValueDictionary[int, Counter]" = weakref.WeakValueDictionary()


class Counter:
    """Watches one parameter, for as long as it is kept."""

    def __init__(self, parameter: Tensor) -> None:
        self._parameter = parameter
        self._data: Tensor | None = None
        self._earlier_writes = 0

    def writes(self) -> int:
        return self._earlier_writes + (0 if (data := self._data) is None else data._version)

    def data(self) -> Tensor:
        """Views, and what `detach` gives, share their tensor's count."""
        with torch.inference_mode(False):
            fresh: Tensor = _PYTORCHS_DATA.__get__(self._parameter)
            if fresh.is_inference() or fresh.is_meta:
                return fresh
            if self._data is None or _place(self._data) != _place(fresh):
                self.release()
                self._data = fresh
            return self._data.detach()

    def release(self, writes: int = 0) -> None:
        """Lets go of the parameter's memory, and counts so many more writes."""
        self._earlier_writes, self._data = self.writes() + writes, None


def counter_of(parameter: Tensor) -> Counter:
    _intercept()
    return _counters.setdefault(id(parameter), Counter(parameter))


def _place(tensor: Tensor) -> tuple[object, ...]:
    return tensor.data_ptr(), tensor.dtype, tensor.shape, tensor.stride()


@functools.cache
def _intercept() -> None:
    def read(parameter: Tensor) -> Tensor:
        counter = _counters.get(id(parameter))
        return _PYTORCHS_DATA.__get__(parameter) if counter is None else counter.data()

    def assign(parameter: Tensor, values: Tensor) -> None:
        _PYTORCHS_DATA.__set__(parameter, values)
        if (counter := _counters.get(id(parameter))) is not None:
            counter.release(writes=1)

    torch.nn.Parameter.data = property(read, assign)  # type: ignore[assignment]
