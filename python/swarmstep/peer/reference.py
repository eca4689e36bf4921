"""The run's reference: what every trainer is compared with, where the organiser's fingerprint does not say.

Each part is that of the first trainer whose work was sealed. Until there is one, trainers offer their own, and the
round's proposer chooses. Strangers offer nothing. See journal/one-reference.md.
"""

import json
import warnings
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
NOTE = "reference.json"
"""In the peer's folder: the parts that its last batch had matched, and that batch's epoch."""
MOST_EPOCHS_AWAY = 2
"""A trainer that starts again so soon after its last batch finds the run where it left it."""
WAY_OUT = (
    "The run goes by the first trainer whose work was sealed. If that one was wrong, or the program is meant to "
    "change, the organiser can have it begin anew with `swarmstep amend --loss-tolerance`"
)
_QUESTION = "?"
"""Offered for `Part.PHASES` to hear the proposer's choice, and then withdrawn."""

Parts = Sequence[bytes | None]


class Part(IntEnum):
    """Seals have these numbers, so add new ones at the end."""

    ROWS = 0
    """A fingerprint."""
    LOSS = 1
    """The loss's figures on a few of those rows."""
    SETUP = 2
    """The unit of the count and the layers' modes, which a trainer with rows of its own has too."""
    PHASES = 3
    """Says that the program has phases. It is the name of the first part that a trainer has moved on from."""


class RunsReference:
    """One process's view. Only the one with the `node` offers anything, and the other ranks go by its `parts`."""

    def __init__(self, node: _core.Node | None, has_ranks: bool = False) -> None:
        self._node, self._has_ranks = node, has_ranks
        self.edition: int | None = None
        """Changes when the reference begins anew. `None` if the run's version has none."""
        self._sealed: Parts = [None] * PARTS
        self._offered: list[bytes | None] = [None] * PARTS
        self._is_in_use = self._has_ended = False
        self._epoch = 0
        self._matched: Parts = [None] * PARTS
        """The parts as they stood at this process's last batch."""
        self._noted: tuple[int, Parts] | None = None
        self._told: set[str] = set()

    def follow(self, turn: _core.Turn) -> None:
        if turn.edition != self.edition:
            self._offered, self._is_in_use = [None] * PARTS, False
        self.edition, self._sealed, self._has_ended = turn.edition, turn.reference, turn.is_last
        self._epoch = turn.epoch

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
            self._offered[part] = None if own is None else _packed(own)
            chosen = self._offer(ANSWER_PATIENCE_S)
            if chosen is not None and chosen[part] not in (self._offered[part], _packed(_QUESTION)):
                # The choice then stands though its author leaves.
                self._offered[part] = chosen[part]
                self._offer(0.0)
        if (packed := self.parts()[part]) is not None:
            with suppress(zlib.error, UnicodeError):
                return zlib.decompressobj().decompress(packed, MOST_TEXT_BYTES).decode()
        return None

    def note_batch(self, has_matched: bool = True) -> None:
        """A batch may be sealed from now on, so this trainer stands by what it has offered.

        It `has_matched` if it has been compared with the parts as they stand.
        """
        self._is_in_use = self.edition is not None
        self._matched = self.parts() if has_matched else self._matched
        if self._node is not None and self._is_in_use and has_matched and self._noted != (self._epoch, self._matched):
            self._noted = self._epoch, self._matched
            with suppress(OSError):
                (self._node.folder / NOTE).write_text(json.dumps([self._epoch, list(map(_checksum, self._matched))]))

    def has_trained_with(self, part: Part) -> bool:
        """Whether this process's last batch had matched the part as it stands."""
        return self._matched[part] is not None and self._matched[part] == self.parts()[part]

    def has_just_trained_with(self, part: Part) -> bool:
        """The same, or the peer's last batch before it started again had, and the run has not gone on since."""
        with suppress(OSError, ValueError, TypeError, LookupError):
            if self._node is not None and self._noted is None:
                epoch, checksums = json.loads((self._node.folder / NOTE).read_text())
                is_recent = bool(abs(self._epoch - epoch) <= MOST_EPOCHS_AWAY)
                return is_recent and checksums[part] == _checksum(self.parts()[part])
        return self.has_trained_with(part)

    def allows_phase(self, part: Part, has_trained: bool, difference: Exception) -> bool:
        """Whether a difference from this part may be a later phase of the run's program. If so, it brings a warning.

        A trainer that `has_trained` with the part shows that the program has phases, and tells the run. Nobody can
        tell how many more there are, so from then on anybody's difference may be one.
        """
        phases = self.settle(Part.PHASES, lambda: part.name if has_trained else _QUESTION)
        if not has_trained and phases == _QUESTION and not self._sealed[Part.PHASES]:
            self._offered[Part.PHASES], phases = None, None
            self._offer(0.0)
        # Other rows give another loss, but another loss needs no other rows.
        is_allowed = has_trained or (phases is not None and (part != Part.ROWS or phases == part.name))
        if is_allowed and part.name not in self._told:
            self._told.add(part.name)
            cause = str(difference).partition(". ")[0]
            advice = "see that every volunteer runs the same program"
            warnings.warn(f"{cause}. This is taken for a later phase of the run: {advice}", stacklevel=2)
        return is_allowed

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


def _packed(text: str) -> bytes:
    return zlib.compress(text.encode(), 9)


def _checksum(part: bytes | None) -> int | None:
    return None if part is None else zlib.crc32(part)
