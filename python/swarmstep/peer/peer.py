"""A peer over flat numpy arrays."""

from collections.abc import Iterable, Sized
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import ArrayLike

from .. import _core
from ..data import checks
from ..errors import DataSetError, ModelMismatchError, RunEndedError, SwarmstepError
from .member import Invitation, Member, Settings, checked_weight, count_samples, read
from .records import Batch, Values

if TYPE_CHECKING:
    from typing_extensions import Unpack


class Peer(Member):
    """Joins a run without PyTorch: hand in gradients, get back each epoch's parameters.

        with swarmstep.Peer(invitation) as peer:
            while not peer.ended:
                batch = peer.draw(32)
                peer.step(mean_gradient(peer.parameters, data[batch.rows]), batch)

    The constructor returns once the peer has the swarm's state. With `keep_parameters`, each of `seals()` comes with
    its epoch's parameters, even if the loop was too slow to compute on them; they take memory until they are read.
    """

    parameters: Values
    """What the next gradient must be computed on, laid out as `run.tensors` says. Read-only; new with each state."""
    fixed: Values
    """The frozen parameters and the buffers that are not averaged, laid out as `run.fixed` says."""
    averaged: dict[str, Values]
    """The averaged buffers, by name. Only an `Optimizer`'s batches change them."""
    # Whether a batch has been drawn since `step` was last given any, or `skip` was called.
    _has_drawn = False

    # `keep_parameters` shows every epoch's parameters, which the check from outside needs to recompute each update. Off
    # because each unread epoch keeps a copy in memory; neither gain nor cost was measured. Turn it on to audit a run,
    # and read `seals()` often. See journal/independent-check.md.
    def __init__(
        self, invitation: Invitation = None, *, keep_parameters: bool = False, **settings: "Unpack[Settings]"
    ) -> None:
        self._join(invitation, keep_parameters, **settings)

    def _load(self, parameters: _core.Plane, fixed: _core.Plane) -> None:
        if not hasattr(self, "fixed"):
            self.fixed = read(fixed, sum(tensor.size for tensor in self.run.fixed))
        self.parameters = read(parameters, self.run.size)
        self.averaged = {it.name: read(parameters, it.size, it.offset).reshape(it.shape) for it in self.run.averaged}

    def draw(self, count: int, *, rows: int | None = None, data: Sized | None = None) -> Batch:
        """Picks `count` rows that no other peer is using. A batch may be drawn long before it is computed.

        `rows` is the size of the data set, which is then checked against the run's. `data` is the data set itself:
        its size is checked, and its rows are, against the run's fingerprint or else against the first trainer's.
        """
        self._node.use_rows(rows)
        if data is not None:
            self._node.use_rows(len(data))
        batch = self._draw(count)
        if data is not None:
            with self._reference.withdrawn_if_refused():
                checks.of(self._node, self.run.fingerprint, self._reference).check(data, np.array(batch.rows))
        self._has_drawn = True
        return batch

    def step(
        self,
        gradient: ArrayLike,
        batch: Batch | Iterable[Batch] | int,
        *,
        loss: float | None = None,
        weight: float | None = None,
    ) -> Values:
        """Hands in the *mean* gradient of a batch at `parameters`, and returns the parameters for the next.

        `batch` is what `draw` gave, or several of those. A loop with data of its own gives the number of samples
        instead, and must itself see to it that they are distinct: two peers' equal gradients count once. A gradient
        that is not finite, or over the run's limit, is dropped with a warning. Waits while the swarm wants no batch.

        If the gradient is a mean over something else than rows, such as tokens, `weight` is how many there are.
        """
        if self.run.local_steps:
            raise SwarmstepError(
                "this run has local steps, so it takes no gradients: train with swarmstep.Optimizer, which takes those "
                "steps. A Peer can follow it with skip()"
            )
        values = np.ascontiguousarray(gradient, dtype=np.float32)
        if values.shape != (self.run.size,):
            raise ModelMismatchError(f"the gradient's shape is {values.shape}, and must be ({self.run.size},)")
        weight = checked_weight(weight)
        self._hand_in([(0, values)], self._used(batch), loss, weight)
        self._take_turn()
        return self.parameters

    def _hand_in(
        self, parts: list[tuple[int, Values]], batches: list[Batch] | int, loss: float | None, weight: float | None
    ) -> None:
        if self.ended:
            raise RunEndedError
        if (ids := self._end_turn(batches)) is None:
            return
        if ids:
            self._reference.note_batch()
        if weight is None and ids:
            weight = self._estimate_weight(count_samples(batches))
        if reason := self._node.hand_in(parts, ids, loss, weight):
            self._tell_of_drop(reason)

    def _used(self, batch: Batch | Iterable[Batch] | int) -> list[Batch] | int:
        if isinstance(batch, int | np.integer):
            if batch < 1:
                raise ValueError("a batch has at least one sample")
            self._check_count(int(batch))
            if self._has_drawn:
                raise DataSetError("rows from draw() could count twice as a mere number: give step() the batch itself")
            return int(batch)
        batches = [batch] if isinstance(batch, Batch) else list(batch)
        # Two draws may have the same rows, once a lane has wrapped. Those are dropped, and are no mistake.
        if not batches or len(set(map(id, batches))) < len(batches):
            raise DataSetError("give step() the batches that the gradient is of: at least one, and each once")
        self._has_drawn = False
        return batches

    def skip(self) -> Values:
        """As `step`, but hands in nothing."""
        self._has_drawn = False
        self._hand_in([], [], None, None)
        self._take_turn()
        return self.parameters
