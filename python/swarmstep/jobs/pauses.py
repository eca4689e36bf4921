"""`swarmstep pause` and `resume`, chosen hours, and stepping aside. `absence` leaves the run for a long pause."""

import argparse
import math
import os
import re
import time
from collections.abc import Callable
from contextlib import suppress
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
_DAY_S = 60 * _MINUTES_PER_DAY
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

    def __init__(self, were_busy: bool = False) -> None:
        self._looked_at, self._others_s = time.monotonic(), _others_cpu_s()
        self._busy_at = self._looked_at if were_busy else -math.inf
        self._busy_since = -math.inf

    def busy_for_s(self) -> float | None:
        if (now := time.monotonic()) - self._looked_at >= _LOOK_EVERY_S:
            before_s, self._others_s = self._others_s, _others_cpu_s()
            if self._others_s - before_s > _BUSY_CORES * (now - self._looked_at):
                self._busy_since = self._busy_since if now - self._busy_at < _QUIET_S else now
                self._busy_at = now
            self._looked_at = now
        return now - self._busy_since if now - self._busy_at < _QUIET_S else None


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
        return (until := self.until()) and f"Paused until {until}."

    def until(self, least_s: float = 0) -> str | None:
        """What ends the pause, if there is one that has lasted so long. One outside the hours always has."""
        with suppress(OSError):
            if abs(time.time() - (self.folder / PAUSE_FILE).stat().st_mtime) >= least_s:
                return "`swarmstep resume`"
        if self.hours and not self.hours.include(datetime.now()):
            return f"{self.hours.start // 60:02}:{self.hours.start % 60:02}"
        if self.others and (busy_s := self.others.busy_for_s()) is not None and busy_s >= least_s:
            return "other programs have been quiet for a minute"
        return None


def trainers_folder(given: Path | None) -> Path:
    folder = given or Path(_core.default_folder())
    if not (folder / CONSENT_FILE).exists():
        raise JobError(f"`swarmstep train` has not run in {folder}: run it first, or name its folder with --dir")
    return folder


def _parser(command: str, purpose: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(f"swarmstep {command}", description=purpose)
    parser.add_argument("--dir", type=Path, help="the peer's folder [default: that of the one run you have joined]")
    return parser


def pause(words: list[str]) -> None:
    parser = _parser("pause", "Have `train` stop computing. After five minutes it leaves the run, and frees the card.")
    parser.add_argument("--leave", action="store_true", help="do that at once")
    given = parser.parse_args(words)
    if not (path := trainers_folder(given.dir) / PAUSE_FILE).exists():
        path.touch()
    if given.leave:
        # The file's age is the pause's.
        os.utime(path, (time.time() - _DAY_S,) * 2)
    when = "now" if given.leave else "in five minutes, or now if its job is a script"
    say(f"Training stops until `swarmstep resume`. The peer leaves the run and frees its memory {when}.")


def resume(words: list[str]) -> None:
    given = _parser("resume", "Have `train` compute again.").parse_args(words)
    (trainers_folder(given.dir) / PAUSE_FILE).unlink(missing_ok=True)
    say("The pause is over.")
