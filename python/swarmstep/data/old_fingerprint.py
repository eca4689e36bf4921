"""The check of a run whose charter has a fingerprint of the first format. Nothing writes that format any more.

Each part of 32 fixed rows was reduced to a *sketch*, a short vector that keeps distances. Only those rows are compared,
once. See journal/bugs/wrong-01-data-sets-of-different-lengths.md.
"""

import base64
import bisect
import dataclasses
import functools
import hashlib
import operator
import re
import sys
import warnings
from collections import Counter, UserDict
from collections.abc import Container, Iterator, Sized
from itertools import islice
from pathlib import PurePath
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..errors import DataSetError

FORMAT = "swarmstep fingerprint 1"
ROWS_READ = 32
SKETCH_VALUES = 32
MOST_PARTS = 32
"""Of a row, such as its image and its label."""
MOST_VALUES = 1 << 18
"""Of a part."""
MOST_FOREIGN_ROWS = ROWS_READ // 4
"""Masking or noise that each peer has added can make a few rows look like others."""
ROUNDING = 0.02
"""The share of the usual distance between two rows that another decoder may move one."""
MOST_SUM_WEIGHT = 10
"""In a second comparison no sum counts for more than so many usual ones. A column of times would hide the rest."""
FLOAT_ERROR = 1e-6
"""The share of a sum's size by which float32 arithmetic may move it."""
NARROW_FLOAT_ERROR = 2**-8
"""The same for bfloat16. Once the large sums are scaled down, room for their rounding no longer covers the rest."""
SEPARATOR = re.compile(r"[/\\]")
OTHER_WAY = " again"
"""Ends the name of the second sketch that a text with slashes has. See `_without_shared_folders`."""
ADVICE = "the array, tensor or list that its rows are made from, such as the list of its files"


@dataclasses.dataclass
class _Part:
    """One part of all the rows that were read."""

    sketches: NDArray[np.float64]
    precision: float
    """The share of a value by which its type may have rounded it."""


class _NotPlainError(Exception):
    """Reading a row would run the data set's own code."""


def check(noted: dict[str, Any], data: Sized) -> None:
    """Raises `DataSetError` if `data` is plainly not the run's, and warns if it may not be."""
    try:
        ours = _read(data, {name.removesuffix(OTHER_WAY) for name in noted["parts"]})
    except _NotPlainError as error:
        advice = f"give minimize(rows=...) or draw() {ADVICE}, as the organiser did"
        return warnings.warn(f"the data set was not compared with the run's, as {error}: {advice}", stacklevel=3)
    theirs = {name: text for name, text in noted["parts"].items() if name in ours}
    if not theirs:
        return warnings.warn("the data set was not compared with the run's: its rows have other parts", stacklevel=3)
    rows, doubt = _rows(len(data)), None
    ways: dict[str, list[tuple[NDArray[np.bool_], NDArray[np.bool_]]]] = {}
    for name, text in theirs.items():
        runs = np.frombuffer(base64.b64decode(text), "<f4").reshape(ROWS_READ, -1).astype(np.float64)
        # Two sides with one type have rounded alike.
        precisions = {noted["precisions"][name], ours[name].precision}
        compared = _compare(ours[name].sketches, runs, max(precisions) if len(precisions) > 1 else 0)
        ways.setdefault(name.removesuffix(OTHER_WAY), []).append(compared)
    if lacking := [name for name in noted["parts"] if name.removesuffix(OTHER_WAY) not in ways]:
        doubt = f"the run's rows have a part {lacking[0]}, which was not compared"
    for name, results in ways.items():
        differs, is_foreign = min(results, key=lambda it: (it[1].sum(), it[0].sum()))
        if is_foreign.sum() > MOST_FOREIGN_ROWS:
            raise DataSetError(
                f"{is_foreign.sum()} of the {ROWS_READ} rows that were compared are not the run's, such as "
                f"data[{rows[is_foreign.argmax()]}]{name}: every peer needs the organiser's data in the same order. If "
                "you have that, and change the rows on purpose, pass them here as they were before the change"
            )
        if differs.any():
            doubt = f"some rows differ from the run's, such as data[{rows[differs.argmax()]}]{name}"
    if doubt:
        warnings.warn(f"{doubt}: check that you have the organiser's data in the same order", stacklevel=3)


