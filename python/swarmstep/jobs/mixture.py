"""A job's rows from all its data sets. It follows the organiser's changes to those and to their sources as it goes."""

import json
import time
from collections.abc import Sequence
from itertools import groupby
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from .. import _core
from . import cache, sources
from .cache import Shards
from .description import Index, LanguageModel
from .sources import Unavailable
from .terminal import say

_MAX_ROWS = 1 << 48
"""A row's number is its data set's times this, plus its own, as in crates/protocol/src/types/charter/mixture.rs."""
_LOOK_EVERY_S, _LOOK_IN_TROUBLE_EVERY_S = 20, 1
_LONGEST_UNREPORTED_S = 10
_LOSS_REPORTED_FOR_S = 60


class Mixture:
    """As `Shards`, for the peer in `folder`. Its `own` places are tried before the run's."""

    def __init__(self, job: LanguageModel, own: Sequence[str], folder: Path, limit_bytes: int) -> None:
        self._own, self._folder, self._limit_bytes = own, folder, limit_bytes
        self._sets = {0: _DataSet(0, job.sources, job.index)}
        self._looked_at = -float("inf")
        # The data set for which `rows` last failed, and since when it has done nothing else.
        self._wanted, self._failing_since = 0, float("inf")
        self._lost: tuple[int, float] | None = None
        self._open(0)

    def rows(self, numbers: Sequence[int]) -> NDArray[np.int64] | None:
        now, parts = time.monotonic(), []
        if now >= self._looked_at + (_LOOK_IN_TROUBLE_EVERY_S if self._failing_since < now else _LOOK_EVERY_S):
            self._look()
        for number, some in groupby(numbers, lambda it: it // _MAX_ROWS):
            shards = self._open(number)
            if shards is None or (rows := shards.rows([it % _MAX_ROWS for it in some])) is None:
                self._wanted, self._failing_since = number, min(self._failing_since, now)
                return None
            parts.append(rows)
        self._failing_since = float("inf")
        return np.concatenate(parts)

    def is_outage(self) -> bool:
        """To leave a data set's rows out in an outage would change the mixture, so it waits for any of them."""
        wanted = self._sets.get(self._wanted)
        if wanted is None or (wanted.is_drawn and (wanted.shards is None or wanted.shards.is_outage())):
            return True
        self._failing_since = float("inf")
        if wanted.is_drawn:
            self._lost = self._wanted, time.monotonic()
        return False

    def shortage(self) -> tuple[int, bool] | None:
        """The data set of which the organiser should know that it lacks some, and whether it waits for that."""
        if time.monotonic() >= self._failing_since + _LONGEST_UNREPORTED_S:
            return self._wanted, True
        return (
            (self._lost[0], False) if self._lost and time.monotonic() < self._lost[1] + _LOSS_REPORTED_FOR_S else None
        )

    def _look(self) -> None:
        self._looked_at = time.monotonic()
        for number, told in enumerate(json.loads(_core.data_sets(str(self._folder)))):
            known, places = self._sets.get(number), list(dict.fromkeys(told["sources"]))
            if number and told["index"] is None:
                continue
            if known is None or known.digest != told["index"]:
                known = self._sets[number] = _DataSet(number, [], None, told["index"])
                # The cache is shared out anew.
                for other in self._sets.values():
                    other.shards = None
            # The peer may have yet to fetch the text that names them.
            if places and places != known.sources:
                say(f"The organiser has data set {number + 1} read from {' or '.join(places)}.")
                known.sources, known.shards, known.retries = places, None, cache.Backoff()
            known.is_drawn = told["is_drawn"]

    def _open(self, number: int) -> Shards | None:
        if (data := self._sets.get(number)) is None:
            return None
        if data.shards is None and (index := data.find_index(self._own)) is not None:
            everywhere = [*self._own, *(place for it in self._sets.values() for place in it.sources)]
            folder, room = cache.folder_in(self._folder, everywhere), self._limit_bytes // len(self._sets)
            data.shards = Shards(index, [*self._own, *data.sources], folder, room)
        return data.shards


class _DataSet:
    def __init__(self, number: int, sources: list[str], index: Index | None, digest: str | None = None) -> None:
        """An amendment has only the `digest` of an index, which is beside the shards."""
        self._number, self._index, self.sources, self.digest = number, index, sources, digest
        self.shards: Shards | None = None
        self.is_drawn, self.retries = True, cache.Backoff()

    def find_index(self, own: Sequence[str]) -> Index | None:
        if self._index is not None or not self.sources or not self.retries.is_over():
            return self._index
        problems = []
        for source in *own, *self.sources:
            try:
                self._index = sources.read_index(str(self.digest), source)
                return self._index
            except Unavailable as problem:
                problems.append(f"{source}: {problem}")
                self.retries.until = max(self.retries.until, time.monotonic() + (problem.wait_s or 0))
        if self.retries.is_over():
            self.retries.fail()
        say(f"Waiting for the index of data set {self._number + 1} ({'; '.join(problems)}).")
        return None
