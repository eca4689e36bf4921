"""In a run from before version 3004 that has no fingerprint, trainers compare digests of their rows.

Nobody waits for more than a moment, and a digest that cannot be compared brings a warning. A volunteer is refused if
others agree with each other and outnumber its side. The organiser breaks a tie. So one volunteer with other rows gets
nobody else refused.
"""

import json
import math
import time
import warnings
from collections.abc import Sized
from typing import Any

import numpy as np

from .. import _core
from ..errors import DataSetError
from . import paths, summary
from .plain import TEXT, NotPlainError, Picked, Reader, is_only_a_length
from .summary import Part, Sample

ORGANISER = "organiser"
"""The name on the first peer's invitation."""
MOST_PARTS = 4
SKETCH_SUMS = 8
STRETCHES = 256
MOST_ROWS = {1 << 12: 1 << 16, summary.SAMPLE_VALUES - 1: 1 << 10, math.inf: 1 << 6}
"""By the values in a row. A digest is made at each start, so only so many rows are read, in evenly spaced stretches."""
ANSWER_PATIENCE_S = 2.0
REVIEW_EVERY_S = 1.0
MOST_RIVALS = 8
MOST_DIGESTS = 3
"""Data that keeps changing, such as a replay buffer, is given up on."""

Digest = dict[str, Any]


