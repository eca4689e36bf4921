"""`swarmstep pause` and `resume`, and chosen hours. Only computing stops: the peer keeps up, so going on is free."""

import argparse
import re
import time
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


class Pauses(NamedTuple):
    folder: Path
    hours: Hours | None

    def wait(self) -> bool:
        """Returns once training may go on, with whether it had to wait."""
        told = None
        while reason := self._reason():
            if reason != told:
                say(told := reason)
            time.sleep(_POLL_S)
        if told:
            say("Training again.")
        return told is not None

    def _reason(self) -> str | None:
        if (self.folder / PAUSE_FILE).exists():
            return "Paused until `swarmstep resume`."
        if self.hours and not self.hours.include(datetime.now()):
            return f"Paused until {self.hours.start // 60:02}:{self.hours.start % 60:02}."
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
