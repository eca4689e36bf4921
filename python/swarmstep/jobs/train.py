"""`swarmstep train`: shows a run's job, asks, and trains."""

import argparse
import copy
import functools
import gc
import json
import math
import os
import sys
from collections.abc import Callable
from contextlib import nullcontext
from importlib.util import module_from_spec, spec_from_file_location
from pathlib import Path

from .. import _core
from ..errors import JobChangedError, JobError, LossError, MonthlyCapError, NoRouteError, StoppedError
from . import consent, description, extras, options, pauses, standby, synced
from .absence import LONG_PAUSE_S, Absence, AwayError
from .consent import Preview
from .description import LanguageModel, Script
from .restart import Restart
from .terminal import can_ask, first_line, say

_SCRIPT_MODULE = "organisers_script"
_HELD_JOB = "SWARMSTEP_JOB"
"""A peer that starts with this in its environment leaves, with `JobChangedError`, once the run has another job."""
_CACHE_BYTES = 2_000_000_000
_MODELS_OPTIONS = "step_aside", "device", "batch_size", "shards", "until_epoch", "held_out"


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("swarmstep train", description="Train for a run: all it takes is the invitation.")
    add = parser.add_argument
    add("invitation", nargs="?", help="or a file that holds it [default: $SWARMSTEP_INVITATION, or the folder's]")
    add("--dir", help="the peer's folder [default: one for the run, among your application data]")
    add("--yes", action="store_true", help="agree without being asked, unless the job is the organiser's own script")
    agrees = "agree to run the organiser's script, if it has this hash; may be repeated"
    add("--allow-script", action="append", default=[], metavar="SHA256", help=agrees)
    add("--hours", type=pauses.hours, metavar="FROM-TO", help="take part only then, such as 22-7, in local time")
    add_limits(parser)
    add = parser.add_argument_group("for a language model").add_argument
    # It gives the owner the machine back, so turn it on for a desktop. Off because a machine that is always a little
    # busy would never train. See journal/one-command.md.
    add("--step-aside", action="store_true", help="do not compute while other programs use over half a core")
    add("--device", help="such as cpu or cuda:1 [default: the best that there is]")
    add("--batch-size", type=options.count, metavar="ROWS", help="[default: it finds one that fits]")
    add("--shards", action="append", metavar="PLACE", help="a folder or URL to try before the run's own")
    add("--until-epoch", type=options.count, metavar="EPOCH", help="leave once the run is there [default: never]")
    add("--held-out", type=Path, metavar="DIR", help="shards of other text, whose loss every dashboard then shows")
    add("--evaluate-every", type=options.count, default=20, metavar="EPOCHS", help="with --held-out [default: 20]")
    add = parser.add_argument_group("the network, as for `swarmstep join`").add_argument
    add("--listen", metavar="IP:PORT")
    add("--public-address", metavar="IP:PORT")
    add("--peer", action="append", default=[], metavar="HOST:PORT")
    add("--no-upnp", action="store_true")
    return parser


