"""Which way a trainer computes just now: a leaner one when memory runs out, and later the faster one again."""

import time
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from .passes import Way
from .terminal import say

_FIRST_RETRY_S, _LAST_RETRY_S = 600.0, 6 * 3600.0
"""Each try that fails costs a batch, and takes the memory from another program for a moment."""


class Ladder:
    """`leaner` gives the way after one, if there is any, and is told whether a pass must keep its rows."""

    def __init__(self, fastest: Way, leaner: Callable[[Way, bool], Way | None]) -> None:
        self.way = self._fastest = fastest
        self._leaner = leaner
        self._runs_size: int | None = None
        self._retry_at: float | None = None
        self._retry_s = _FIRST_RETRY_S

    def next_way(self, runs_size: int | None) -> Way:
        """For the next batch. If the run gives a size, its loss relates the rows, so they are all in one pass."""
        is_due = self._retry_at is not None and time.monotonic() >= self._retry_at
        if is_due or runs_size != self._runs_size:
            self.way = replace(self._fastest, batch_size=runs_size, rows=runs_size) if runs_size else self._fastest
            self._runs_size, self._retry_at = runs_size, None
        if is_due:
            self._retry_s = min(2 * self._retry_s, _LAST_RETRY_S)
            say(f"Trying {self.way} again.")
        return self.way

    def step_down(self) -> bool:
        """Memory has run out. Gives whether there is a leaner way."""
        self._retry_at = time.monotonic() + self._retry_s
        if (way := self._leaner(self.way, self._runs_size is not None)) is None:
            return False
        self.way = way
        say(f"The device ran out of memory. Going on with {way}.")
        return True

    def give_up(self, reason: str, **instead: Any) -> None:
        """Changes all ways for good."""
        self.way, self._fastest = replace(self.way, **instead), replace(self._fastest, **instead)
        say(f"{reason}. Going on with {self.way}.")
