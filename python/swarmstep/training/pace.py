"""How many samples go into each of a trainer's local steps, so that any trainer takes about the run's number."""

FORECAST_SLACK = 0.8
"""A forecast is of when uploads end, so a trainer may have only this share of its time to compute in."""
SHORTEST_FORECAST_S = 3.0
"""Shorter epochs end at the peers' quotas, and their forecasts come too late to say much."""
MOST_UNEVEN = 2.0
"""To make up for a wrong guess, a step may be so many times as large or as small as the epoch's mean."""
DOUBLING_STEPS = 1 / 8
"""Steps beyond the run's number double in size after each such share of it, so that they stay few."""
FEWEST_ROWS = 2
"""Many programs squeeze a batch of one."""


class Pace:
    """Of one epoch, which began at `now_s`. At first the trainer is expected to compute its `usual` samples."""

    def __init__(self, steps: int, target: int, usual: float, now_s: float) -> None:
        self._aim, self._target, self._usual, self._began_s = steps, target, usual, now_s
        self.steps = self.samples = 0
        self.waiting = 0
        """The samples of the step that has not been taken yet."""
        self.each = usual / steps
        """How many that step should have."""

    def plan(self, due_in_s: float | None, now_s: float) -> None:
        """Before each batch. `due_in_s` is how long the epoch is forecast to take more."""
        left, spent_s = max(self._usual - self.samples, 0.0), now_s - self._began_s
        if due_in_s is not None and self.samples and spent_s > 0 and spent_s + due_in_s > SHORTEST_FORECAST_S:
            most = min(self.samples / spent_s * due_in_s, max(self._target - self.samples, 0))
            left = min(max(left, FORECAST_SLACK * most), most)
        mean, steps_left = max((self.samples + left) / self._aim, 1.0), self._aim - self.steps
        if steps_left > 0:
            self.each = min(max((self.waiting + left) / steps_left, mean / MOST_UNEVEN), mean * MOST_UNEVEN)
        else:
            self.each = mean * 2 ** (-steps_left / (DOUBLING_STEPS * self._aim))

    def add(self, samples: int) -> bool:
        """Counts a batch, and says whether it ends a step."""
        self.samples, self.waiting = self.samples + samples, self.waiting + samples
        return self.waiting + samples / 2 >= self.each

    def note_step(self) -> None:
        self.steps, self.waiting = self.steps + 1, 0

    @property
    def progress(self) -> float:
        """How much of the epoch's part of the schedule lies behind the next step."""
        return min((self.steps + 1) / self._aim, 1.0)


def fitted(batch_size: int, step_rows: float) -> int:
    """Halves a batch that is larger than a step. So a compiled model meets few sizes."""
    while batch_size > step_rows * 2**0.5 and batch_size // 2 >= FEWEST_ROWS:
        batch_size //= 2
    return batch_size