def add_limits(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("limits, which the folder remembers").add_argument
    add("--max-monthly", type=options.cap, metavar="SIZE", help="data sent and received, such as 500GB, or none")
    add("--month-starts", type=options.day, metavar="DAY", help="when your provider's month does [default: 1]")
    add("--max-upload", type=options.speed, metavar="SPEED", help="such as 10Mbit/s or 2MB/s, or none")
    add("--history", type=options.cap, metavar="SIZE", help="the disk for older checkpoints, or none [default: 16GB]")
    add("--cache", type=options.cap, metavar="SIZE", help="the disk for shards, or none [default: 2GB]")


def keep_limits(given: argparse.Namespace, invitation: str | None, folder: Path, no_upnp: bool = False) -> bool:
    """Has a folder that exists remember the limits that were given. Gives whether it does."""
    are_kept = _keep_limits(given, invitation, folder, no_upnp)[0]
    if are_kept and given.max_monthly is not None:
        consent.change_cap(folder, given.max_monthly)
    return are_kept


def _keep_limits(
    given: argparse.Namespace, invitation: str | None, folder: Path, no_upnp: bool
) -> tuple[bool, int | None]:
    limits = given.max_upload, given.max_monthly, given.month_starts, given.history, given.cache
    return _core.keep_limits(invitation, str(folder), *limits, no_upnp)


def main(words: list[str]) -> None:
    parser, restart = make_parser(), Restart(words)
    given = parser.parse_args(words)
    job_name, absence = None, None
    if restart.folder is not None:
        _leave_to_folder(given, restart.folder)
        absence = Absence(_pauses(given, Path(restart.folder), has_been_away=True), None)
    # First of all, since anything after it may fail.
    elif ((folder := Path(given.dir or _core.default_folder(given.invitation))) / "invitation").exists():
        keep_limits(given, given.invitation, folder, given.no_upnp)
    while True:
        if absence is not None:
            absence.wait()
        say("Looking for the run...")
        try:
            preview = _core.preview(given.invitation, given.dir, given.listen, given.peer, job_name)
        except ValueError as error:
            parser.error(f"--listen or --peer: {error}")
        try:
            is_replaced, is_back = job_name is not None, absence is not None
            if (absence := _take_part(Preview(**json.loads(preview)), copy.copy(given), is_replaced, is_back)) is None:
                return
            if absence.cap is None:
                restart.attempt(absence.pauses.folder)
                _leave_to_folder(given, str(absence.pauses.folder))
        except JobChangedError as changed:
            job_name = changed.job_name
            say("The organiser has replaced the run's job, so the old one has stopped.")
        except NoRouteError as error:
            # Nobody is at the machine to start it again.
            if absence is None:
                raise
            say(f"Trying again, as {error}")
        finally:
            os.environ.pop(_HELD_JOB, None)
        _forget_job()


def _leave_to_folder(given: argparse.Namespace, folder: str) -> None:
    """It has the invitation and the limits by now, and another command may have changed those since."""
    given.dir = folder
    given.invitation = given.max_upload = given.max_monthly = given.month_starts = given.history = given.cache = None


def _pauses(given: argparse.Namespace, folder: Path, has_been_away: bool = False) -> pauses.Pauses:
    return pauses.Pauses(folder, given.hours, pauses.OtherPrograms(has_been_away) if given.step_aside else None)


def _take_part(preview: Preview, given: argparse.Namespace, is_replaced: bool, is_back: bool) -> Absence | None:
    """Gives what to wait for, if the peer has left and is to come back."""
    if preview.is_closed:
        say(f'The run "{preview.name}" is over, and needs this peer no longer. Thank you.')
        return None
    if preview.job is None:
        raise JobError(
            f'the run "{preview.name}" does not say what to train: ask its organiser for their training script, or '
            "help without training, with `swarmstep join`"
        )
    job = description.read(preview.job)
    if isinstance(job, LanguageModel):
        extras.require(*extras.FOR_MODELS)
    elif any(vars(given)[name] for name in _MODELS_OPTIONS):
        raise JobError("this run's job is a script, so the options for a language model do not apply: leave them out")
    if not is_back or not consent.is_given(preview, job, given.yes, given.allow_script):
        consent.describe(preview, job)
    settings = {
        "folder": preview.folder,
        "listen": given.listen,
        "public_address": given.public_address,
        "peers": given.peer,
        "upnp": not given.no_upnp,
    }
    # The question may come at night, to every voter at once.
    stays = (
        consent.has_joined(preview) and can_ask() and not consent.is_given(preview, job, given.yes, given.allow_script)
    )
    with standby.meanwhile(given.invitation, **settings) if stays else nullcontext():
        cap = consent.obtain(preview, job, given.yes, given.allow_script, given.max_monthly)
    synced.make_folder(Path(preview.folder), 0o700)
    given.max_monthly = cap
    are_kept, cache_bytes = _keep_limits(given, given.invitation, Path(preview.folder), given.no_upnp)
    consent.record(preview, cap)
    given.cache = _CACHE_BYTES if cache_bytes is None else cache_bytes
    caps = {"max_monthly_bytes": cap, "max_upload_bytes_per_s": given.max_upload, "history_bytes": given.history}
    absence = Absence(_pauses(given, Path(preview.folder)), None if are_kept else cap)
    # A script cannot be told to stop computing.
    long_pause_s = 0 if isinstance(job, Script) else LONG_PAUSE_S
    if reason := absence.reason(long_pause_s):
        if not _core.note_absence(preview.folder, reason):
            # That sets the folder up, so that `status` and a plain `train` work.
            with standby.meanwhile(given.invitation, **settings):
                pass
        return absence
    # A model's trainer follows changes to its data without leaving.
    os.environ[_HELD_JOB] = preview.job_name if isinstance(job, Script) else "any"
    if isinstance(job, Script):
        train = _script(preview, job, is_replaced)
    else:
        train = _language_model(preview, job, given, absence.pauses, is_back)
    try:
        with absence.watch(long_pause_s):
            train(given.invitation, **settings, **caps)
    except AwayError:
        return absence
    return None


def _language_model(
    preview: Preview, job: LanguageModel, given: argparse.Namespace, paused: pauses.Pauses, is_back: bool
) -> Callable[..., None]:
    # The config is in the charter and the weights are in the swarm. So nothing in a config can have anything fetched.
    os.environ.update(HF_HUB_OFFLINE="1", USE_HUB_KERNELS="0")
    os.environ.setdefault("TRANSFORMERS_VERBOSITY", "error")
    from .held_out import HeldOut
    from .loop import Trainer
    from .mixture import Mixture

    folder = Path(preview.folder)
    shards = Mixture(job, given.shards or [], folder, given.cache)
    held_out = HeldOut(given.held_out, job, given.evaluate_every, Path(preview.folder)) if given.held_out else None
    trainer = Trainer(preview, job, shards, given.device, given.batch_size, held_out, waits=is_back)
    return functools.partial(trainer.train, paused, given.until_epoch or math.inf)


def _forget_job() -> None:
    """Frees its model, and closes any peer that it has left open."""
    sys.modules.pop(_SCRIPT_MODULE, None)
    gc.collect()
    if (torch := sys.modules.get("torch")) is not None and torch.cuda.is_initialized():
        torch.cuda.empty_cache()


def _script(preview: Preview, script: Script, is_replaced: bool) -> Callable[..., None]:
    """A failure that an amendment has caused strikes all volunteers at once, and to mend it takes their votes."""

    def train(invitation: str | None, **settings: object) -> None:
        while True:
            try:
                _load(script, Path(preview.folder))(invitation, **settings)
                return
            except (JobChangedError, MonthlyCapError, StoppedError):
                raise
            except Exception as error:
                if not (preview.has_old_loop or is_replaced or isinstance(error, LossError)):
                    raise
                say(f"The script has failed: {first_line(error)}")
            if preview.has_old_loop:
                say("It seems to have the old loop, so the organiser must replace it, with `swarmstep amend --script`.")
            say("Until the organiser mends that, this peer stays in the run without training.")
            _forget_job()
            if not standby.until_amended(invitation, **settings):
                return

    return train


def _load(script: Script, folder: Path) -> Callable[..., None]:
    """Runs the signed text. The file is for tracebacks, and for a loader's workers to import."""
    path = folder / "job" / f"{_SCRIPT_MODULE}.py"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(script.text.encode())
    sys.path.append(str(path.parent))
    spec = spec_from_file_location(_SCRIPT_MODULE, path)
    assert spec is not None
    module = sys.modules[_SCRIPT_MODULE] = module_from_spec(spec)
    exec(compile(script.text, path, "exec"), vars(module))
    train: Callable[..., None] = module.train
    return train