def digest_of(data: Sized) -> Digest | None:
    """`None` if there is nothing to compare."""
    if is_only_a_length(data):
        return None
    try:
        sample = Sample(data, Reader())
        by_size = sorted(sample.parts, key=lambda name: (sample.values_per_row(name) <= 1, name))
        parts = {name: _part(sample, name) for name in by_size[:MOST_PARTS] if len(json.dumps(name)) <= 48}
        size = sum(map(sample.values_per_row, parts))
        most = next(rows for values, rows in MOST_ROWS.items() if size <= values)
        if len(data) > most:
            stretches = min(STRETCHES, most)
            starts = np.array([at * len(data) // stretches for at in range(stretches)])
            data = Picked(data, (starts[:, None] + np.arange(most // stretches)).reshape(-1))
        summary.summarise(data, Reader(parts), parts)
    except NotPlainError:
        return None
    digest = {}
    for name, part in parts.items():
        # Two loops may give different things, such as the images and their labels.
        is_scalar = not name.endswith(TEXT) and sample.values_per_row(name) <= 1
        form = [len(data), is_scalar, part.sketch is not None]
        if facts := part.publish(SKETCH_SUMS):
            digest[name] = facts | {"form": form} | ({"values": part.sketch.nonzero} if part.sketch else {})
            if part.sketch and not part.sketch.is_borderline:
                digest[name]["firm"] = 1
            if part.rewrites and paths.may_share_other_text(sample.texts(name)):
                digest[name]["prose"] = 1
    return digest or None


def _part(sample: Sample, name: str) -> Part:
    texts = sample.texts(name)
    rewrites = [*paths.without_shared_folders(texts), paths.last_names(1)] if paths.look_like_paths(texts) else []
    return Part(sample.sketch(name), rewrites)


def agree(ours: Digest, theirs: Digest) -> bool | None:
    """Whether two digests are of the same rows, or `None` if they have nothing to compare. Either may be malformed."""
    verdicts = _verdicts(ours, theirs) - {None}
    return all(verdicts) if verdicts else None


def _verdicts(ours: Digest, theirs: Digest) -> set[bool | None]:
    """Those on the parts that both digests have."""
    try:
        return {_parts_agree(part, theirs[name]) for name, part in ours.items() if name in theirs}
    except (AttributeError, ArithmeticError, LookupError, TypeError, ValueError):
        return set()


def _parts_agree(ours: dict[str, Any], theirs: dict[str, Any]) -> bool | None:
    if {ours["root"], *ours.get("rewritten", [])} & {theirs["root"], *theirs.get("rewritten", [])}:
        # What was left out as a folder may have been other text.
        return None if ours["root"] != theirs["root"] and ("prose" in ours or "prose" in theirs) else True
    if ours["form"] != theirs["form"]:
        return None
    if "sketch" not in ours or "sketch" not in theirs:
        return False if "values" not in ours else None
    a, b = ours["sketch"], theirs["sketch"]
    if a["exponent"] != b["exponent"] and ours["values"] == theirs["values"] and ("firm" in ours or "firm" in theirs):
        # Rounding has neither moved a firm exponent nor made a value zero, so the same places have other rows.
        return False
    if (a["exponent"], len(a["sums"])) != (b["exponent"], len(b["sums"])):
        # Rounding can tip either of these over, by one.
        return None if abs(a["exponent"] - b["exponent"]) <= 1 else False
    return summary.distance(a["sums"], b["sums"], ours["values"]) <= summary.rounding(a["bits"], b["bits"])


def judge(own_name: str, own: Digest, others: list[tuple[str, Digest]]) -> tuple[list[str], list[str]]:
    """The volunteers whose rows overrule this peer's, and all whose rows differ from them."""
    verdicts = [(name, digest, agree(own, digest)) for name, digest in others]
    allies = {own_name} | {name for name, _, verdict in verdicts if verdict}
    rivals = [(name, digest) for name, digest, verdict in verdicts if verdict is False]
    rivals.sort(key=lambda it: it[0] != ORGANISER)
    camps = [{name for name, it in rivals if agree(digest, it)} - allies for _, digest in rivals[:MOST_RIVALS]]
    largest = max(camps, key=_weight, default=set())
    return sorted(largest) if _weight(largest) > _weight(allies) else [], sorted({name for name, _ in rivals})


def _weight(volunteers: set[str]) -> tuple[int, bool]:
    return len(volunteers), ORGANISER in volunteers


class TrainersCheck:
    """Compares this peer's data with the other trainers', at first and then now and then."""

    def __init__(self, node: _core.Node) -> None:
        self._node = node
        self._data: Sized | None = None
        self._digest: Digest | None = None
        self._sample: bytes | None = None
        self._digests_made = 0
        self._review_at = 0.0
        self._refusal: str | None = None
        self._has_warned = self._has_doubted = False

    def prepare(self, data: Sized) -> None:
        """Others can compare with this data from now on, unless it is refused."""
        if data is not self._data or self._refusal:
            self._sample, self._digests_made = None, 0
        self._review(data)

    def check(self, data: Sized, rows: object) -> None:
        if self._refusal and data is not self._data:
            self.prepare(data)
        elif self._refusal or data is not self._data or time.monotonic() >= self._review_at:
            self._review(data)
        if self._refusal:
            raise DataSetError(self._refusal)

    def watch(self) -> None:
        return None

    def _review(self, data: Sized) -> None:
        node, began = self._node, time.monotonic()
        self._data, sample = data, _hash_of_sample(data)
        # Large rows take long to read, and a slow loop is not to be slowed further.
        self._review_at = began + max(REVIEW_EVERY_S, 100 * (time.monotonic() - began))
        if sample != self._sample:
            self._digest = digest_of(data) if self._digests_made < MOST_DIGESTS else None
            self._sample, self._digests_made = sample, self._digests_made + 1
            node.show_row_digest(None)
            if self._digest:
                node.ask_for_row_digests(ANSWER_PATIENCE_S)
        self._refusal = None
        if self._digest is None:
            return
        own_name, texts = node.row_digests()
        others = [(name, _parse(text)) for name, text in texts]
        overruling, differing = judge(own_name, self._digest, others)
        unsure = sorted({name for name, it in others if _verdicts(self._digest, it) != {True}})
        # A refused peer shows nothing, so that those who come one by one with the same wrong rows never add up.
        node.show_row_digest(None if overruling else json.dumps(self._digest, separators=(",", ":")))
        if overruling:
            self._refusal = (
                f"these rows are not those of {', '.join(overruling[:3])}: every peer needs the organiser's data in "
                "the same order. If you have that, and change the rows on purpose, pass them here as they were before"
            )
        elif differing and not self._has_warned:
            self._has_warned = True
            warnings.warn(
                f"the rows of {', '.join(differing[:3])} differ from yours, and the run has no fingerprint to say "
                "whose are right: every peer needs the organiser's data in the same order, or rows may count twice. "
                "After `swarmstep amend --upgrade` the first trainer's rows are the run's",
                stacklevel=5,
            )
        elif unsure and not differing and not self._has_doubted:
            self._has_doubted = True
            warnings.warn(
                f"the rows of {', '.join(unsure[:3])} could not be compared with yours, and the run has no "
                "fingerprint: every peer needs the organiser's data in the same order, or rows may count twice",
                stacklevel=5,
            )


def _hash_of_sample(data: Sized) -> bytes:
    try:
        pieces = Reader().read(data, summary.sample_rows(len(data), summary.SPOT_ROWS))
        return b"".join(_core.hash_rows(piece.values, piece.offsets).tobytes() for _, _, piece in pieces)
    except NotPlainError:
        return b""


def _parse(text: str) -> Any:
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        return {}
