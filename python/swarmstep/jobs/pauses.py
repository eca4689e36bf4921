"""`swarmstep pause` and `resume`, chosen hours, and stepping aside. Only computing stops: the peer keeps up."""

import argparse
import math
import re
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from .. import _core
from ..errors import JobError
from .consent import CONSENT_FILE
from .terminal import say

PAUSE_FILE = "paused"
_POLL_S = 0.25
_MINUTES_PER_DAY = 24 * 60
_BUSY_CORES = 0.5
_LOOK_EVERY_S = 3
_QUIET_S = 60


class Hours(NamedTuple):
    """A part of each day, in minutes of local time. It may cross midnight."""

    start: int
    end: int

    def include(self, moment: datetime) -> bool:
        since_start = (60 * moment.hour + moment.minute - self.start) % _MINUTES_PER_DAY
        return since_start < ((self.end - self.start) % _MINUTES_PER_DAY or _MINUTES_PER_DAY)


def hours(text: str) -> Hours:
    clock = r"(\d\d?)(?::([0-5]\d))?"
    if found := re.fullmatch(f"{clock}-{clock}", text):
        start, end = (60 * int(found[at]) + int(found[at + 1] or 0) for at in (1, 3))
        if start != end and max(start, end) <= _MINUTES_PER_DAY:
            return Hours(start, end)
    raise argparse.ArgumentTypeError("give two times of day, such as 22-7 or 22:30-06:45")


class OtherPrograms:
    """Takes the machine to be in its owner's use while other programs keep its processor busy."""

    def __init__(self) -> None:
        self._looked_at, self._others_s, self._busy_at = time.monotonic(), _others_cpu_s(), -math.inf

    def are_busy(self) -> bool:
        if (now := time.monotonic()) - self._looked_at >= _LOOK_EVERY_S:
            before_s, self._others_s = self._others_s, _others_cpu_s()
            if self._others_s - before_s > _BUSY_CORES * (now - self._looked_at):
                self._busy_at = now
            self._looked_at = now
        return now - self._busy_at < _QUIET_S


def _others_cpu_s() -> float:
    """The processor time of all other processes so far. The kernel's is left out, as it has the peer's traffic."""
    import psutil  # type: ignore[import-untyped,unused-ignore]

    # Linux counts a process of lowered priority apart.
    whole = psutil.cpu_times()
    return float(whole.user + getattr(whole, "nice", 0) - psutil.Process().cpu_times().user)


class Pauses(NamedTuple):
    folder: Path
    hours: Hours | None
    others: OtherPrograms | None

    def wait(self, rest: Callable[[], bool] = lambda: True) -> bool:
        """Returns once training may go on, with whether it had to wait. A false `rest()` ends the wait."""
        told = None
        while reason := self.reason():
            if reason != told:
                say(told := reason)
            if not rest():
                return True
            time.sleep(_POLL_S)
        if told:
            say("Training again.")
        return told is not None

    def reason(self) -> str | None:
        if (self.folder / PAUSE_FILE).exists():
            return "Paused until `swarmstep resume`."
        if self.hours and not self.hours.include(datetime.now()):
            return f"Paused until {self.hours.start // 60:02}:{self.hours.start % 60:02}."
        if self.others and self.others.are_busy():
            return "Paused until other programs have been quiet for a minute."
        return None


def trainers_folder(given: Path | None) -> Path:
    folder = given or Path(_core.default_folder())
    if not (folder / CONSENT_FILE).exists():
        raise JobError(f"`swarmstep train` has not run in {folder}: run it first, or name its folder with --dir")
    return folder


def _pause_file(command: str, purpose: str, words: list[str]) -> Path:
    parser = argparse.ArgumentParser(f"swarmstep {command}", description=purpose)
    parser.add_argument("--dir", type=Path, help="the peer's folder [default: that of the one run you have joined]")
    return trainers_folder(parser.parse_args(words).dir) / PAUSE_FILE


def pause(words: list[str]) -> None:
    _pause_file("pause", "Have `train` stop computing, while its peer keeps up with the run.", words).touch()
    say("A language model's training stops after its batch, until `swarmstep resume`. An organiser's script does not.")


def resume(words: list[str]) -> None:
    _pause_file("resume", "Have `train` compute again.", words).unlink(missing_ok=True)
    say("The pause is over.")
