"""Matching a model's tensors to a run's, and saying how they differ."""

import sys
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import torch

from ..errors import ModelMismatchError
from ..peer.records import Run, Tensor
from . import base, fused
from .inventory import UNSAVED_PREFIX, Inventory, Slot, is_attention_mask, real_view
from .memory import shared_memory

MOST_DIFFERENCES_NAMED = 6
MOST_PREFIX_PARTS = 3
# Today's ending of a name, and the one that published files may still have.
OLD_ENDINGS = {
    "LayerNorm.weight": "LayerNorm.gamma",
    "LayerNorm.bias": "LayerNorm.beta",
    "parametrizations.weight.original0": "weight_g",
    "parametrizations.weight.original1": "weight_v",
}


@dataclass(frozen=True)
class Match:
    """How a model stands to a run that it fits."""

    slots: dict[str, list[Slot]]
    """Where the model keeps each of the run's tensors that it has: in several places if it is tied."""
    unshared: list[str]
    """The model's buffers and hidden frozen parameters that the run lacks, and that may so differ between peers."""
    unused: list[str]
    """The trained tensors of a published file that the model does not have."""
    base: list[torch.Tensor]
    """The frozen parameters of which the run has only a hash."""


def fuse(inventory: Inventory, run: Run) -> tuple[Run, dict[str, list[fused.Piece]]]:
    """The run with one tensor for each parameter that transformers has made of a published file's, and their pieces."""
    prefix, revert = _reverter(inventory)
    if not run.is_published or revert is None:
        return run, {}

    def take_apart(outer: str, inner: str, whole: torch.Tensor) -> dict[str, torch.Tensor]:
        return {outer + key: it for key, it in revert({inner: whole}).items()}

    listed, renamed = {it.name: it for it in run.tensors + run.fixed}, _published_names(inventory, run)
    found: dict[str, list[fused.Piece]] = {}
    for name, slot in inventory.slots.items():
        is_whole = name in listed or name.removeprefix(prefix) in listed or name in renamed
        # Experts' matrices are stacked, so others need not be tried.
        if slot.kind == "parameter" and slot.tensor.ndim == 3 and not is_whole:
            inner, shape = name.removeprefix(prefix), slot.tensor.shape
            # The file lacks the prefix of a module of the loop's own.
            for outer in dict.fromkeys([prefix, ""]):
                for piece in fused.pieces(shape, partial(take_apart, outer, inner), listed):
                    found.setdefault(theirs := outer + inner, []).append(piece)
                    listed[theirs] = replace(listed.pop(piece.tensor.name), name=theirs, shape=tuple(shape))
    ordered = sorted(listed.values(), key=lambda it: it.offset)
    trained, fixed = (tuple(it for it in ordered if (it.group is None) == is_fixed) for is_fixed in (False, True))
    return replace(run, tensors=trained, fixed=fixed), found


def match(inventory: Inventory, run: Run) -> Match:
    """Raises `ModelMismatchError`, naming the tensors that differ."""
    listed = {tensor.name: tensor for tensor in run.tensors + run.averaged + run.fixed}
    ours, renamed = inventory.slots, _published_names(inventory, run)
    prefixes = _prefixes({renamed.get(name, name): slot for name, slot in ours.items()}, inventory, run)
    by_key = {_key(renamed.get(name, name).removeprefix(prefixes[0])): name for name in ours}
    differences: list[str] = []
    slots: dict[str, list[Slot]] = {}
    taken: set[str] = set()
    for name in [*listed, *run.tied]:
        theirs = listed[run.tied.get(name, name)]
        key = _their_key(name, inventory, prefixes[1])
        if (found := by_key.get(key)) is None:
            # A tensor needs only one of its names here.
            is_needed = name not in run.tied and not name.startswith(UNSAVED_PREFIX)
            if is_needed and not (run.is_published and _is_surplus(key, inventory, prefixes[0])):
                differences.append(f"{name} is missing")
            elif name in run.tied and theirs.group is not None:
                differences.append(f"{name} is tied to {theirs.name} in the run and not here")
        elif not _is_scratch(name, theirs, ours[found], run):
            taken.add(found)
            slots.setdefault(theirs.name, []).append(ours[found])
            differences += _differences(name, theirs, ours[found], slots[theirs.name][0])

    first_names: dict[int, str] = {}
    for name, [slot, *_] in slots.items():
        if (first := first_names.setdefault(id(slot.tensor), name)) != name and slot.kind == "parameter":
            differences.append(f"{name} is tied to {first} here and not in the run (which takes `tied` in its file)")
    differences += shared_memory({name: slots[name][0].tensor for name in first_names.values()})

    # Published files leave out all but one name of a tied tensor.
    left = {name: slot for name, slot in ours.items() if name not in taken and id(slot.tensor) not in first_names}
    own_base = base.among(left) if base.NAME in listed else []
    in_base = set(map(id, own_base))
    left = {name: slot for name, slot in left.items() if id(slot.tensor) not in in_base}
    differences += [f"{name} is not in the run" for name, slot in left.items() if _must_be_in(slot, run)]
    _refuse(differences, run)
    unused = [tensor.name for tensor in run.tensors if tensor.name not in slots]
    return Match(slots, [name for name, slot in left.items() if not _follows_from_settings(slot)], unused, own_base)


