"""A data set's fingerprint, by which a peer tells whether it has the organiser's rows in the organiser's order.

A hash would refuse sound loops, whose rows are augmented at random or rounded otherwise. So each part of a few rows is
reduced to a *sketch*, a short vector that keeps distances, and rows are read twice to see how much they vary by
themselves. See journal/bugs/wrong-01-data-sets-of-different-lengths.md.
"""

import base64
import dataclasses
import hashlib
import json
import os
import re
import sys
import warnings
from collections.abc import Iterator, Mapping, Sequence, Sized
from contextlib import suppress
from itertools import islice
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import isolation
from .errors import DataSetError
from .records import Values

FORMAT = "swarmstep fingerprint 1"
ROWS_READ = 32
SKETCH_VALUES = 32
MOST_PARTS = 8
"""Of a row, such as its image and its label."""
MOST_VALUES = 1 << 18
"""Of a part."""
MOST_FOREIGN_ROWS = ROWS_READ // 4
"""Augmentation that is fixed for each peer can make a few rows look like others."""
USUAL_SHARE = 0.9
"""Of the rows, whose changes between two readings set what is usual. The largest change would hide too much."""
ROUNDING = 0.02
"""The share of the usual distance between two rows that a narrower float type, or another decoder, may move one."""
MOST_SUM_WEIGHT = 10
"""In a second comparison no sum counts for more than so many usual ones. A column of times would hide the rest."""
FLOAT_ERROR = 1e-6
"""The share of a sum's size by which float32 arithmetic may move it."""
NARROW_FLOAT_ERROR = 2**-8
"""The same for bfloat16. Once the large sums are scaled down, room for their rounding no longer covers the rest."""
PATH = re.compile(r'.*[/\\]([^/\\<>"|\n]{0,254}[^/\\<>"|\s.!?])[/\\]?')
"""A line that ends in what may be a file's name. Only the name decides, so that the folder cannot."""
MOST_PATH_LENGTH = 4096

Sketches = dict[str, Values]
"""One reading of a row, by the names of its parts."""


def save_fingerprint(data: Sized, path: str | os.PathLike[str]) -> None:
    """Writes the file that `fingerprint` names in a run's TOML file.

    `data` is what the volunteers' loops give to `sampler` or `draw`. It replaces a file that this function wrote, and
    raises `FileExistsError` for any other.
    """
    if os.path.lexists(path) and not _is_fingerprint(path):
        raise FileExistsError(f"{os.fspath(path)} is there already, and is no fingerprint: remove it first")
    try:
        parts = _read(data, _rows(len(data)), may_change_it=not hasattr(os, "fork")) if _has_rows(data) else {}
    except OSError as error:
        raise DataSetError(
            f"these rows could not be read, as {error}. If they can be read only in this process, give this function "
            "and sampler() what they are made from, such as the list of their files"
        ) from error
    telling = [name for name, readings in parts.items() if _noise(readings, USUAL_SHARE) < _spread(readings[0])]
    if not telling:
        raise DataSetError(
            "these rows cannot be told apart, as they hold no numbers or text, are all alike, or change too much at "
            "each reading: give this function and sampler() what they are made from, such as the list of their files"
        )
    rotated = (_compare(np.roll(parts[name], 1, axis=1), parts[name])[1] for name in telling[:MOST_PARTS])
    if all(is_foreign.sum() <= MOST_FOREIGN_ROWS for is_foreign in rotated):
        warnings.warn("these rows are so alike that a peer with them in another order may not be refused", stacklevel=2)
    encoded = {name: base64.b64encode(parts[name].astype("<f4").tobytes()).decode() for name in telling[:MOST_PARTS]}
    with open(path, "w", encoding="utf-8") as file:
        json.dump({"format": FORMAT, "rows": len(data), "parts": encoded}, file)


def _is_fingerprint(path: str | os.PathLike[str]) -> bool:
    if not os.path.isfile(path):
        return False
    with open(path, "rb") as file:
        return FORMAT.encode() in file.read(64)


