"""The user's module as this peer's copy of a run's model: loading states into it, and reading its gradients."""

import warnings
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager

import torch
from torch import nn

from .. import _core
from ..errors import ModelMismatchError
from ..peer.member import read
from ..peer.records import Run, Tensor
from . import base, devices, matching, memory
from .buffers import AveragedBuffers, Unread
from .changes import Changes, Share
from .checksums import Checksums
from .inventory import Inventory, Slot, real_view, refuse_shards, slots_of
from .structure import Members, Places
from .unshared import UnsharedBuffers, extra_places, saved_places

_LISTS_BUFFERS = 3003
"""In a run that began with this version or later, only norm layers' and listed buffers may change."""


class LocalModel:
    """A module whose tensors have been matched to a run's. Raises `ModelMismatchError` if they differ."""

    def __init__(self, model: nn.Module, run: Run) -> None:
        self.model = model
        self._inventory = Inventory(model)
        run, self._pieces = matching.fuse(self._inventory, run)
        self._run = run
        found = matching.match(self._inventory, run)
        trained, averaged, fixed = (
            [(tensor, found.slots[tensor.name]) for tensor in tensors if tensor.name in found.slots]
            for tensors in (run.tensors, run.averaged, run.fixed)
        )
        self._parameters = self._current_parameters()
        self._members = Members(model)
        self._buffer_places = set(saved_places(model).values())
        self._trained = [(tensor, slots[0].tensor) for tensor, slots in trained]
        self._with_gradients = [ours for _, ours in self._trained]
        self._frozen = [(tensor, slots[0].tensor) for tensor, slots in fixed if slots[0].kind == "parameter"]
        self._loaded_once = [(tensor, slot) for tensor, slots in fixed for slot in slots if slot.kind != "parameter"]
        for slots in found.slots.values():
            _make_loadable(slots)
        memory.make_writable(slot.tensor for slot in self._inventory.slots.values())
        self._averaged = AveragedBuffers(averaged, run)
        self._averaged_places = [(slot.owner, slot.key) for _, slots in averaged for slot in slots]
        self._state_places = {
            (id(slot.owner), slot.key)
            for tensor, slots in averaged
            for slot in slots
            if slot.kind == "parameter" or tensor.name in run.listed_buffers
        } | {(id(slot.owner), slot.key) for _, slot in self._loaded_once if slot.kind == "buffer"}
        self._unshared = UnsharedBuffers({})
        self._base = found.base
        self._compared = [ours for _, ours in self._trained + self._frozen] + found.base
        self._places = Places(self._compared)
        self._is_loaded = False
        self._trained_sums = self._frozen_sums = Checksums([])
        self.has_stale_frozen = True
        """Whether the frozen parameters must be loaded."""
        self._note_devices()
        self._untrained = {it.name: slots[0].tensor for it, slots in averaged + fixed if slots[0].kind == "parameter"}
        in_base = set(map(id, found.base))
        self._untrained |= {name: it.tensor for name, it in self._inventory.slots.items() if id(it.tensor) in in_base}
        self._warn_of_unfrozen()
        if found.unused:
            advice = "it gets no gradient from this peer, which is right if the model has no use for it"
            warnings.warn(f"{_first_of(found.unused)} is in the run and not in this model: {advice}", stacklevel=5)
        if found.unshared:
            advice = "see that every peer builds the same values"
            warnings.warn(f"{_first_of(found.unshared)} is not in the run, and is not loaded: {advice}", stacklevel=5)

    def close(self) -> None:
        """Takes its hooks off the model."""
        self._averaged.close()

    def parameters_of(self, group: int) -> list[torch.Tensor]:
        """The parameters in one of the run's groups."""
        return [ours for tensor, ours in self._trained if tensor.group == group]

    def load(self, parameters: _core.Plane, fixed: _core.Plane) -> None:
        """Writes a state into the module, over any edits."""
        if self.has_stale_frozen:
            for place in (it for it in self._run.fixed if it.name == base.NAME):
                base.check(self._base, read(fixed, place.size, place.offset))
        if not self._is_loaded:
            self._load_parameters(parameters, fixed)
            for tensor, slot in self._loaded_once:
                built = slot.tensor.clone() if _follows_from_config(slot) else None
                # The module may resize a buffer, which it cannot once NumPy has seen its memory.
                _copy_staged(fixed, tensor.offset, real_view(slot.tensor))
                if built is not None and not torch.allclose(built, slot.tensor, rtol=0.02, atol=1e-4):
                    warnings.warn(
                        f"the run's {tensor.name} has replaced the one that this model's config gives: use the "
                        "organiser's config. To change it, the organiser must write the weights anew with save_weights",
                        stacklevel=5,
                    )
            # A module may read its parameters here, or write to them. So they are loaded before and after.
            self._inventory.set_extra_states()
            saved = {tensor.name: (slot.owner, slot.key) for tensor, slot in self._loaded_once if slot.kind == "buffer"}
            self._unshared = UnsharedBuffers(saved | extra_places(self._inventory))
        self._load_parameters(parameters, fixed if self.has_stale_frozen else None)
        self._trained_sums = Checksums([ours for _, ours in self._trained])
        if self.has_stale_frozen:
            self._frozen_sums = Checksums([ours for _, ours in self._frozen] + self._base)
        self._is_loaded, self.has_stale_frozen, self._loaded_kinds = True, False, self._current_kinds()

    def load_trained(self, parameters: _core.Plane, is_in_batch: bool = False) -> None:
        """Writes the trained parameters of the state that was loaded last.

        If that `is_in_batch`, autograd is not told, so that the batch ends without an error. It must not count.
        """
        for tensor, ours in self._trained:
            self._load_one(parameters, tensor, ours.data if is_in_batch else ours)
        self._trained_sums.go_back()
        torch.clear_autocast_cache()

    def trained_memory(self) -> Iterator[tuple[Tensor, torch.device, torch.Tensor | None]]:
        """Each of the run's trained tensors that is here, with its device, and its memory if that is flat `float32`."""
        for tensor, ours in self._trained:
            if pieces := self._pieces.get(tensor.name):
                yield from ((it.tensor, ours.device, None) for it in pieces)
            # An empty one has the offset of the next.
            elif tensor.size:
                is_flat = ours.dtype == torch.float32 and ours.layout == torch.strided and ours.is_contiguous()
                yield tensor, ours.device, ours.detach().view(-1) if is_flat else None

    def write_trained(self, copies: Mapping[int, torch.Tensor]) -> None:
        """Writes trained parameters from flat `copies`, by their offsets. Any others have been written in place."""
        for tensor, ours in self._trained if copies else []:
            if pieces := self._pieces.get(tensor.name):
                whole = ours.detach().contiguous()
                for it in pieces:
                    it.of(whole).copy_(copies[it.tensor.offset].view(it.tensor.shape))
                ours.detach().copy_(whole)
            elif tensor.size and tensor.offset in copies:
                ours.detach().copy_(copies[tensor.offset].view(ours.shape))
        self._trained_sums.renew()
        torch.clear_autocast_cache()

    def has_trained_edits(self) -> bool:
        """As `is_edited`, but for the frozen parameters."""
        self._check_places()
        return bool(self._trained_sums.differ())

    @property
    def has_batch_norm(self) -> bool:
        return any(isinstance(it, nn.modules.batchnorm._BatchNorm) for it in self._members.modules)

    def is_edited(self) -> bool:
        """Whether a parameter is not what was loaded. This waits for the devices, and the next load mends it."""
        self._check_places()
        self.has_stale_frozen = bool(self._frozen_sums.differ())
        return self.has_stale_frozen or bool(self._trained_sums.differ())

    def finds_edits(self, card: torch.device | None) -> torch.Tensor | bool:
        """The same after `check`, with the answer left on the `card`. There a changed constant is an edit too."""
        trained, frozen = self._trained_sums.differ(card), self._frozen_sums.differ(card)
        if trained is True or frozen is True:
            return True
        return trained | frozen | (card is not None and self._averaged.constants_changed(card))

    def _load_parameters(self, parameters: _core.Plane, fixed: _core.Plane | None) -> None:
        if fixed is not None:
            for tensor, ours in self._frozen:
                self._load_one(fixed, tensor, ours)
        for tensor, ours in self._trained:
            self._load_one(parameters, tensor, ours)
        self._averaged.load(parameters)

    def _load_one(self, plane: _core.Plane, tensor: Tensor, ours: torch.Tensor) -> None:
        if not (pieces := self._pieces.get(tensor.name)):
            return _copy(plane, tensor.offset, ours)
        whole = ours.detach().contiguous()
        for piece in pieces:
            _copy(plane, piece.tensor.offset, piece.of(whole))
        ours.detach().copy_(whole)

    def restore_buffers(self) -> None:
        """Takes back what a batch has made of the averaged buffers, so that the module is the state's again."""
        self._averaged.restore()

    def calls_unnoted(self) -> AbstractContextManager[None]:
        """Calls of the norm layers in this context are no part of the batch."""
        return self._averaged.calls_unnoted()

    def forget_buffers(self) -> None:
        """What an unsound batch has made of the averaged buffers never reaches the run."""
        self._averaged.forget_batch()

    def is_cast(self) -> bool:
        """Whether the model has another type or device than at the last load."""
        return self._loaded_kinds != self._current_kinds()

    def check_members(self) -> None:
        """Raises if a parameter has been replaced or resized. It would never be loaded, nor its gradient be read."""
        if not self._members.are_same():
            self._refuse_other_members()
        self._check_places()

    def check(self, card: torch.device | None = None) -> None:
        """The same, and notes what has been made of the buffers. With a `card`, `finds_edits` must do that."""
        self.check_members()
        self._warn_of_unfrozen()
        if card is None and self._averaged_places:
            self._averaged.read_batch()
            if self._run.first_version >= _LISTS_BUFFERS:
                self._averaged.refuse_unlisted()
        if lost := self._averaged.give_up_changes():
            cause = "but no epoch has taken that up, so it keeps the run's values"
            warnings.warn(f"{_first_of(lost)} was changed here, {cause}", stacklevel=5)
        if changed := self._unshared.newly_changed():
            cause = "but the run does not average it: each peer has its own, and an export has the first values"
            warnings.warn(f"{_first_of(changed)} changes here, {cause}", stacklevel=5)

    def moving(self) -> list[Slot]:
        """The tensors that a batch may change, and that are known to be state."""
        averaged = {(id(module), key) for module, key in self._averaged_places}
        every = (it for module in self._members.modules for it in slots_of(module))
        return [it for it in every if it.kind == "buffer" or (id(it.owner), it.key) in averaged]

    def listed_state(self) -> list[Slot]:
        """Those of them that the organiser has listed, under `averaged` or `unshared_buffers`."""
        return [it for it in self.moving() if (id(it.owner), it.key) in self._state_places]

    @property
    def reads_buffers(self) -> bool:
        """Whether the host must see what each batch has made of them, before the next."""
        return self._averaged.must_be_read(self._run.first_version >= _LISTS_BUFFERS)

    def count_hooks(self) -> int:
        """Those that could edit a gradient."""
        return self._members.count_hooks(self._with_gradients)

    def gradient(self) -> list[devices.Part]:
        """The batch's gradient where it was computed. Empty if no parameter has a gradient.

        Raises if the loop has frozen a parameter that the run trains. Its zeros would dilute other peers' gradients.
        """
        frozen = [tensor.name for tensor, ours in self._trained if not ours.requires_grad and ours.grad is None]
        if frozen:
            raise ModelMismatchError(
                f"{_first_of(frozen)} is frozen here and trained in the run: have the organiser list it under "
                "`frozen`. If every peer's loop leaves it out of some batches, detach it in the loss"
            )
        parts: list[devices.Part] = []
        for tensor, whole in ((tensor, _flat(ours.grad)) for tensor, ours in self._trained if ours.grad is not None):
            pieces = self._pieces.get(tensor.name, [])
            parts += [(it.tensor.offset, _flat(it.of(whole))) for it in pieces] or [(tensor.offset, whole)]
        return sorted(parts, key=lambda it: it[0])

    def changed_buffers(self, scale: float, samples: int, turn: _core.Turn) -> Changes:
        """More parts, for the averaged buffers, which undo the `scale` that all parts will be multiplied by.

        The batch has so many `samples`, and answers `turn`.
        """
        if self._run.first_version < _LISTS_BUFFERS and (queued := self._averaged.release_queues(samples)):
            warnings.warn(
                f"{', '.join(queued)} hold a queue of samples, and are not averaged: each peer queues only its own, "
                "and an export has the first values. `unshared_buffers` in the run's file would save their traffic",
                stacklevel=5,
            )
        return self._averaged.changes(1.0 / scale, self._share(samples, turn))

    def unread_buffers(self, card: torch.device, samples: int, turn: _core.Turn) -> Unread | None:
        """The same for a batch that does not wait for its `card`."""
        return self._averaged.unread(card, self._share(samples, turn))

    def _share(self, samples: int, turn: _core.Turn) -> Share:
        return Share(samples, turn.target, min(turn.tag - turn.epoch, 1 + self._run.staleness))

    def _warn_of_unfrozen(self) -> None:
        if idle := [name for name, ours in self._untrained.items() if ours.requires_grad]:
            self._untrained = {name: ours for name, ours in self._untrained.items() if not ours.requires_grad}
            advice = "it will never change, so save the work with requires_grad_(False)"
            warnings.warn(f"{_first_of(idle)} is frozen in the run and not here: {advice}", stacklevel=6)

    def _check_places(self) -> None:
        """`.data = ...` keeps the parameter. With another shape it would be read and written over its neighbours."""
        if not (moved := self._places.moved()):
            return
        matching.match_again(self._trained + self._frozen, self._run)
        memory.make_writable(moved)
        self._places = Places(self._compared)
        self._trained_sums.note_move()
        self._frozen_sums.note_move()
        self._note_devices()

    def _note_devices(self) -> None:
        self.devices = [devices.at(place) for place in {it.device for it in self._compared}]

    def _refuse_other_members(self) -> None:
        refuse_shards(self.model)
        if self._current_parameters() != self._parameters:
            raise ModelMismatchError(
                "a parameter has been replaced, added or removed since the Optimizer was made, or has been pruned or "
                "parametrized, so the model is no longer the run's: finish building it first, and load no weights into "
                "it afterwards"
            )
        if late := [name for name, place in saved_places(self.model).items() if place not in self._buffer_places]:
            raise ModelMismatchError(
                f"the buffer {_first_of(late)} has got values since the Optimizer was made, so each peer would have "
                "its own and an export none: fill it before save_weights and before the Optimizer, as by running one "
                "batch. If it is only a cache, register it with persistent=False"
            )
        self._members = Members(self.model)

    def _current_parameters(self) -> list[tuple[int, str]]:
        """Each one's id, and the last part of its name, which no wrapper changes."""
        named = self.model.named_parameters(remove_duplicate=False)
        return sorted((id(ours), name.rpartition(".")[2]) for name, ours in named)

    def _current_kinds(self) -> set[tuple[torch.dtype, torch.device]]:
        return {(it.dtype, it.device) for it in self._compared}