def match_again(pairs: list[tuple[Tensor, torch.Tensor]], run: Run) -> None:
    """Raises `ModelMismatchError` if tensors that did match now have another shape, or each other's memory."""
    misshapen = [_misshapen(theirs.name, theirs, ours) for theirs, ours in pairs if tuple(ours.shape) != theirs.shape]
    _refuse([*misshapen, *shared_memory({theirs.name: ours for theirs, ours in pairs})], run)


def _key(name: str) -> str:
    for new, old in OLD_ENDINGS.items():
        if name.endswith(old):
            return name.removesuffix(old) + new
    return name


def _their_key(name: str, inventory: Inventory, prefix: str) -> str:
    return _key(inventory.unwrapped(name.removeprefix(UNSAVED_PREFIX)).removeprefix(prefix))


def _reverter(inventory: Inventory) -> tuple[str, Callable[..., Any] | None]:
    """The prefix of a transformers model, and what turns its tensors back into those of its file."""
    revert = getattr(sys.modules.get("transformers.core_model_loading"), "revert_weight_conversion", None)
    kind = getattr(sys.modules.get("transformers.modeling_utils"), "PreTrainedModel", ())
    for prefix, module in inventory.modules.items():
        if revert is not None and isinstance(module, kind):
            return prefix, partial(revert, module)
    return "", None


def _published_names(inventory: Inventory, run: Run) -> dict[str, str]:
    """The names that a published file has for the tensors that transformers renames as it loads them."""
    prefix, revert = _reverter(inventory)
    if not run.is_published or revert is None:
        return {}
    # A tensor that is only renamed comes back as the same object. These have no values, so nothing is copied.
    blanks = {
        name.removeprefix(prefix): torch.empty(slot.tensor.shape, device="meta")
        for name, slot in inventory.slots.items()
        if name.startswith(prefix) and slot.is_in_state_dict
    }
    names = {id(blank): name for name, blank in blanks.items()}
    theirs = {tensor.name for tensor in run.tensors + run.averaged + run.fixed} | set(run.tied)
    reverted = revert({name: it for name, it in blanks.items() if name not in theirs})
    return {
        prefix + names[id(it)]: prefix + name for name, it in reverted.items() if id(it) in names and name in theirs
    }


def _prefixes(slots: dict[str, Slot], inventory: Inventory, run: Run) -> tuple[str, str]:
    """What to take off the model's names and off the run's, so that most of them agree. One of the two is empty.

    A published file may be of a model without its head, and a loop may hold the model inside a module of its own.
    """
    ours = {_key(name): tuple(slot.tensor.shape) for name, slot in slots.items()}
    theirs = {_their_key(it.name, inventory, ""): it.shape for it in run.tensors + run.averaged + run.fixed}
    if 2 * len(ours.keys() & theirs) > len(theirs):
        return "", ""

    def agreeing(prefixes: tuple[str, str]) -> int:
        here, there = {it.removeprefix(prefixes[0]) for it in ours}, {it.removeprefix(prefixes[1]) for it in theirs}
        return len(here & there) if (len(here), len(there)) == (len(ours), len(theirs)) else 0

    choices = [("", ""), *((it, "") for it in _beginnings(ours)), *(("", it) for it in _beginnings(theirs))]
    best = max(choices, key=agreeing)
    if not best[1] or not run.is_published:
        return best
    # The model is one part of the file, which may have others like it, such as a decoder beside an encoder.
    shared = [name for name in ours if best[1] + name in theirs]
    parts = [it for it in _beginnings(theirs) if all(theirs.get(it + name) == ours[name] for name in shared)]
    if len(parts) > 1:
        raise ModelMismatchError(
            f"the model fits several parts of run {run.name!r} ({', '.join(it[:-1] for it in parts)}): say which it is "
            f"by passing it under that name, as in nn.ModuleDict({{{parts[-1].split('.')[0]!r}: model}})"
        )
    return ("", parts[0]) if parts else best


