"""The warm-up of Adam's steps in a shard whose keeper has lost its state, by docs/protocol.md."""

import numpy as np

from .ledger import Values
from .record import Event

STEPS = 10


class Ages:
    """How many steps each part of the model has had since its last reset, as far as the warm-up counts them.

    A client is not told of resets. So a part may be one step older than in the parent, or have begun again.
    After a skip, or an update that no client got, it may have any age."""

    def __init__(self) -> None:
        self._by_seal: dict[str, Values] = {}

    def nearest_shares(self, seal: Event, number: int, seen: Values) -> Values:
        """Of the shares of a step that each part may take in the run's update `number`, the nearest to `seen`."""
        full, before = min(number, STEPS), self._by_seal.get(seal["parent"])
        older = np.clip(np.round(seen * full) if before is None else before + 1, 1, full)
        self._by_seal[seal["hash"]] = ages = np.where(abs(seen * full - older) <= abs(seen * full - 1), older, 1)
        return np.asarray(ages / full)
