"""Compares what the ranks have divided their sums by, since one rank's loss may not show whose count that is."""

from collections.abc import Sequence
from typing import NamedTuple

_MOST_DOUBTS = 4
"""The ranks' own counts may be equal by chance in so many first steps."""


class Divisor(NamedTuple):
    """A step's weight, if its loss is made of divided sums."""

    weight: float
    summed: float
    """How many of the sums' values seem to count. NaN if that is not known."""
    is_times_ranks: bool
    """Whether the loss is multiplied by the number of ranks, and does not show why."""
    is_share: bool
    """Whether the rank has seen that the count is of all ranks, and weighs by its share."""


class RankCounts:
    """Every rank gives it the same, and so gets the same answers."""

    def __init__(self) -> None:
        self._are_own, self._doubts = False, 0

    @property
    def is_sure(self) -> bool:
        """Whether too many steps have been in doubt for that to be chance."""
        return self._doubts > _MOST_DOUBTS

    def may_be_of_all(self, divisors: Sequence[Divisor]) -> bool:
        """Takes in a step. Whether each rank may weigh by the count of them all."""
        if any(it.is_share for it in divisors):
            self._doubts += (is_in_doubt := not all(it.is_share for it in divisors))
            return is_in_doubt
        if self._are_own or len(divisors) < 2:
            return not self._are_own and any(it.is_times_ranks for it in divisors)
        counts = {it.weight for it in divisors}
        is_total = counts == {sum(it.summed for it in divisors)}
        self._are_own = len(counts) > 1 or not (is_total or any(it.is_times_ranks for it in divisors))
        self._doubts += not self._are_own
        return not self._are_own
