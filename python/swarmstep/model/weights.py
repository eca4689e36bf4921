"""Writing a PyTorch model's first weights."""

import json
import os

import torch
from torch import nn

from ..errors import ModelMismatchError
from . import base as bases
from . import roles
from .inventory import UNSAVED_PREFIX, Inventory, Slot, is_attention_mask, real_view
from .memory import shared_memory

# Only a file from `save_weights` has this in its metadata. Exports and peers' own files do not.
WRITER_KEY = "swarmstep.written_by"
AS_GOOD_AS_INFINITE = 1e16
"""A buffer with such a value, as `finfo.min` is, cannot be averaged within the default `gradient_limit`."""


def save_weights(model: nn.Module, path: str | os.PathLike[str], *, base: str | None = None) -> None:
    """Writes a model's first weights for `swarmstep init`.

    The file is safetensors, and has every parameter and buffer. Its metadata says which are tied, which are averaged
    (buffers that a forward pass may change) and which are fixed, and gives each one's role under Muon. It replaces a
    file that this function wrote, and raises `FileExistsError` for any other.

    With `base`, which says where volunteers get the frozen parameters, the file has only a hash of those.
    """
    from safetensors.torch import save_file

    if os.path.lexists(path) and not _is_first_weights(path):
        raise FileExistsError(f"{os.fspath(path)} is there already, and save_weights did not write it: remove it first")
    slots, tied = _distinct(inventory := Inventory(model))
    if shared := next(shared_memory({name: slot.tensor for name, slot in slots.items()}), None):
        raise ModelMismatchError(f"a run cannot train this model, as {shared}")
    if base is not None:
        if not (frozen := bases.published(inventory)):
            raise ValueError("the model has no base: freeze its parameters with requires_grad_(False)")
        left_out = set(map(id, frozen))
        slots = {name: slot for name, slot in slots.items() if id(slot.tensor) not in left_out}
        tied = {name: first for name, first in tied.items() if first in slots}
        slots[bases.NAME] = Slot({"": bases.describe(frozen, base)}, "", "extra", model)
    averaged = [name for name, slot in slots.items() if slot.kind == "buffer" and not _is_table(slot.tensor)]
    trained = [name for name, slot in slots.items() if slot.kind == "parameter" and slot.tensor.requires_grad]
    changing = {*averaged, *trained}
    lists = {"tied": tied, "fixed": [name for name in slots if name not in changing], "averaged": averaged}
    lists["roles"] = {name: role for name, role in roles.of_each(inventory).items() if name in slots}
    metadata = {f"swarmstep.{key}": json.dumps(names) for key, names in lists.items()}
    copies = {name: _copy_of(slot) for name, slot in slots.items()}
    save_file(copies, os.fspath(path), metadata | {"format": "pt", WRITER_KEY: "save_weights"})


def _is_first_weights(path: str | os.PathLike[str]) -> bool:
    from safetensors import SafetensorError, safe_open

    if not os.path.isfile(path):
        return False
    try:
        with safe_open(os.fspath(path), "pt") as file:
            return WRITER_KEY in (file.metadata() or {})
    except SafetensorError:
        return False


def _distinct(inventory: Inventory) -> tuple[dict[str, Slot], dict[str, str]]:
    """Each tensor that the run is to have under its first name, and each later name with the first."""
    unsaved = {name: it for name, it in inventory.slots.items() if it.kind == "unsaved buffer"}
    unsaved = {name: it for name, it in unsaved.items() if not it.is_in_state_dict}
    named = {name: it for name, it in inventory.slots.items() if name not in unsaved}
    parameters = {name: it.tensor for name, it in named.items() if it.kind == "parameter"}
    storages = {it.untyped_storage().data_ptr() for it in parameters.values() if it.layout == torch.strided}
    for name, slot in unsaved.items():
        # A view of a parameter follows it, and each peer builds the same mask, which may be larger than the model.
        buffer = slot.tensor
        if (
            _fits_a_run(buffer)
            and buffer.untyped_storage().data_ptr() not in storages
            and not is_attention_mask(buffer)
        ):
            named[UNSAVED_PREFIX + name] = slot
    slots, tied, first_names = {}, {}, dict[int, str]()
    for name, slot in named.items():
        if (first := first_names.setdefault(id(slot.tensor), name)) == name:
            slots[name] = slot
        else:
            tied[name] = first
    return slots, tied


def _fits_a_run(buffer: torch.Tensor) -> bool:
    """Whether `float32` holds its values exactly. Otherwise each peer keeps its own."""
    if buffer.layout != torch.strided or buffer.is_quantized:
        return False
    if buffer.is_floating_point() or buffer.is_complex():
        values = real_view(buffer)
        return torch.equal(values.float().to(values.dtype), values)
    return buffer.itemsize == 1 or (buffer.dtype.is_signed and torch.equal(buffer.float().to(buffer.dtype), buffer))


def _is_table(buffer: torch.Tensor) -> bool:
    """Whether a buffer is plainly no statistic: indices, a mask, or sines and cosines.

    No forward pass can be run here to see which buffers change. To average a constant one is right, but costs traffic.
    """
    values = real_view(buffer.detach())
    if not values.is_floating_point():
        # Counts begin at zero.
        return not values.numel() or (values.dim() > 1 and bool(values.any()))
    if not values.numel() or not (values.float().abs() < AS_GOOD_AS_INFINITE).all() or is_attention_mask(values):
        return True
    if values.dim() < 2 or (values.shape[-1] == values.shape[-2] and torch.equal(values, values.mT)):
        # A running covariance begins as the identity.
        return False
    return bool(values.abs().max() == 1 and (values == 0).any())


def _copy_of(slot: Slot) -> torch.Tensor:
    """A copy, as safetensors refuses tensors that are views of one storage."""
    is_unsaved = slot.kind == "unsaved buffer"
    values = real_view(slot.tensor.detach()) if is_unsaved else slot.tensor.detach()
    dtype = torch.float32 if is_unsaved and values.is_floating_point() else values.dtype
    return values.to("cpu", dtype, copy=True, memory_format=torch.contiguous_format)
