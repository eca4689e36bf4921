"""The run's reference: what every trainer is compared with, where the organiser's fingerprint does not say.

Each part is that of the first trainer whose work was sealed. Until there is one, trainers offer their own, and the
round's proposer chooses. Strangers offer nothing. See journal/one-reference.md.
"""

import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from enum import IntEnum

from .. import _core
from ..errors import DataSetError, LossError

ANSWER_PATIENCE_S = 15.0
"""With no answer by then a trainer goes by its own offer, and is compared once a seal has one."""
PARTS = 4
MOST_TEXT_BYTES = 1 << 20

Parts = Sequence[bytes | None]


class Part(IntEnum):
    """Seals have these numbers, so add new ones at the end."""

    ROWS = 0
    """A fingerprint."""
    LOSS = 1
    """The loss's figures on a few of those rows."""
    SETUP = 2
    """The unit of the count and the layers' modes, which a trainer with rows of its own has too."""


class RunsReference:
    """One process's view. Only the one with the `node` offers anything, and the other ranks go by its `parts`."""

    def __init__(self, node: _core.Node | None, has_ranks: bool = False) -> None:
        self._node, self._has_ranks = node, has_ranks
        self.edition: int | None = None
        """Changes when the reference begins anew. `None` if the run's version has none."""
        self._sealed: Parts = [None] * PARTS
        self._offered: list[bytes | None] = [None] * PARTS
        self._is_in_use = self._has_ended = False

    def follow(self, turn: _core.Turn) -> None:
        if turn.edition != self.edition:
            self._offered, self._is_in_use = [None] * PARTS, False
        self.edition, self._sealed, self._has_ended = turn.edition, turn.reference, turn.is_last

    def parts(self, turn: _core.Turn | None = None) -> Parts:
        """As they stand, or will in that turn."""
        if turn is not None and turn.edition != self.edition:
            return turn.reference
        sealed = self._sealed if turn is None else turn.reference
        return [one or other for one, other in zip(sealed, self._offered, strict=True)]

    def standing(self) -> object:
        """Trainers must compare themselves again when this changes."""
        return self.edition, self.parts()

    def settle(self, part: Part, describe: Callable[[], str | None]) -> str | None:
        """The run's text for this part. If it has none, this trainer offers what `describe` gives."""
        is_final = self._has_ended or self._sealed[part] or (self._is_in_use and self._offered[part])
        if self._node is not None and not is_final and (self.edition is not None or self._has_ranks):
            own = describe()
            self._offered[part] = None if own is None else zlib.compress(own.encode(), 9)
            if (chosen := self._offer(ANSWER_PATIENCE_S)) is not None and chosen[part] != self._offered[part]:
                # The choice then stands though its author leaves.
                self._offered[part] = chosen[part]
                self._offer(0.0)
        if (packed := self.parts()[part]) is not None:
            with suppress(zlib.error, UnicodeError):
                return zlib.decompressobj().decompress(packed, MOST_TEXT_BYTES).decode()
        return None

    def note_batch(self) -> None:
        """A batch may be sealed from now on, so this trainer stands by what it has offered."""
        self._is_in_use = self.edition is not None

    @contextmanager
    def withdrawn_if_refused(self) -> Iterator[None]:
        """A trainer that is refused binds nobody."""
        try:
            yield
        except (DataSetError, LossError):
            if not self._is_in_use and any(self._offered):
                self._offered = [None] * PARTS
                self._offer(0.0)
            raise

    def _offer(self, patience_s: float) -> Parts | None:
        if self._node is None or self.edition is None:
            return None
        return self._node.offer_reference(self.edition, self._offered, patience_s)
