"""Notices that parameters are not what was loaded into them, however they were written. See journal/minimize.md."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from .. import _core
from . import devices

COLUMNS = 1021
"""On a card a large tensor's words are dealt into so many sums. It is prime, so no flip or transposition keeps them."""
COPIED_WORDS = 2048
"""A tensor up to this size is compared with a copy, as all those take one call together."""

_WORDS = {8: torch.int64, 4: torch.int32, 2: torch.int16, 1: torch.uint8}


class Checksums:
    """Of some tensors' bits as they are now. Comparing reads each once, on its own device."""

    _first: list[Tensor]
    _first_on_host: tuple[bytes, int]

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._tensors = tensors
        self.note_move()
        self.renew()
        self._original = self._first, self._first_on_host

    def go_back(self) -> None:
        """They have been given their first values again."""
        self._first, self._first_on_host = self._original

    def renew(self) -> None:
        """They have been written to on purpose."""
        self._first, self._first_on_host = self._current(), self._current_on_host()

    def note_move(self) -> None:
        """A tensor has been given other memory."""
        self._groups: dict[tuple[torch.device, torch.dtype], tuple[list[Tensor], list[Tensor]]] = {}
        self._opaque: list[Tensor] = []
        self._joined: list[Any] = []
        self._hashed: list[Any] = []
        self._on_host: list[Tensor] = []
        for tensor in self._tensors:
            if (words := _words(tensor.detach())) is None:
                self._opaque.append(tensor)
                continue
            if not isinstance(devices.at(words.device), devices.Processor):
                whole = len(words) - len(words) % COLUMNS if len(words) > COPIED_WORDS else 0
                copied, added = self._groups.setdefault((words.device, words.dtype), ([], []))
                copied += [words[whole:]] if whole < len(words) else []
                added += [words[:whole].view(-1, COLUMNS)] if whole else []
                continue
            self._on_host.append(words)
            if len(words) > COPIED_WORDS:
                self._hashed.append(np.from_dlpack(words).view(np.uint8))
            else:
                # Joining bytes takes a tenth of the time of joining tensors.
                self._joined.append(np.from_dlpack(words).data)
        self._addresses = list(map(Tensor.data_ptr, self._on_host))

    def differ(self, card: torch.device | None = None) -> Tensor | bool:
        """The answer is left on the `card`, so that the host does not wait for it."""
        flags = []
        if self._current_on_host() != self._first_on_host or len(current := self._current()) != len(self._first):
            return True
        for now, first in zip(current, self._first, strict=True):
            if (now.device, now.dtype, now.shape) != (first.device, first.dtype, first.shape):
                return True
            if now.device == card:
                flags.append((now != first).any())
            elif not torch.equal(now, first):
                return True
        return torch.stack(flags).any() if flags else False

    def _current_on_host(self) -> tuple[bytes, int]:
        # Sending a tensor to another process moves its storage, and frees the memory that the NumPy views have.
        if list(map(Tensor.data_ptr, self._on_host)) != self._addresses:
            self.note_move()
        return b"".join(self._joined), _core.checksum(self._hashed) if self._hashed else 0

    def _current(self) -> list[Tensor]:
        groups = self._groups.items()
        sums = [torch.cat([*copied, *(it.sum(0, dtype=kind) for it in added)]) for (_, kind), (copied, added) in groups]
        return sums + [it.detach().to_dense().float().view(torch.int32).sum().reshape(1) for it in self._opaque]


def _words(tensor: Tensor) -> Tensor | None:
    """A flat view of its memory as the widest integers that fit, if its values fill one stretch of that."""
    if type(tensor) is not Tensor or tensor.layout != torch.strided or tensor.is_quantized:
        return None
    ordered = tensor.permute(sorted(range(tensor.dim()), key=tensor.stride, reverse=True))
    if not ordered.is_contiguous() or not tensor.numel():
        return None
    flat = ordered.as_strided([tensor.numel()], [1]).view(torch.uint8)
    size = next(it for it in _WORDS if len(flat) % it == 0 and flat.storage_offset() % it == 0)
    return flat.view(_WORDS[size])