def _compare(
    ours: NDArray[np.float64], runs: NDArray[np.float64], narrowing: float
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """For each row, whether it differs from the run's by more than a little, and whether it is foreign.

    A foreign row differs by more than a narrower type explains, and is no nearer to the run's than to another.
    """
    # A label or a token is one whole number. Nothing rounds it, and the next is as unlike it as any other.
    is_exact = not narrowing and not runs[:, 1:].any() and not (runs % 1).any()
    # Large sums may hide the others, or may be all that tells rows apart, so both ways are tried.
    scales = [(np.ones(SKETCH_VALUES), FLOAT_ERROR), (_weights(runs), NARROW_FLOAT_ERROR)]
    ways = [_compare_once(ours * weights, runs * weights, is_exact, error, narrowing) for weights, error in scales]
    differs, is_foreign = max(ways, key=lambda it: (it[1].sum() > MOST_FOREIGN_ROWS, it[0].any()))
    return differs, is_foreign


def _compare_once(
    ours: NDArray[np.float64], runs: NDArray[np.float64], is_exact: bool, error: float, narrowing: float
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    distances = np.linalg.norm(ours[:, None] - runs, axis=-1)
    own = distances.diagonal().copy()
    np.fill_diagonal(distances, np.inf)
    rounding = (0 if is_exact else ROUNDING * _spread(runs)) + error * np.abs(runs).max()
    is_far = own > rounding + narrowing * np.linalg.norm(runs, axis=-1)
    return own > rounding, is_far & (is_exact | (distances.min(axis=1) <= own))


def _weights(sketches: NDArray[np.float64]) -> NDArray[np.float64]:
    """Scales down the sums whose room for rounding is far above the usual. None is scaled up, with its rounding."""
    spreads = np.abs(sketches[:, None] - sketches).mean(axis=(0, 1))
    if not spreads.any():
        return np.ones(SKETCH_VALUES)
    sizes = spreads + NARROW_FLOAT_ERROR / ROUNDING * np.abs(sketches).max(axis=0)
    most = MOST_SUM_WEIGHT * np.quantile(sizes[spreads > 0], 0.5, method="lower")
    return np.asarray(most / np.maximum(sizes, most))


def _spread(sketches: NDArray[np.float64]) -> float:
    """The mean distance between two rows."""
    return float(np.linalg.norm(sketches[:, None] - sketches, axis=-1).mean())


def _rows(count: int) -> list[int]:
    """The rows to read: one from each of so many equal stretches, at a place that follows no period."""
    places = [int.from_bytes(hashlib.sha256(bytes([at])).digest()[:8], "little") for at in range(ROWS_READ)]
    return [(at * count + place % count) // ROWS_READ for at, place in enumerate(places)]


def _read(data: Sized, wanted: Container[str]) -> dict[str, _Part]:
    """The parts of the rows, by name. It warns of one that it cannot read, since the rest may be only a label."""
    rows = [dict(islice(_values(_row(data, at), "", depth=4), MOST_PARTS**2)) for at in _rows(len(data))]
    unread = {name: kind for it in rows for name, kind in it.items() if isinstance(kind, type)}
    for name, kind in islice(unread.items(), 1):
        warnings.warn(f"each row{name} of type {kind.__name__} is not compared: give {ADVICE}", stacklevel=4)
    names = dict.fromkeys(name for row in rows for name in row if name not in unread)
    parts: dict[str, _Part] = {}
    for name in filter(wanted.__contains__, names):
        values = [it.get(name, "") for it in rows]
        ways = _without_shared_folders(values)
        parts.update(zip([name, name + OTHER_WAY], map(_part, ways), strict=False))
    return parts


def _without_shared_folders(rows: list[Any]) -> list[list[Any]]:
    """Each machine has its files in a folder of its own, so the folders that all texts have are left out, in two ways.

    The first leaves out every one of such a name, for texts with any number of paths. The second leaves each out only
    as often as all have it, for a data set that has a folder of the same name. Rows that match either way are the same.
    """
    folders = [Counter(SEPARATOR.split(it)[:-1]) for it in rows if isinstance(it, str) and it]
    if not any(folders):
        return [rows]
    shared = functools.reduce(operator.and_, folders)
    ways = [Counter(dict.fromkeys(shared, MOST_VALUES)), shared]
    return [[_without(way.copy(), it) if isinstance(it, str) else it for it in rows] for way in ways]


def _without(shared: Counter[str], text: str) -> str:
    *folders, last = SEPARATOR.split(text)
    kept = []
    for folder in folders:
        shared[folder] -= 1
        if shared[folder] < 0:
            kept.append(folder)
    return "/".join([*kept, last])


def _row(data: Any, at: int) -> object:
    """Goes by exact types, since a subclass may read its rows in a way of its own."""
    kind, torch = type(data), sys.modules.get("torch")
    if kind in (list, tuple, range, np.ndarray, np.memmap) or (torch and kind is torch.Tensor):
        return data[at]
    if torch and kind is torch.utils.data.TensorDataset:
        return tuple(_row(it, at) for it in data.tensors)
    if torch and kind is torch.utils.data.Subset:
        inner: Any = _row(data.indices, at)
        return _row(data.dataset, int(inner))
    if torch and kind is torch.utils.data.ConcatDataset:
        which = bisect.bisect_right(data.cumulative_sizes, at)
        return _row(data.datasets[which], at - (data.cumulative_sizes[which - 1] if which else 0))
    raise _NotPlainError(f"a {kind.__name__} is no plain array, tensor or list")


def _values(part: Any, name: str, depth: int) -> Iterator[tuple[str, Any]]:
    """The texts, arrays and tensors in a row. None counts as an empty text. For anything else it gives the type."""
    torch = sys.modules.get("torch")
    if isinstance(part, UserDict):
        part = part.data
    elif dataclasses.is_dataclass(type(part)):
        part = {field.name: getattr(part, field.name, None) for field in dataclasses.fields(part)}
    # A short tuple of NumPy's numbers is what zip() makes of columns, each of which has a scale of its own.
    is_columns = isinstance(part, tuple) and len(part) < MOST_PARTS
    number = (int, float) if is_columns else (int, float, np.number)
    if isinstance(part, list | tuple) and all(isinstance(it, number) for it in part[:MOST_VALUES]):
        part = np.array(part[:MOST_VALUES])
    if isinstance(part, str | PurePath):
        yield name, str(part)[:MOST_VALUES]
    elif isinstance(part, bytes):
        yield name, np.frombuffer(part, np.uint8)
    elif isinstance(part, dict) and depth:
        for key, value in islice(dict.items(part), MOST_PARTS):
            yield from _values(value, f"{name}[{key!r}]", depth - 1)
    elif isinstance(part, list | tuple) and depth:
        for at, value in enumerate(part[:MOST_PARTS]):
            yield from _values(value, f"{name}[{at}]", depth - 1)
    elif isinstance(part, int | float | np.ndarray | np.generic) and np.asarray(part).dtype.kind in "biuf":
        yield name, np.asarray(part)
    elif torch and type(part) is torch.Tensor and _is_dense(part):
        yield name, part
    else:
        yield name, "" if part is None else type(part)


def _is_dense(tensor: Any) -> bool:
    is_odd = tensor.is_nested or tensor.is_quantized or tensor.is_meta or tensor.is_complex()
    return tensor.layout == sys.modules["torch"].strided and not is_odd


def _part(rows: list[Any]) -> _Part:
    sketches, precision = [], 0.0
    for row in rows:
        if isinstance(row, str):
            row = np.frombuffer(row.encode(errors="replace"), np.uint8)
        if isinstance(row, np.ndarray):
            precision = max(precision, float(np.finfo(row.dtype).eps) if row.dtype.kind == "f" else 0)
            values = row.flat[:MOST_VALUES]
        else:
            precision = max(precision, sys.modules["torch"].finfo(row.dtype).eps if row.is_floating_point() else 0)
            values = row.detach().reshape(-1)[:MOST_VALUES].cpu().double().resolve_neg().numpy()
        sketches.append(_sketch(values))
    # A sketch is kept as float32, so a finer type counts as exact.
    return _Part(np.array(sketches, np.float64), precision if precision > FLOAT_ERROR else 0)


def _sketch(values: NDArray[Any]) -> NDArray[np.float32]:
    """Each value is added to one of the sketch's, with a sign that follows from its place."""
    finite = np.nan_to_num(values.astype(np.float64), posinf=0, neginf=0).clip(-1e30, 1e30)
    mixed = np.arange(1, len(finite) + 1, dtype=np.uint64)
    for _ in range(3):
        mixed = (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xD1342543DE82EF95)
    signed = np.where(mixed >> np.uint64(63), -finite, finite)
    return np.bincount(np.arange(len(finite)) % SKETCH_VALUES, signed, SKETCH_VALUES).astype(np.float32)
