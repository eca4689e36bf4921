"""Rows to experiment on, and among them the odd ones: a wrong count may show only on a rare short row."""

import copy
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch

from .. import _core
from .probe import Probe, chance
from .source import Source

MOST_ODD_ROWS = 6
FEWEST_HASHED, MOST_HASHED = 16, 4096
"""Fewer values may repeat by chance. Of a longer tensor only about so many are read."""


class Examples:
    """Of a data set, or of a stream's latest rows."""

    def __init__(self, source: Source) -> None:
        self.source = source
        self.odd: list[int] = []
        """The numbers of the rows that are most unlike the others."""

    def pick(self, count: int) -> list[Any]:
        return self.source.fetch(chance.choices(range(len(self.source)), k=count))

    def pick_odd(self, most: int) -> list[Any]:
        """The first two, which are the shortest and the longest if lengths differ, and some of the others."""
        others = chance.sample(self.odd[2:], chance.randint(0, min(max(most - 2, 0), len(self.odd[2:]))))
        return self.source.fetch(self.odd[:2] + others) if self.odd else []

    def find_odd(self, probe: Probe, most_rows: int, most_s: float) -> None:
        """Looks through so many rows, or for so long, for those with the least and the most of each measure."""
        numbers = chance.sample(range(len(self.source)), min(most_rows, len(self.source)))
        with probe.seeded(0):
            self.odd = self.source.run(_odd_among, numbers, most_s)


def _odd_among(source: Source, numbers: Sequence[int], most_s: float) -> list[int]:
    extremes: dict[tuple[int, int], tuple[int, int]] = {}
    deadline = time.monotonic() + most_s
    for number in numbers:
        pair = 2 * source.fetch([number])
        try:
            batch = source.collate(pair)
        except Exception:
            # It may leave this row out, and have none left. Any other fault shows in the experiments.
            batch = None
        for place, measure in enumerate([*sizes(batch), *_paddings(batch)]):
            for sign in (1, -1):
                # Of equals the first stays, so a measure that never varies names only the first row.
                if sign * measure < extremes.setdefault((place, sign), (sign * measure, number))[0]:
                    extremes[place, sign] = sign * measure, number
        if time.monotonic() > deadline:
            break
    varying = [it for (place, sign), it in extremes.items() if it[0] != -extremes[place, -sign][0]]
    return list(dict.fromkeys(number for _, number in varying))[:MOST_ODD_ROWS]


def sizes(batch: object) -> list[int]:
    """The lengths of all its tensors' axes."""
    return [size for it in _arrays(batch) for size in it.shape]


def some_rows(batch: Any, count: int, places: list[int]) -> Any:
    """A batch of some of the `count` rows in this one. Raises `TypeError` unless each of its parts has one for each."""
    if isinstance(batch, torch.Tensor | np.ndarray) and batch.shape[:1] == (count,):
        return batch[places]
    if isinstance(batch, Mapping):
        parts: Any = copy.copy(batch)
        parts.update({key: some_rows(it, count, places) for key, it in batch.items()})
        return parts
    if isinstance(batch, list | tuple) and len(batch) == count and not any(True for _ in _arrays(batch)):
        return [batch[at] for at in places]
    if isinstance(batch, list | tuple):
        parts = [some_rows(it, count, places) for it in batch]
        return getattr(batch, "_make", type(batch))(parts)
    if batch is None or isinstance(batch, bool):
        return batch
    if isinstance(batch, int) and batch == count:
        return len(places)
    raise TypeError("the batch has a part that is not by rows")


def sum_of(batch: object) -> float:
    """Of the sizes of its tensors' finite floats."""
    floats = [it.detach().to_dense() for it in map(torch.as_tensor, _arrays(batch)) if it.is_floating_point()]
    return sum(float(it.cpu().double().nan_to_num(0.0, 0.0, 0.0).abs().sum()) for it in floats)


def hash_of(batch: object) -> int | None:
    """Of its tensors on the host, if they have enough values to tell it from another batch."""
    flats = [it.detach().reshape(-1) for it in map(torch.as_tensor, _arrays(batch)) if it.is_cpu and not it.is_sparse]
    if sum(map(len, flats)) < FEWEST_HASHED or any(it.is_complex() for it in flats):
        return None
    # Integers beyond 2^24 differ only as doubles.
    values = torch.cat([it[:: len(it) // MOST_HASHED | 1].double() for it in flats])
    return _core.fingerprint(np.from_dlpack(values).view(np.float32))


def _paddings(batch: object) -> Iterator[int]:
    """Padding, masks and ignored labels are zeros, negative integers, or a row's last value over and over."""
    for it in _arrays(batch):
        flat = torch.as_tensor(it).to_dense().reshape(-1)
        yield int((flat == 0).sum())
        if not flat.is_floating_point() and not flat.is_complex():
            yield from (int((flat.long() < 0).sum()), int((flat == flat[-1:]).sum()))


def _arrays(batch: object) -> Iterator[Any]:
    if isinstance(batch, Mapping | list | tuple):
        for it in batch.values() if isinstance(batch, Mapping) else batch:
            yield from _arrays(it)
    elif isinstance(batch, torch.Tensor) and not batch.is_nested:
        yield batch
    elif isinstance(batch, np.ndarray) and batch.dtype.kind in "biuf":
        yield batch.copy()
