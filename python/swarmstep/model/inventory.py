"""Finding a module's real parameters and buffers, whatever its wrappers and `state_dict` hooks make of them."""

from collections.abc import MutableMapping
from dataclasses import dataclass, replace
from typing import Any, Literal

import torch
from torch import nn

from ..errors import ModelMismatchError

UNSAVED_PREFIX = "__unsaved__."
"""In a run and in its first weights, the name of a buffer with `persistent=False` begins with this."""

_WRAPPED_NAMES = ("_orig_mod.", "_checkpoint_wrapped_module.")
EXTRA_STATE = "_extra_state"


@dataclass(frozen=True, eq=False)
class Slot:
    """Where a module keeps one tensor. An assignment or `.to()` may put another tensor there."""

    table: MutableMapping[str, Any]
    key: str
    kind: Literal["parameter", "buffer", "unsaved buffer", "extra"]
    """An extra is an entry of `state_dict` that is neither a parameter nor a buffer, and may be a mere copy."""
    owner: nn.Module
    is_in_state_dict: bool = False

    @property
    def tensor(self) -> torch.Tensor:
        tensor: torch.Tensor = self.table[self.key]
        return tensor


class Inventory:
    """A model's tensors, under the names that its `state_dict` would give them with no wrapper around any module."""

    def __init__(self, model: nn.Module) -> None:
        refuse_shards(model)
        modules = dict(model.named_modules(remove_duplicate=False))
        wrappers = (nn.DataParallel, nn.parallel.DistributedDataParallel)
        # The innermost first, as each is known by a path through those around it.
        self._wrappers = [_prefix(path) for path, module in modules.items() if isinstance(module, wrappers)][::-1]
        self.modules = {self.unwrapped(_prefix(path)): module for path, module in modules.items()}
        """Each under the prefix of its tensors' names."""
        real = {self.unwrapped(_prefix(path) + slot.key): slot for path, it in modules.items() for slot in slots_of(it)}
        for name, slot in real.items():
            _check_has_values(name, slot.tensor)
        state = {self.unwrapped(name): value for name, value in model.state_dict(keep_vars=True).items()}
        self.slots = _named(real, {name: it for name, it in state.items() if isinstance(it, torch.Tensor)}, model)

    def unwrapped(self, name: str) -> str:
        """A name without the parts that wrappers add to it."""
        for prefix in self._wrappers:
            if name.startswith(f"{prefix}module."):
                name = prefix + name.removeprefix(f"{prefix}module.")
        for part in _WRAPPED_NAMES:
            name = name.replace(part, "")
        return name

    def set_extra_states(self) -> None:
        """What a module's `get_extra_state` gave may be only a copy, so it is handed back once it is loaded."""
        for prefix, module in self.modules.items():
            slot = self.slots.get(prefix + EXTRA_STATE)
            if slot is not None and type(module).set_extra_state is not nn.Module.set_extra_state:
                with torch.no_grad():
                    module.set_extra_state(slot.tensor.clone())


def refuse_shards(model: nn.Module) -> None:
    """Raises if this process has only a part of some parameter."""
    for name, parameter in model.named_parameters():
        is_flat = getattr(parameter, "_is_flat_param", False) or getattr(parameter, "_fsdp_flattened", False)
        if is_flat or hasattr(parameter, "device_mesh"):
            raise ModelMismatchError(
                f"{name} is sharded, as by fully_shard, FullyShardedDataParallel or tensor parallelism, and a peer "
                "needs whole parameters: give each process its own unsharded model"
            )


def is_attention_mask(tensor: torch.Tensor) -> bool:
    """Whether it is constant along each diagonal, and not symmetric. So it is neither random nor a statistic."""
    if tensor.dim() < 2 or tensor.shape[-1] != tensor.shape[-2] or tensor.layout != torch.strided:
        return False
    return torch.equal(tensor[..., 1:, 1:], tensor[..., :-1, :-1]) and not torch.equal(tensor, tensor.mT)


def real_view(tensor: torch.Tensor) -> torch.Tensor:
    """A run keeps an unsaved complex buffer as pairs of floats."""
    return torch.view_as_real(tensor) if tensor.is_complex() else tensor


def _prefix(path: str) -> str:
    return f"{path}." if path else ""


def slots_of(module: nn.Module) -> list[Slot]:
    slots = [Slot(module._parameters, key, "parameter", module) for key, _ in module._parameters.items()]
    for key, _ in module._buffers.items():
        is_saved = key not in module._non_persistent_buffers_set
        slots.append(Slot(module._buffers, key, "buffer" if is_saved else "unsaved buffer", module))
    return [slot for slot in slots if slot.table[slot.key] is not None]


def _check_has_values(name: str, tensor: torch.Tensor) -> None:
    if nn.parameter.is_lazy(tensor):  # type: ignore[no-untyped-call, unused-ignore]
        raise ModelMismatchError(f"{name} is of a lazy module, and has no shape yet: run one batch through it first")
    if tensor.is_meta:
        raise ModelMismatchError(
            f"{name} is on the meta device, where it has no values: build the model on a real one, with no offloading"
        )


def _named(real: dict[str, Slot], state: dict[str, torch.Tensor], model: nn.Module) -> dict[str, Slot]:
    """Every real tensor: by its name in `state` if a hook has renamed it, and otherwise by its path."""
    by_identity = {id(slot.tensor): slot for slot in real.values()}
    named: dict[str, Slot] = {}
    renamed = set()
    for name, value in state.items():
        if name in real:
            named[name] = replace(real[name], is_in_state_dict=True)
        elif id(value) in by_identity and not name.endswith(EXTRA_STATE):
            named[name] = replace(by_identity[id(value)], is_in_state_dict=True)
            renamed.add(id(value))
    left_out = {name: slot for name, slot in real.items() if name not in named and id(slot.tensor) not in renamed}
    # An unknown entry may then be a copy of one of those. It would go stale, and be exported.
    has_copies = any(slot.kind != "unsaved buffer" for slot in left_out.values())
    for name, value in state.items():
        if name not in named and (name.endswith(EXTRA_STATE) or not has_copies):
            named[name] = Slot({name: value}, name, "extra", model, is_in_state_dict=True)
    return named | left_out
