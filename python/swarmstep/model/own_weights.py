"""A trainer's own weights in a run with local steps, and the swarm's state from which they have moved.

They have memory of their own, which the user's code cannot reach. The model has a copy of them only while a batch's
loss and gradient are computed, and the swarm's state at all other times. See journal/own-weights.md.
"""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import Tensor

from .. import _core
from . import devices
from .local_model import LocalModel


class OwnWeights:
    """The thread that hands a contribution over reads them under `lock`. All else is for the loop's thread."""

    state: _core.Plane
    may_stay = False
    """Leaves them in the model between batches, and steps them there. That spares 4 bytes for each parameter, and two
    copies for each batch. It is only for a loop that runs no user's code, and calls `take_out` before it evaluates."""

    def __init__(self, local: LocalModel) -> None:
        self._local, self.lock = local, threading.RLock()
        self.values: dict[int, Tensor] = {}
        """Flat and `float32`, by their offsets."""
        self._shared: set[int] = set()
        """The offsets of those that are the model's own memory, as they may be only if they `may_stay`."""
        self.moves = self._all_moves = 0
        """0 while they are the state's, and else a number that they have never had."""
        self.are_in_model = self._is_written = self._is_closed = False

    def close(self) -> None:
        """Leaves the swarm's state in the model. A batch may be under way, on any thread."""
        with self.lock, arithmetic():
            self._is_closed = True
            if self.are_in_model:
                self._local.load_trained(self.state, is_in_batch=True)

    def note_load(self, state: _core.Plane) -> None:
        """The model has been given this state. If it is another than the last, they must have been forgotten."""
        self.state, self.are_in_model = state, False

    def forget(self) -> None:
        """Makes them the state's, and leaves the model as it is."""
        self.values, self._shared, self.moves = {}, set(), 0

    def go_back(self) -> None:
        """The same, in the model too."""
        self.forget()
        self.take_out()

    def find(self) -> dict[int, Tensor]:
        """Brings `values` to where the parameters are, for a step."""
        for tensor, place, memory in self._local.trained_memory():
            if self.may_stay and memory is not None:
                self.values[tensor.offset], self.are_in_model = memory, True
                self._shared.add(tensor.offset)
            elif tensor.offset in self.values:
                self.values[tensor.offset] = self.values[tensor.offset].to(place)
            else:
                # The model may have been edited, and a narrow type has only the state's rounding.
                values = torch.empty(tensor.size, dtype=torch.float32, device=place)
                devices.at(place).upload(self.state, tensor.offset, values)
                self.values[tensor.offset] = values
        return self.values

    def note_move(self, moves: int | None = None) -> None:
        """What `find` gave has been written to."""
        self._all_moves += 1
        self.moves = moves or self._all_moves
        if self.may_stay:
            self._write()

    def put_in(self) -> bool:
        """Before a batch. False if the model has an edit, which is left there to be found after the batch."""
        if not self.moves or (self.may_stay and self.are_in_model and self._is_written):
            return True
        with self.lock, arithmetic():
            if not self._is_closed:
                if self._local.has_trained_edits():
                    return False
                self._write()
        return True

    def take_out(self) -> None:
        """Gives the model the swarm's state again. If that is interrupted, it may be called again."""
        with self.lock, arithmetic():
            for offset in list(self._shared):
                self.values[offset] = self.values[offset].to("cpu", copy=True)
                self._shared.remove(offset)
            if self.are_in_model:
                self._local.load_trained(self.state)
                self.are_in_model = False

    def _write(self) -> None:
        self.are_in_model, self._is_written = True, False
        self._local.write_trained({offset: it for offset, it in self.values.items() if offset not in self._shared})
        self._is_written = True


@contextmanager
def arithmetic() -> Iterator[None]:
    """Undoes any mode that the user's code is in."""
    with torch.inference_mode(False), torch.no_grad(), torch._C._DisableAutocast():
        yield
