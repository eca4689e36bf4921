"""Shows a volunteer what a run will do on their machine, and asks once for the run and for each of its scripts."""

import json
import tempfile
from argparse import ArgumentTypeError
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .. import _core
from ..errors import JobError
from . import options
from .description import Job, Script
from .terminal import ask, can_ask, say, size

CONSENT_FILE = "consent.json"


@dataclass(frozen=True)
class Preview:
    """A run as its signed charter describes it. See crates/python/src/jobs.rs."""

    name: str
    run: str
    organiser: str
    job: str | None
    """The one in force. An amendment may have replaced its script or its sources."""
    job_name: str
    """The word `first` for the charter's own, or else the SHA-256 of the text that has replaced that part."""
    has_old_loop: bool
    folder: str
    parameters: int
    target: int
    state_bytes: int
    memory_bytes: int
    """The peer's, beside what training takes."""
    is_traffic_known: bool
    """If not, the next two are the most that an amendment could make them."""
    epoch_bytes: int
    monthly_bytes: int
    max_monthly_bytes: int | None
    """The cap that the folder remembers, or 0 if that has been lifted."""
    is_closed: bool
    has_local_steps: bool = False
    inner_bytes: int = 0
    """What local steps need on the model's device, beyond what an epoch's sum would."""


def describe(preview: Preview, job: Job) -> None:
    say(f'The run "{preview.name}" ({preview.run:.8}) is signed by the organiser who made your invitation,')
    say(f"whose key is {preview.organiser}.")
    if isinstance(job, Script):
        name = job.name if preview.job_name == "first" else f"a new one in place of {job.name}"
        say(f"  It runs the organiser's own program, {name}, which can do anything on this machine that you can.")
        say(f"  The program's SHA-256 is {job.digest}.")
    else:
        index, kind = job.index, job.config.get("model_type")
        say(f"  It trains a {kind} language model of {preview.parameters:,} parameters. None of their code is run.")
        say(f"  Its text is read {size(index.shard_bytes(0))} at a time, from {' or '.join(job.sources)}.")
    if _agreed_cap(preview) is None:
        moved = f"{'about' if preview.is_traffic_known else 'up to'} {size(preview.epoch_bytes)}"
        say(f"  Joining downloads {size(preview.state_bytes)}. Each epoch then moves {moved}.")
        say(f"  Around the clock that can be {size(preview.monthly_bytes)} a month, and more on a fast link.")
        if preview.has_local_steps:
            say("  It should be far less: an epoch here has many steps, and may take many minutes.")
        say("  If the organiser changes the settings later, it can be ten times as much. A monthly cap still holds.")
    say(f"  Its files go in {preview.folder}.")


def obtain(preview: Preview, job: Job, yes: bool, allowed_scripts: list[str], cap: int | None) -> int:
    """Raises unless the volunteer agrees, or has before. Gives the monthly cap in bytes, which is 0 for none."""
    agreed_cap = _agreed_cap(preview)
    if cap is None:
        cap = agreed_cap if preview.max_monthly_bytes is None else preview.max_monthly_bytes
    if not is_given(preview, job, yes, allowed_scripts):
        _ask_to_join(job, has_cap=cap is not None)
    return _ask_for_cap() if cap is None else cap


def is_given(preview: Preview, job: Job, yes: bool, allowed_scripts: list[str]) -> bool:
    """Other sources for a model's shards need no new consent, since the shards' hashes stay."""
    if isinstance(job, Script):
        return job.digest in allowed_scripts or preview.job_name in _agreed_jobs(preview)
    return yes or has_joined(preview)


def has_joined(preview: Preview) -> bool:
    return _agreed_cap(preview) is not None


def record(preview: Preview, cap: int) -> None:
    """The cap is here too, for a folder that has lost its own record of it."""
    jobs = _agreed_jobs(preview)
    if cap != _agreed_cap(preview) or preview.job_name not in jobs:
        jobs = sorted({*jobs, preview.job_name})
        _write(Path(preview.folder), {"run": preview.run, "max_monthly_bytes": cap, "jobs": jobs})


def change_cap(folder: Path, cap: int) -> None:
    """Without this, the cap that was first agreed to would come back once it is lifted."""
    with suppress(OSError, TypeError, ValueError):
        _write(folder, json.loads((folder / CONSENT_FILE).read_text()) | {"max_monthly_bytes": cap})


def _write(folder: Path, consent: dict[str, Any]) -> None:
    _core.replace_file(str(folder / CONSENT_FILE), json.dumps(consent))


def _agreed(preview: Preview) -> tuple[int | None, list[str]]:
    """The cap, and the names of the jobs. The run's id is the hash of its charter, and so of its first job."""
    with suppress(OSError, KeyError, TypeError, ValueError):
        if (kept := json.loads(Path(preview.folder, CONSENT_FILE).read_text()))["run"] == preview.run:
            return int(kept["max_monthly_bytes"]), list(kept.get("jobs", ["first"]))
    return None, []


def _agreed_cap(preview: Preview) -> int | None:
    return _agreed(preview)[0]


def _agreed_jobs(preview: Preview) -> list[str]:
    return _agreed(preview)[1]


def _ask_to_join(job: Job, has_cap: bool) -> None:
    if isinstance(job, Script):
        with tempfile.NamedTemporaryFile(prefix="swarmstep-", suffix=".py.txt", delete=False) as copy:
            copy.write(job.text.encode())
        say(f"Read the program first: a copy is in {copy.name}")
    if not can_ask():
        flag = f"--allow-script {job.digest}" if isinstance(job, Script) else "--yes"
        more = "" if has_cap else ", and a cap with --max-monthly"
        raise JobError(f"there is no terminal to ask at: to agree, give {flag}{more}")
    if ask("Take part? [y/N]").lower() not in ("y", "yes"):
        raise JobError("you did not agree, so nothing was run")


def _ask_for_cap() -> int:
    if not can_ask():
        raise JobError("there is no terminal to ask at: give --max-monthly a size, such as 500GB, or the word none")
    while True:
        try:
            return options.cap(ask("How much data may it move in a month? Type a size, such as 500GB, or none:"))
        except ArgumentTypeError as error:
            say(f"Please {error}.")
