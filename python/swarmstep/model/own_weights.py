"""A trainer's own weights in a run with local steps, and the swarm's state from which they have moved.

The model has room for only one of the two. It has the trainer's own while batches follow each other. When the user's
code calls it, copies it or asks for its `state_dict` in between, they wait on the host and it gets the swarm's.
"""

import threading
import weakref
from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from .. import _core
from . import devices
from .local_model import LocalModel

_watched: "weakref.WeakSet[OwnWeights]" = weakref.WeakSet()
"""Those that are in their models while the user's code runs."""


class OwnWeights:
    """The thread that hands a contribution over reads them under `lock`. All else is for the loop's thread."""

    state: _core.Plane

    def __init__(self, local: LocalModel) -> None:
        self._local, self.lock = local, threading.RLock()
        self.values: dict[int, Tensor] = {}
        """Flat and `float32`, by their offsets: the model's own memory if that is so, and else copies."""
        self._copies: dict[int, Tensor] = {}
        self._parked: dict[int, Tensor] | None = None
        """The values, while the model has the state's."""
        self.moves = 0
        """0 while they are the state's, and else a number that they have never had."""
        self._all_moves, self._is_in_use = 0, False
        self._members = set(map(id, local.model.parameters()))
        owners = [it for it in local.model.modules() if next(it.parameters(), None) is not None]
        self._hooks = [it.register_state_dict_pre_hook(_before_use) for it in owners]  # type: ignore[no-untyped-call]
        self._forward_hook: RemovableHandle | None = None

    def close(self) -> None:
        """Leaves the swarm's state in the model."""
        self.show_state()
        for hook in self._hooks:
            hook.remove()

    @property
    def are_in_model(self) -> bool:
        """Whether the model has other weights than the state's."""
        return self.moves > 0 and self._parked is None

    def note_load(self, state: _core.Plane) -> None:
        """The model has been given this state."""
        self.state, self.values, self._copies, self._parked, self.moves = state, {}, {}, None, 0

    def go_back(self) -> None:
        """Makes them the state's."""
        if self.are_in_model:
            self._local.load_trained(self.state)
        self.note_load(self.state)

    def find(self) -> dict[int, Tensor]:
        """Brings `values` up to date with where the parameters are. They must not be parked."""
        for tensor, place, memory in self._local.trained_memory():
            if memory is None and tensor.offset not in self._copies:
                # A narrow type has only the state's rounding.
                copy = self.values.get(tensor.offset)
                if copy is None:
                    copy = torch.empty(tensor.size, dtype=torch.float32, device=place)
                    devices.at(place).upload(self.state, tensor.offset, copy)
                self._copies[tensor.offset] = copy
            if memory is None:
                memory = self._copies[tensor.offset] = self._copies[tensor.offset].to(place)
            else:
                self._copies.pop(tensor.offset, None)
            self.values[tensor.offset] = memory
        return self.values

    def note_move(self, moves: int | None = None) -> None:
        """What `find` gave has been written to."""
        self._all_moves += 1
        self.moves, self._parked = moves or self._all_moves, None
        self._local.write_trained(self._copies)

    def read(self, offset: int) -> Tensor:
        return (self._parked or {}).get(offset, self.values[offset])

    def are_edited(self) -> bool:
        """Whether the user's code has written over them. It may be called on any thread."""
        return self.are_in_model and self._local.has_trained_edits()

    def show_state(self) -> None:
        """Puts the swarm's state in the model, unless that is in mid-batch or the user has put other weights there."""
        with self.lock, arithmetic():
            self._unwatch()
            if not self.are_in_model or self._is_in_use or self._local.has_trained_edits():
                return
            # A model that has been cast or moved has other memory, and has left the `values` as they were.
            if not self._local.is_edited() or self._local.has_rounded(self.values):
                own = ((offset, it) for offset, it in self.values.items() if offset not in self._copies)
                self._parked = {offset: it.to("cpu", copy=True) for offset, it in own}
                self._local.load_trained(self.state)

    @contextmanager
    def in_use(self) -> Iterator[None]:
        """For a batch. An edit stays in the model, and is found after it."""
        self._unwatch()
        with self.lock, arithmetic():
            if (parked := self._parked) is not None and not self._local.is_edited():
                self.values = self.values | parked
                for offset, it in self.find().items():
                    it.copy_(parked.get(offset, it))
                self.note_move(self.moves)
                # This waits for a card, which another thread may read on a stream of its own.
                self._local.is_edited()
        try:
            self._is_in_use = True
            yield
        finally:
            self._is_in_use = False
            if self.are_in_model:
                _watched.add(self)
                # One hook for all modules costs nothing in a batch, and is no part of a compiled graph.
                self._forward_hook = nn.modules.module.register_module_forward_pre_hook(_before_use)
                vars(self._local.model)["__reduce_ex__"] = self._before_copy

    def _unwatch(self) -> None:
        _watched.discard(self)
        vars(self._local.model).pop("__reduce_ex__", None)
        if self._forward_hook is not None:
            self._forward_hook.remove()

    def _before_copy(self, protocol: int) -> object:
        """`torch.save`, `pickle` and `copy.deepcopy` ask the model itself for this, before they read anything of it."""
        self.show_state()
        return self._local.model.__reduce_ex__(protocol)

    def are_of(self, module: nn.Module) -> bool:
        """Whether it is the model, a part of it or a wrapper around it."""
        return id(next(module.parameters(), None)) in self._members


@contextmanager
def arithmetic() -> Iterator[None]:
    """Undoes any mode that the user's code is in."""
    with torch.inference_mode(False), torch.no_grad(), torch._C._DisableAutocast():
        yield


def _before_use(module: nn.Module, *_: object) -> None:
    if not torch.compiler.is_compiling():
        for weights in [it for it in _watched if it.are_of(module)]:
            weights.show_state()
