"""One pass over a data set, and what it leaves of each part: facts about all rows together, and about no single one.

A part's *root* is a hash of its rows' hashes, in order. Rows may be the same with another root: paths under another
folder, or floats that are rounded otherwise. So paths get roots without their folders too, and floats a *sketch*: a few
sums over all rows, which differ between two data sets by about the distance between them.
"""

import dataclasses
import hashlib
import math
from collections.abc import Callable, Container, Iterator, Mapping, Sized
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .. import _core
from .paths import Rewrite
from .plain import TEXT, Indices, Ragged, Reader

Hashes = NDArray[np.uint64]

MOST_PARTS = 128
"""Rows with more are read whole."""
MOST_SHARDS = 256
FEWEST_SHARD_ROWS = 4096
SAMPLE_ROWS = 64
SAMPLE_VALUES = 1 << 16
SPOT_ROWS = 8
"""So many rows tell whether data is still what it was."""
FEWEST_CHANGES = 32
"""A part that differs from the row before it less often than this could be guessed from its root."""
CHANGES_PER_SUM = 16
"""Each of a sketch's sums stands for at least so many rows that vary, so that nobody can solve for them."""
SKETCH_UNIT = 2.0**-40
"""Of a doubling, as in crates/python/src/row_hashes.rs."""
ROUNDING = {7: 2.0**-7, 10: 2.0**-10, 23: 2.0**-16, 52: 2.0**-36}
"""By a mantissa's bits, the share by which values may differ, as a root mean square. float32 and float64 have room for
another machine's arithmetic. bfloat16 and float16 have room for one rounding."""
_STEP_BYTES = 32 << 20
_MOST_STEP_ROWS = 1 << 18


class TooManyPartsError(Exception):
    pass


class Root:
    """A running hash of rows' hashes."""

    def __init__(self) -> None:
        self._hash, self._last, self._total = hashlib.sha256(), np.zeros(1, np.uint64), 0
        self.rows = self.changes = 0

    def add(self, hashes: Hashes) -> None:
        self._hash.update(hashes.data)
        self.changes += int(np.count_nonzero(hashes[1:] != hashes[:-1]) + (self.rows and hashes[0] != self._last[0]))
        self._last[0], self._total, self.rows = hashes[-1], self._total + int(hashes.sum()), self.rows + len(hashes)

    @property
    def text(self) -> str:
        return self._hash.hexdigest()[:16]

    def under(self, key: "Root") -> str:
        """A root that only those can work out, or guess at, who have the rows of `key`. Its `text` is not enough."""
        return hashlib.sha256(key._hash.digest() + self._hash.digest()).hexdigest()[:16]

    @property
    def in_any_order(self) -> str:
        return hashlib.sha256((self._total % 2**64).to_bytes(8, "little")).hexdigest()[:16]

    @property
    def is_varied(self) -> bool:
        return self.changes >= fewest_changes(self.rows)


@dataclasses.dataclass
class Sketch:
    exponent: int
    """Values below this power of two may differ as much as those at it."""
    sums: list[int] = dataclasses.field(default_factory=lambda: [0] * 32)
    nonzero: int = 0
    bits: int = min(ROUNDING)
    """Those of the narrowest type's mantissa that holds all values."""
    is_borderline: bool = False
    """Whether the same rows could give a neighbouring exponent, if they were rounded otherwise."""

    def add(self, piece: Ragged, numbers: Indices) -> None:
        values = piece.values.astype(np.float64, copy=False)
        sums, nonzero, bits = _core.sketch_rows(values, piece.offsets, numbers, 2.0**self.exponent)
        self.sums = [(ours + more) % 2**64 for ours, more in zip(self.sums, sums, strict=True)]
        self.nonzero, self.bits = self.nonzero + nonzero, min(it for it in ROUNDING if it >= max(bits, self.bits))

    def folded(self, count: int) -> list[int]:
        return [sum(self.sums[at::count]) % 2**64 for at in range(count)]