def _follows_from_config(slot: Slot) -> bool:
    return slot.kind == "unsaved buffer" and type(slot.owner).__module__.startswith("transformers.")


def _first_of(names: list[str]) -> str:
    return names[0] + (f", like {len(names) - 1} more," if len(names) > 1 else "")


def _make_loadable(slots: list[Slot]) -> None:
    """PyTorch refuses to write to an expanded tensor, or to one that was made under `inference_mode`."""
    for slot in slots:
        ours = slot.tensor
        if ours.layout == torch.strided and (0 in ours.stride() or ours.is_inference()):
            copy = ours.detach().clone(memory_format=torch.contiguous_format)
            if slot.kind == "parameter":
                ours.data = copy
            else:
                slot.table[slot.key] = copy


def _flat(tensor: torch.Tensor) -> torch.Tensor:
    """The tensor itself if its memory is a flat array of `float32`, and otherwise such a copy on the same device."""
    is_flat = tensor.dtype == torch.float32 and tensor.layout == torch.strided and tensor.is_contiguous()
    return tensor if is_flat and not tensor.requires_grad else tensor.detach().to_dense().float().contiguous()


def _copy(plane: _core.Plane, offset: int, tensor: torch.Tensor) -> None:
    ours = tensor.detach()
    flat = ours if ours.is_contiguous() else ours.new_empty(ours.shape)
    devices.at(ours.device).upload(plane, offset, flat.view(-1))
    if flat is not ours:
        ours.copy_(flat)


def _copy_staged(plane: _core.Plane, offset: int, tensor: torch.Tensor) -> None:
    staged = torch.empty(tensor.numel(), dtype=torch.float32, device="cpu")
    plane.read(offset, staged.numpy())
    tensor.detach().copy_(staged.view(tensor.shape))
