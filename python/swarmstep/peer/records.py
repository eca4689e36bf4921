"""The plain data that a peer hands to its user."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

Values = NDArray[np.float32]


@dataclass(frozen=True)
class Tensor:
    """Where one tensor lies in a flat array, in row-major order."""

    name: str
    shape: tuple[int, ...]
    offset: int
    group: int | None
    """An index into `Run.groups`; `None` for a tensor that is not trained."""

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    def of(self, flat: Values) -> Values:
        """This tensor's part of a flat array, in its own shape. A view, not a copy."""
        return flat[self.offset : self.offset + self.size].reshape(self.shape)


@dataclass(frozen=True)
class Run:
    """What the run's charter says."""

    name: str
    id: str
    target: int
    """No epoch closes with fewer distinct samples."""
    staleness: int
    """0 if gradients are computed on the newest state, 1 if the one before it will do."""
    rows: int | None
    """The size of the data set, if the organiser has named one."""
    tensors: tuple[Tensor, ...]
    """The layout of the parameters, and of a gradient."""
    fixed: tuple[Tensor, ...]
    """The layout of the frozen parameters and the other buffers, which no step changes."""
    tied: Mapping[str, str]
    """The other names of tied tensors, each with the name that its tensor is listed under."""
    groups: tuple[Mapping[str, Any], ...]
    """The settings of each parameter group, under PyTorch's names for them."""
    fingerprint: str | None = field(default=None, repr=False)
    """What `save_fingerprint` wrote of the data set, if the organiser has given it."""
    averaged: tuple[Tensor, ...] = ()
    """The layout of the buffers that are averaged over each epoch's batches. They follow the parameters."""
    is_published: bool = False
    """Whether the first weights were a published file, and not one from `save_weights`."""
    clip_norm: float | None = None
    """The global norm to which each epoch's mean gradient is clipped, if it is."""
    gradient_limit: float = math.inf
    """A batch whose mean gradient has a value of a larger magnitude is dropped."""
    first_version: int = 0
    """The protocol version with which the run began, or 0 if that was before 3001."""
    listed_buffers: tuple[str, ...] = ()
    """The names of the buffers that the organiser has listed under `averaged`."""
    batch_size: int | None = None
    """The rows in each batch of every trainer, if the organiser fixed that at the start. An amendment can change it."""
    loss_tolerance: float | None = None
    """By what share a loss may fail its checks, if the organiser said at the start. An amendment can change it."""
    local_steps: int | None = None
    """How many steps of its own each trainer takes in an epoch, if it takes any. `groups` has their settings."""

    @property
    def size(self) -> int:
        """How many values the parameters have."""
        return sum(tensor.size for tensor in self.tensors)


@dataclass(frozen=True)
class Batch:
    """Rows of the data set that this peer has drawn."""

    rows: list[int]
    """Indices into the data set."""
    ids: tuple[range, ...]
    """The sample ids under which a seal will list them."""

    def __len__(self) -> int:
        return len(self.rows)


@dataclass(frozen=True)
class Span:
    """Samples with consecutive ids, whose gradients were computed on one state."""

    ids: range
    state: str


@dataclass(frozen=True)
class Contribution:
    """One peer's summed gradient, as a seal describes it."""

    peer: str
    """Its contributor's public key, in hex."""
    spans: tuple[Span, ...]
    loss: float | None
    weight: float
    """What it weighs in the epoch's mean: the sum of its batches' weights, which by default are their samples.
    A `trellis`, `factored` or `fitted` codec divides that by 1 plus the variance that its format adds."""

    @property
    def ids(self) -> list[int]:
        return [sample for span in self.spans for sample in span.ids]

    @property
    def samples(self) -> int:
        return sum(len(span.ids) for span in self.spans)


@dataclass(frozen=True)
class Seal:
    """The verified record that ended an epoch."""

    epoch: int
    steps: int
    """How many updates lead to its state. Less than `epoch` once a seal has skipped numbers."""
    hash: str
    parent: str
    state: str
    """The hash of the state after it: parameters, the optimizer's slots and fixed tensors."""
    contributions: tuple[Contribution, ...]
    """What its update is the mean of. Empty at epoch 0, and in a seal that only moves the number up."""
    loss: float | None
    """The mean loss of those samples, as far as their peers reported one."""
    peers: int
    """The size of the next roster."""
    saved: int | None
    """The epoch of the newest checkpoint that this peer knew to be saved when it applied the seal."""
    parameters: Values | None = field(default=None, compare=False, repr=False)
    """The parameters after it, if the peer was asked to keep them."""
    owners: Mapping[str, tuple[range, ...]] = field(default_factory=dict, compare=False, repr=False)
    """The keys of the peers that made its update from the groups' sums, each with the places of the values that it
    made. With Muon they hold the optimizer's state."""

    @property
    def samples(self) -> int:
        return sum(contribution.samples for contribution in self.contributions)