def _beginnings(names: Iterable[str]) -> list[str]:
    paths = [name.split(".")[:-1] for name in names]
    return sorted({".".join(path[:end]) + "." for path in paths for end in range(1, MOST_PREFIX_PARTS + 1) if path})


def _is_surplus(key: str, inventory: Inventory, prefix: str) -> bool:
    """Whether a published tensor is an old buffer, or of a head that this model does not have.

    One of a missing layer in a numbered stack, or a parameter that a module is set to do without, is neither.
    """
    modules = {path.removeprefix(prefix): module for path, module in inventory.modules.items()}
    *path, last = key.split(".")
    for end, part in enumerate(path, 1):
        if ".".join(path[:end]) + "." not in modules:
            return not part.isdigit()
    owner = modules["".join(f"{part}." for part in path)]
    return not last.isdigit() and last not in owner._parameters


def _is_scratch(name: str, theirs: Tensor, slot: Slot, run: Run) -> bool:
    """Whether a buffer that the module does not save keeps its own values, though the run has some by its name."""
    if slot.kind != "unsaved buffer":
        return False
    is_stale = run.is_published and not name.startswith(UNSAVED_PREFIX)
    return is_stale or (theirs.group is None and tuple(real_view(slot.tensor).shape) != theirs.shape)


def _differences(name: str, theirs: Tensor, slot: Slot, first: Slot) -> Iterator[str]:
    ours = slot.tensor
    if tuple(real_view(ours).shape) != theirs.shape:
        yield _misshapen(name, theirs, ours)
    elif theirs.group is not None and slot.kind != "parameter" and not ours.requires_grad:
        yield f"{name} is a buffer here and trained in the run (which takes `averaged` or `frozen` in its file)"
    elif theirs.group is not None and not ours.requires_grad:
        yield f"{name} is frozen here and trained in the run"
    # `.to()` unties buffers, so those are loaded one by one.
    elif ours is not first.tensor and "parameter" in (slot.kind, first.kind):
        yield f"{name} is tied to {theirs.name} in the run and not here"


def _must_be_in(slot: Slot, run: Run) -> bool:
    """Whether a run that lacks this tensor is of another model. Others are only kept out of what a file holds."""
    if slot.kind == "parameter":
        return slot.tensor.requires_grad or slot.is_in_state_dict
    return slot.is_in_state_dict and not run.is_published


def _follows_from_settings(slot: Slot) -> bool:
    """Whether every peer builds this buffer alike. Those of transformers' models follow from their configuration."""
    is_of_transformers = type(slot.owner).__module__.startswith("transformers.")
    return slot.kind != "parameter" and (is_of_transformers or is_attention_mask(slot.tensor))


def _misshapen(name: str, theirs: Tensor, ours: torch.Tensor) -> str:
    return f"{name} is {list(ours.shape)} here and {list(theirs.shape)} in the run"


def _refuse(differences: list[str], run: Run) -> None:
    if differences:
        shown, more = differences[:MOST_DIFFERENCES_NAMED], len(differences) - MOST_DIFFERENCES_NAMED
        listed = "; ".join(shown) + (f"; and {more} more" if more > 0 else "")
        advice = "Ask the organiser for its code"
        if run.is_published:
            advice += (
                ". If the model splits or fuses other tensors than experts as it loads them, the run must begin from "
                "save_weights"
            )
        raise ModelMismatchError(f"this is not the model of run {run.name!r}: {listed}. {advice}")
