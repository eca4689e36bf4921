"""A PyTorch model's tensors under the run's names: writing the first weights, and matching a model to a run."""

import json
import os
from collections.abc import Iterator

import numpy as np
import torch
from torch import nn

from .errors import ModelMismatchError
from .records import Run, Tensor

MOST_DIFFERENCES_NAMED = 6
# Only a file from `save_weights` has this in its metadata. Exports and peers' own files do not.
WRITER_KEY = "swarmstep.written_by"


def save_weights(model: nn.Module, path: str | os.PathLike[str]) -> None:
    """Writes a model's first weights for `swarmstep init`.

    The file is safetensors. Its metadata says which tensors are tied, and which are fixed: buffers, and parameters
    that do not require a gradient. It replaces a file that this function wrote, and raises `FileExistsError` for any
    other.
    """
    from safetensors.torch import save_file

    if os.path.lexists(path) and not _is_first_weights(path):
        raise FileExistsError(f"{os.fspath(path)} is there already, and save_weights did not write it: remove it first")
    tensors, tied = _inventory(model)
    if shared := next(_shared_memory(tensors), None):
        raise ModelMismatchError(f"a run cannot train this model, as {shared}")
    fixed = [name for name, tensor in tensors.items() if not tensor.requires_grad]
    # Copies, as safetensors refuses tensors that are views of one storage.
    copies = {
        name: tensor.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
        for name, tensor in tensors.items()
    }
    metadata = {"format": "pt", "swarmstep.tied": json.dumps(tied), "swarmstep.fixed": json.dumps(fixed)}
    save_file(copies, os.fspath(path), metadata | {WRITER_KEY: "save_weights"})


def _is_first_weights(path: str | os.PathLike[str]) -> bool:
    from safetensors import SafetensorError, safe_open

    if not os.path.isfile(path):
        return False
    try:
        with safe_open(os.fspath(path), "pt") as file:
            return WRITER_KEY in (file.metadata() or {})
    except SafetensorError:
        return False


def match(model: nn.Module, run: Run) -> dict[str, torch.Tensor]:
    """The model's tensors under the run's names. Raises `ModelMismatchError`, naming those that differ."""
    named = _named(model)
    _refuse(list(_differences(named, run)), run)
    return named


def match_again(pairs: list[tuple[Tensor, torch.Tensor]], run: Run) -> None:
    """Raises `ModelMismatchError` if tensors that did match now have another shape, or each other's memory."""
    misshapen = [_misshapen(theirs, ours) for theirs, ours in pairs if tuple(ours.shape) != theirs.shape]
    _refuse([*misshapen, *_shared_memory({theirs.name: ours for theirs, ours in pairs})], run)


def _misshapen(theirs: Tensor, ours: torch.Tensor) -> str:
    return f"{theirs.name} is {list(ours.shape)} here and {list(theirs.shape)} in the run"


def _refuse(differences: list[str], run: Run) -> None:
    if differences:
        shown, more = differences[:MOST_DIFFERENCES_NAMED], len(differences) - MOST_DIFFERENCES_NAMED
        listed = "; ".join(shown) + (f"; and {more} more" if more > 0 else "")
        raise ModelMismatchError(f"this is not the model of run {run.name!r}: {listed}. Ask the organiser for its code")


def set_extra_states(model: nn.Module, loaded: dict[str, torch.Tensor]) -> None:
    """What a module's `get_extra_state` gave may be only a copy, so it is handed back once it is loaded."""
    for name, module in model.named_modules():
        key = f"{name}._extra_state".removeprefix(".")
        key = key.replace("_orig_mod.", "").replace("_checkpoint_wrapped_module.", "")
        if key in loaded and type(module).set_extra_state is not nn.Module.set_extra_state:
            with torch.no_grad():
                module.set_extra_state(loaded[key].clone())


def _named(model: nn.Module) -> dict[str, torch.Tensor]:
    """Its state dict, as it would be without torch.compile's wrappers."""
    state = model.state_dict(keep_vars=True)
    return {name.replace("_orig_mod.", ""): value for name, value in state.items() if isinstance(value, torch.Tensor)}


def _inventory(model: nn.Module) -> tuple[dict[str, torch.Tensor], dict[str, str]]:
    """Each tensor under its first name, and each later name with the first."""
    tensors, tied, first_names = {}, {}, dict[int, str]()
    for name, tensor in _named(model).items():
        if (first := first_names.setdefault(id(tensor), name)) == name:
            tensors[name] = tensor
        else:
            tied[name] = first
    return tensors, tied


def _differences(named: dict[str, torch.Tensor], run: Run) -> Iterator[str]:
    listed = {tensor.name: tensor for tensor in run.tensors + run.fixed}
    first_names: dict[int, str] = {}
    for name, theirs in listed.items():
        if (ours := named.get(name)) is None:
            yield f"{name} is missing"
        elif tuple(ours.shape) != theirs.shape:
            yield _misshapen(theirs, ours)
        elif theirs.group is not None and not ours.requires_grad:
            yield f"{name} is frozen here and trained in the run"
        elif (first := first_names.setdefault(id(ours), name)) != name:
            yield f"{name} is tied to {first} here and not in the run"
    for alias, name in run.tied.items():
        if name in named and named.get(alias) is not named[name]:
            yield f"{alias} is tied to {name} in the run and not here"
    yield from _shared_memory({name: named[name] for name in first_names.values()})
    yield from (f"{name} is not in the run" for name in named if name not in listed and name not in run.tied)


def _shared_memory(tensors: dict[str, torch.Tensor]) -> Iterator[str]:
    """The distinct tensors that a step of one would change too. A run would step and store each by itself."""
    advice = "(to tie two, use the one Parameter in both places)"
    dense = {name: it for name, it in tensors.items() if it.layout == torch.strided and it.numel() and not it.is_meta}
    ranges = {name: _addresses(tensor) for name, tensor in dense.items()}
    names = list(dense)
    for at, name in enumerate(names):
        tensor, ours = dense[name], ranges[name]
        if tensor.requires_grad and not tensor.is_contiguous() and _bytes_covered([tensor]) < tensor.nbytes:
            yield f"{name} shares memory with itself (clone it)"
        for earlier in names[:at]:
            theirs, pair = ranges[earlier], [tensor, dense[earlier]]
            may_overlap = ours.start < theirs.stop and theirs.start < ours.stop and tensor.device == pair[1].device
            # Columns of one matrix lie among each other, and do not overlap.
            is_trained = may_overlap and any(it.requires_grad for it in pair)
            if is_trained and _bytes_covered(pair) < sum(_bytes_covered([it]) for it in pair):
                yield f"{name} shares memory with {earlier} {advice}"


def _addresses(tensor: torch.Tensor) -> range:
    """From its first byte to its last."""
    last = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return range(tensor.data_ptr(), tensor.data_ptr() + (last + 1) * tensor.element_size())


def _bytes_covered(tensors: list[torch.Tensor]) -> int:
    start, stop = min(it.data_ptr() for it in tensors), max(_addresses(it).stop for it in tensors)
    covered = np.zeros(stop - start, np.bool_)
    for tensor in tensors:
        width = tensor.element_size()
        shape, strides = (*tensor.shape, width), (*(width * stride for stride in tensor.stride()), 1)
        np.lib.stride_tricks.as_strided(covered[tensor.data_ptr() - start :], shape, strides)[...] = True
    return int(np.count_nonzero(covered))
