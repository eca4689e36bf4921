"""Turns what a batch has made of the averaged buffers into parts of its gradient. It reads nothing from the model."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ..peer.records import Tensor, Values
from . import norms

FACTOR = 2.0**-40
"""Multiplies what is handed in, and cancels in the step. So a variance of 1e15 is still within `gradient_limit`."""

Exact = NDArray[np.float64]


class Start(NamedTuple):
    """A buffer as a batch finds it."""

    place: Tensor
    flag_offset: int
    state: Exact
    loaded: Exact
    """The state's values, rounded as the module has them."""
    is_float: bool
    is_in_norm: bool

    def decode(self, encoded: Values) -> Exact:
        return encoded.astype(np.float64) if self.is_float else self.state + encoded

    def differs(self, encoded: Values) -> bool:
        return bool((encoded != (self.loaded if self.is_float else 0)).any())

    def flagged(self, values: Exact, epochs: int) -> Exact:
        """New values behind their flag, and behind their change in each of so many `epochs` if the run has room."""
        has_room = self.place.offset - self.flag_offset > 1
        return np.concatenate([(values - self.state) / epochs if has_room else [], [1.0], values])


class Layer(NamedTuple):
    """A norm layer as a batch has left it."""

    momentum: float | None
    starts: Mapping[str, Start]
    calls: norms.Noted | None = None


class Share(NamedTuple):
    """A batch has so many `samples` of an epoch's `target`, and counts toward the state so many `epochs` on."""

    samples: int
    target: int
    epochs: int


class Changes(NamedTuple):
    """What a batch has made of the averaged buffers."""

    parts: list[tuple[int, Values]]
    """Parts of a gradient, by their offsets. Each begins with its buffer's flag."""
    growth: float
    """How many times larger than the state's they are. Garbage here need not show in the gradient's norm."""


def changes(found: Iterable[tuple[Start, Exact]], layers: Iterable[Layer], share: Share, scale: float) -> Changes:
    """Those of a batch in which some buffers are `found` to have new values, times `scale`."""
    starts, changed = {}, {}
    statistics: dict[int, Exact] = {}
    for start, values in found:
        starts[start.place.offset], changed[start.place.offset] = start, values
    for layer in layers:
        starts |= {it.place.offset: it for it in layer.starts.values()}
        statistics |= _repeat_statistics(layer, changed, max(share.epochs * share.target / share.samples, 1.0))
    parts, ratios = [], [1.0]
    for offset, values in changed.items():
        start = starts[offset]
        # A norm's count has been moved over all those epochs, and the run adds a change in each.
        spread_over = max(share.epochs, 1) if start.is_in_norm else 1
        parts.append((start.flag_offset, (start.flagged(values, spread_over) * FACTOR * scale).astype(np.float32)))
        if offset in statistics:
            # These depend neither on the batch's size nor on the state, and so are alike on all sound peers.
            ratios.append(ratio(statistics[offset], start.state))
        elif start.is_float:
            # It may be a sum over the batch, and the state's one over batches of a single sample.
            ratios.append(max(ratio(values, start.state) / share.samples, 1.0))
    # The largest ratio shows garbage in any one buffer. The smallest is a factor too: if the state has some of that
    # garbage already, a faulty peer's values hardly grow, but the sound peers' shrink.
    return Changes(parts, max(ratios) * min(ratios))


def ratio(new: Exact, old: Exact) -> float:
    """How many times larger a buffer's values have become. Those below 1 count for little."""
    return float((1 + np.abs(new).mean()) / (1 + np.abs(old).mean()))


def _repeat_statistics(layer: Layer, changed: dict[int, Exact], repeats: float) -> dict[int, Exact]:
    """Moves a layer's statistics in `changed` as far as `repeats` such batches would, and gives the batch's own.

    If it is not known how often the batch has updated them, they stay as it left them: a guess could diverge.
    """
    counter = layer.starts.get(norms.COUNTER)
    if counter is not None and counter.place.offset in changed:
        before = counter.state.item()
        updates = norms.Updates(layer.momentum, before, changed[counter.place.offset].item() - before)
        if updates.are_known():
            changed[counter.place.offset] = counter.state + updates.calls * repeats
    elif layer.calls is not None and any(it.place.offset in changed for it in layer.starts.values()):
        updates = norms.Updates(layer.momentum, None, layer.calls.total)
    else:
        return {}
    own, measured = {}, {} if layer.calls is None else layer.calls.measured
    for key in (it for it in norms.STATISTICS if it in layer.starts and updates.are_known()):
        # In a narrow type the layer began from the state's rounding, and a small update is rounded away.
        start = layer.starts[key]
        offset = start.place.offset
        own[offset] = of_batch = updates.of_batch(start.loaded, changed.get(offset, start.loaded), measured.get(key))
        # Rounding can take a variance that is far below the old one under zero.
        of_batch = np.maximum(of_batch, 0) if key == "running_var" else of_batch
        changed[offset] = updates.repeated(start.state, of_batch, repeats)
    return own
