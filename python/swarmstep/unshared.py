"""Notices if a buffer that the run takes for a constant changes after all, and so differs between peers."""

from collections.abc import Iterable

import torch
from torch import nn

from . import _core
from .model.inventory import EXTRA_STATE, Inventory, is_attention_mask, real_view
from .model.memory import is_dense, storage_of

Place = tuple[nn.Module, str]
"""A module, and its name for a buffer or its extra state. It may hold `None` there."""


class UnsharedBuffers:
    def __init__(self, places: dict[str, Place]) -> None:
        self._first = {name: (place, _summary(place)) for name, place in places.items()}
        self._known = set(places)
        self._calls = 0

    def add_late(self, places: dict[str, Place]) -> None:
        """Watches those too that have been registered since. Their coming is a change."""
        if late := {name: (place, None) for name, place in places.items() if name not in self._known}:
            self._first.update(late)
            self._known.update(late)
            self._calls = 0

    def newly_changed(self) -> list[str]:
        """Looks at the 1st, 2nd, 4th call and so on, since masks can be large. It names each buffer once."""
        self._calls += 1
        if self._calls & (self._calls - 1):
            return []
        changed = []
        for name, (place, before) in list(self._first.items()):
            self._first[name] = place, (now := _summary(place))
            # A cast is no change of the module's.
            is_cast = before is not None and now is not None and before[0] != now[0]
            if now != before and not is_cast and not _is_unsaved_mask(place):
                changed.append(name)
                del self._first[name]
        return changed


def saved_places(model: nn.Module) -> dict[str, Place]:
    """The persistent buffers that have values now."""
    return {
        f"{path}.{key}".removeprefix("."): (module, key)
        for path, module in model.named_modules()
        for key, buffer in module._buffers.items()
        if buffer is not None and key not in module._non_persistent_buffers_set
    }


def extra_places(inventory: Inventory) -> dict[str, Place]:
    """The modules' extra states."""
    return {
        prefix + EXTRA_STATE: (module, EXTRA_STATE)
        for prefix, module in inventory.modules.items()
        if type(module).get_extra_state is not nn.Module.get_extra_state
    }


def unsaved_places(inventory: Inventory, averaged: Iterable[Place]) -> dict[str, Place]:
    """The buffers with `persistent=False` that may hold what batches leave in them.

    Those of transformers' models are caches that follow from their configuration, and a view follows its parameter.
    """
    storages = {storage_of(slot.tensor) for slot in inventory.slots.values() if slot.kind == "parameter"} - {0}
    shared = {(id(module), key) for module, key in averaged}
    return {
        prefix + key: (module, key)
        for prefix, module in inventory.modules.items()
        if not type(module).__module__.startswith("transformers.")
        for key, buffer in module._buffers.items()
        if key in module._non_persistent_buffers_set and (id(module), key) not in shared
        if storage_of(buffer) not in storages
    }


def _is_unsaved_mask(place: Place) -> bool:
    module, key = place
    tensor = getattr(module, key, None)
    return key in module._non_persistent_buffers_set and isinstance(tensor, torch.Tensor) and is_attention_mask(tensor)


def _summary(place: Place) -> tuple[torch.dtype, int] | None:
    module, key = place
    tensor = module.get_extra_state() if key == EXTRA_STATE else getattr(module, key, None)
    if not isinstance(tensor, torch.Tensor) or not is_dense(tensor):
        return None
    values = real_view(tensor.detach().resolve_conj()).to("cpu", torch.float32, copy=True).reshape(-1)
    return tensor.dtype, _core.fingerprint(values.contiguous().numpy())