def check(fingerprint: str | None, data: Sized) -> None:
    """Raises `DataSetError` if `data` is plainly not the run's, and warns if it may not be."""
    if fingerprint is None or not _has_rows(data):
        return
    rows = _rows(len(data))
    try:
        ours = _read(data, rows)
    except Exception as error:
        # If the loop cannot read them either, it will say so itself.
        return warnings.warn(f"the data set was not compared with the run's: {error}", stacklevel=3)
    theirs = {name: text for name, text in json.loads(fingerprint)["parts"].items() if name in ours}
    if not theirs:
        return warnings.warn("the data set was not compared with the run's: its rows have other parts", stacklevel=3)
    doubt = None
    for name, text in theirs.items():
        runs = np.frombuffer(base64.b64decode(text), "<f4").reshape(ours[name].shape).astype(np.float64)
        differs, is_foreign = _compare(ours[name], runs)
        # Some data sets give a blank for a row that they cannot read, as may happen in the child alone.
        if is_foreign.sum() > MOST_FOREIGN_ROWS and _spread(ours[name][0]) > 0:
            raise DataSetError(
                f"{is_foreign.sum()} of the {ROWS_READ} rows that were compared are not the run's, such as "
                f"data[{rows[is_foreign.argmax()]}]{name}: every peer needs the organiser's data in the same order. If "
                "you have that, and change the rows on purpose, pass them here as they were before the change"
            )
        if differs.any():
            doubt = f"some rows differ from the run's, such as data[{rows[differs.argmax()]}]{name}"
    if doubt:
        warnings.warn(f"{doubt}: check that you have the organiser's data in the same order", stacklevel=3)


def _compare(ours: NDArray[np.float64], runs: NDArray[np.float64]) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """For each row, whether it differs from the run's by far more than chance explains, and whether it is foreign.

    A foreign row differs by more than most do between two readings, and is no nearer to the run's than to another.
    """
    # A label or a token is one whole number. Nothing rounds it, and the next is as unlike it as any other.
    is_exact = not runs[..., 1:].any() and not (runs % 1).any()
    # Large sums may hide the others, or may be all that tells rows apart, so both ways are tried.
    scales = [(np.ones(SKETCH_VALUES), FLOAT_ERROR), (_weights(runs[0]), NARROW_FLOAT_ERROR)]
    ways = [_compare_once(ours * weights, runs * weights, is_exact, error) for weights, error in scales]
    differs, is_foreign = max(ways, key=lambda it: (it[1].sum() > MOST_FOREIGN_ROWS, it[0].any()))
    return differs, is_foreign


