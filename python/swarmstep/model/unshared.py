"""Notices if a buffer that the run takes for a constant changes after all, and so differs between peers."""

import torch
from torch import nn

from .. import _core
from .inventory import EXTRA_STATE, Inventory, real_view
from .memory import is_dense

Place = tuple[nn.Module, str]
"""A module, and its name for a buffer or its extra state. It may hold `None` there."""


class UnsharedBuffers:
    def __init__(self, places: dict[str, Place]) -> None:
        self._first = {name: (place, _summary(place)) for name, place in places.items()}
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
            if now != before and not is_cast:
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


def _summary(place: Place) -> tuple[torch.dtype, int] | None:
    module, key = place
    tensor = module.get_extra_state() if key == EXTRA_STATE else getattr(module, key, None)
    if not isinstance(tensor, torch.Tensor) or not is_dense(tensor):
        return None
    values = real_view(tensor.detach().resolve_conj()).to("cpu", torch.float32, copy=True).reshape(-1)
    return tensor.dtype, _core.fingerprint(values.contiguous().numpy())