@dataclasses.dataclass
class Part:
    """What a pass works out for one part. The caller chooses its sketch and its rewrites beforehand."""

    sketch: Sketch | None = None
    rewrites: list[Rewrite] = dataclasses.field(default_factory=list)
    root: Root = dataclasses.field(default_factory=Root)
    rewritten: list[Root] = dataclasses.field(init=False)
    is_filled: bool = False

    def __post_init__(self) -> None:
        self.rewritten = [Root() for _ in self.rewrites]

    @property
    def roots(self) -> list[Root]:
        return [self.root, *self.rewritten]

    def publish(self, most_sums: int) -> dict[str, Any]:
        """What others may be told. That is nothing if the part varies so little that its rows could be guessed."""
        if not self.root.is_varied:
            return {}
        facts: dict[str, Any] = {"root": self.root.text}
        if roots := sorted({it.text for it in self.rewritten if it.is_varied} - {self.root.text}):
            facts["rewritten"] = roots
        if self.sketch and (count := min(most_sums, self.root.changes // CHANGES_PER_SUM)) > 1:
            facts["sketch"] = {"exponent": self.sketch.exponent, "bits": self.sketch.bits}
            facts["sketch"]["sums"] = self.sketch.folded(count)
        return facts


def fewest_changes(rows: int) -> int:
    return max(1, min(FEWEST_CHANGES, rows // 4))


def shards(rows: int) -> list[range]:
    """Stretches of rows, all of about one length."""
    count = max(1, min(MOST_SHARDS, rows // FEWEST_SHARD_ROWS))
    return [range(rows * at // count, rows * (at + 1) // count) for at in range(count)]


def sample_rows(count: int, wanted: int = SAMPLE_ROWS) -> Indices:
    """One row from each of so many equal stretches, at a place that follows no period."""
    places = [int.from_bytes(hashlib.sha256(bytes([at])).digest()[:8], "little") for at in range(wanted)]
    return np.array([(at * count + place % count) // wanted for at, place in enumerate(places)], np.int64)


class Sample:
    """The same few rows of any data set, which stay on this machine. They decide how its parts are compared."""

    def __init__(self, data: Sized, reader: Reader) -> None:
        self.parts: dict[str, list[NDArray[Any]]] = {}
        """The first values of each row that has the part."""
        for row in sample_rows(len(data)):
            for _, name, piece in reader.read(data, np.array([row])):
                if len(piece.values):
                    self.parts.setdefault(name, []).append(piece.values[:SAMPLE_VALUES].copy())

    def texts(self, name: str) -> list[str]:
        return [it.tobytes().decode(errors="replace") for it in self.parts.get(name, []) if name.endswith(TEXT)]

    def values_per_row(self, name: str) -> float:
        return sum(map(len, self.parts.get(name, []))) / SAMPLE_ROWS

    def sketch(self, name: str) -> Sketch | None:
        """An empty sketch at the usual size of this part's values, if they are floats."""
        if not any(it.dtype.kind == "f" for it in self.parts.get(name, [])):
            return None
        sizes = np.abs(np.concatenate(self.parts[name]))
        sizes = sizes[np.isfinite(sizes) & (sizes > 0)]
        usual = np.quantile(sizes, 0.5, method="lower") if len(sizes) else 1
        is_borderline = abs(math.log2(usual) % 1 - 0.5) <= 2 * max(ROUNDING.values())
        return Sketch(min(max(round(math.log2(usual)), -500), 500), is_borderline=is_borderline)

    def spread(self, name: str, exponent: int) -> float:
        """About how far a value moves, in a sketch's measure, if the rows are put in another order."""
        before, after, rows = Sketch(exponent), Sketch(exponent), self.parts.get(name, [])
        for at, values in enumerate(rows):
            before.add(Ragged.of_array(values[None]), np.array([at]))
            after.add(Ragged.of_array(values[None]), np.array([(at + 1) % len(rows)]))
        return distance(before.sums, after.sums, before.nonzero)


def distance(ours: list[int], theirs: list[int], values: int) -> float:
    """The root mean square of the shares by which so many values differ, going by two sketches' sums."""
    differences = [(a - b + 2**63) % 2**64 - 2**63 for a, b in zip(ours, theirs, strict=True)]
    return math.hypot(*differences) * SKETCH_UNIT / math.sqrt(max(values, 1))


def rounding(our_bits: int, their_bits: int) -> float:
    """The distance that rounding explains. Two sides with one narrow type have rounded nearly all values alike."""
    return ROUNDING[min(our_bits, their_bits)] / (16 if our_bits == their_bits < 23 else 1)


def hash_rows(data: Sized, rows: Indices, names: Container[str], splits_rows: bool) -> Hashes:
    """The hashes of these rows, over the parts that have these names."""
    hashes = np.zeros(len(rows), np.uint64)
    for places, name, piece in Reader(names, splits_rows).read(data, rows):
        hashes[places] += _core.hash_rows(piece.values, piece.offsets) * _factor(name)
    return hashes


def summarise(data: Sized, reader: Reader, parts: dict[str, Part], *keep: Callable[[Hashes], object]) -> list[Root]:
    """Reads all rows, a few at a time. It fills `parts`, gives `keep` the rows' hashes, and returns shards' roots."""
    stretches, start, step = shards(len(data)), 0, 1
    roots = [Root() for _ in stretches]
    while start < len(data):
        rows = np.arange(start, min(start + step, len(data)))
        pieces = list(reader.read(data, rows))
        for _, name, _ in pieces:
            parts.setdefault(name, Part())
        if len(parts) > MOST_PARTS:
            raise TooManyPartsError
        hashes = _add(parts, rows, pieces)
        for take in keep:
            take(hashes)
        for shard, root in zip(stretches, roots, strict=True):
            if shard.start < start + len(rows) and start < shard.stop:
                root.add(hashes[max(shard.start - start, 0) : shard.stop - start])
        row_bytes = 1 + sum(piece.values.nbytes for _, _, piece in pieces) // len(rows)
        start, step = start + len(rows), max(1, min(_STEP_BYTES // row_bytes, 4 * step, _MOST_STEP_ROWS))
    return roots


def _add(parts: Mapping[str, Part], rows: Indices, pieces: list[tuple[Indices, str, Ragged]]) -> Hashes:
    whole = np.zeros(len(rows), np.uint64)
    for name, part in parts.items():
        hashes = np.zeros((1 + len(part.rewrites), len(rows)), np.uint64)
        for places, piece in ((places, piece) for places, key, piece in pieces if key == name):
            for into, way in zip(hashes, _ways(part, piece), strict=True):
                into[places if len(places) < len(rows) else ...] = _core.hash_rows(way.values, way.offsets)
            if part.sketch:
                part.sketch.add(piece, rows[places])
            part.is_filled |= bool(len(piece.values))
        for root, some in zip(part.roots, hashes, strict=True):
            # A part that no earlier row had was empty there.
            for start in range(root.rows, rows[0], _MOST_STEP_ROWS):
                root.add(np.zeros(min(_MOST_STEP_ROWS, rows[0] - start), np.uint64))
            root.add(some)
        whole += hashes[0] * _factor(name)
    return whole


def _ways(part: Part, piece: Ragged) -> Iterator[Ragged]:
    yield piece
    texts = piece.texts() if part.rewrites else []
    for rewrite in part.rewrites:
        yield Ragged.of_texts(map(rewrite, texts))


def _factor(name: str) -> np.uint64:
    """A row's hash is the sum of its parts', each times this. So their order does not matter, and nor do empty ones."""
    return np.uint64(int.from_bytes(hashlib.sha256(name.encode()).digest()[:8], "little") | 1)