def _compare_once(
    ours: NDArray[np.float64], runs: NDArray[np.float64], is_exact: bool, error: float
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    # From each of our rows to each of the run's, by their nearest readings.
    distances = np.linalg.norm(ours[:, None, :, None] - runs[None, :, None, :], axis=-1).min(axis=(0, 1))
    own = distances.diagonal().copy()
    np.fill_diagonal(distances, np.inf)
    usual, most = (max(_noise(ours, share), _noise(runs, share)) for share in (USUAL_SHARE, 1))
    rounding = (0 if is_exact else ROUNDING * _spread(runs[0])) + error * np.abs(runs).max()
    return own > 2 * most + rounding, (own > usual + rounding) & (is_exact | (distances.min(axis=1) <= own))


def _weights(sketches: NDArray[np.float64]) -> NDArray[np.float64]:
    """Scales down the sums whose room for rounding is far above the usual. None is scaled up, with its rounding."""
    spreads = np.abs(sketches[:, None] - sketches).mean(axis=(0, 1))
    if not spreads.any():
        return np.ones(SKETCH_VALUES)
    sizes = spreads + NARROW_FLOAT_ERROR / ROUNDING * np.abs(sketches).max(axis=0)
    most = MOST_SUM_WEIGHT * np.quantile(sizes[spreads > 0], 0.5, method="lower")
    return np.asarray(most / np.maximum(sizes, most))


def _noise(readings: NDArray[np.float64], share: float) -> float:
    """The most that this share of the rows have moved between two readings."""
    return float(np.quantile(np.linalg.norm(readings[0] - readings[1], axis=-1), share))


def _spread(sketches: NDArray[np.float64]) -> float:
    """The mean distance between two rows."""
    return float(np.linalg.norm(sketches[:, None] - sketches, axis=-1).mean())


def _has_rows(data: Sized) -> bool:
    """A range stands for a length alone."""
    return hasattr(data, "__getitem__") and not isinstance(data, range)


def _rows(count: int) -> list[int]:
    """The rows to read, twice over: one from each of so many equal stretches, at a place that follows no period."""
    places = [int.from_bytes(hashlib.sha256(bytes([at])).digest()[:8], "little") for at in range(ROWS_READ)]
    return 2 * [(at * count + place % count) // ROWS_READ for at, place in enumerate(places)]


def _parts(readings: list[Sketches]) -> dict[str, NDArray[np.float64]]:
    """The sketches of each part that all rows have, by reading and by row."""
    names = [name for name in readings[0] if all(name in it for it in readings)]
    return {name: np.array([it[name] for it in readings], np.float64).reshape(2, ROWS_READ, -1) for name in names}


def _read(data: Any, rows: list[int], may_change_it: bool = False) -> dict[str, NDArray[np.float64]]:
    """Reads rows in a forked child, unless no code of the user's would run. A child could not read those on a GPU."""
    torch = sys.modules.get("torch")
    if may_change_it or type(data) in (np.ndarray, *([torch.Tensor, torch.utils.data.TensorDataset] if torch else [])):
        return _parts([sketch(data[row]) for row in rows])
    return _parts(isolation.map_in_child(lambda row: sketch(data[row]), rows))


def sketch(row: object) -> Sketches:
    """Each value of a part is added to one of the sketch's, with a sign that follows from its place."""
    sketches = {}
    for name, values in islice(_values(row, "", depth=4), 4 * MOST_PARTS):
        finite = np.nan_to_num(values[:MOST_VALUES].astype(np.float64), posinf=0, neginf=0).clip(-1e30, 1e30)
        mixed = np.arange(1, len(finite) + 1, dtype=np.uint64)
        for _ in range(3):
            mixed = (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xD1342543DE82EF95)
        signed = np.where(mixed >> np.uint64(63), -finite, finite)
        sketches[name] = np.bincount(np.arange(len(finite)) % SKETCH_VALUES, signed, SKETCH_VALUES).astype(np.float32)
    return sketches


def _values(part: Any, name: str, depth: int) -> Iterator[tuple[str, NDArray[Any]]]:
    """The numbers and the text in a row, as flat arrays. Anything else is left out."""
    if isinstance(part, os.PathLike):
        part = os.fsdecode(part)
    if isinstance(part, str):
        if len(part) <= MOST_PATH_LENGTH and (path := PATH.fullmatch(part)):
            # Each machine has the files in a folder of its own.
            part = path[1]
        part = part[:MOST_VALUES].encode(errors="replace")
    if isinstance(part, bytes):
        part = np.frombuffer(part, np.uint8)
    elif (torch := sys.modules.get("torch")) and isinstance(part, torch.Tensor):
        if part.layout != torch.strided or part.is_complex():
            return
        part = part.detach().reshape(-1)[:MOST_VALUES].cpu().double().numpy()
    elif dataclasses.is_dataclass(part):
        part = {field.name: getattr(part, field.name) for field in dataclasses.fields(part)}
    if isinstance(part, Mapping):
        inner = [(f"{name}[{key!r}]", value) for key, value in islice(part.items(), 4 * MOST_PARTS)]
    elif isinstance(part, Sequence) and not all(isinstance(it, int | float) for it in islice(part, MOST_VALUES)):
        inner = [(f"{name}[{at}]", value) for at, value in enumerate(islice(part, 4 * MOST_PARTS))]
    else:
        inner = []
        with suppress(TypeError, ValueError):
            if (values := np.asarray(part)).dtype.kind in "biuf":
                yield name, values.reshape(-1)
    for inner_name, value in inner if depth else []:
        yield from _values(value, inner_name, depth - 1)
