"""`swarmstep train`: shows a run's job, asks, and trains."""

import argparse
import copy
import functools
import gc
import json
import math
import os
import sys
import time
from collections.abc import Callable
from contextlib import nullcontext
from importlib.util import module_from_spec, spec_from_file_location
from pathlib import Path

from .. import _core
from ..errors import JobChangedError, JobError, LossError, MonthlyCapError
from . import cache, consent, description, extras, options, pauses, standby, synced
from .consent import Preview
from .description import LanguageModel, Script
from .terminal import can_ask, first_line, say

_SCRIPT_MODULE = "organisers_script"
_HELD_JOB = "SWARMSTEP_JOB"
"""A peer that starts with this in its environment leaves, with `JobChangedError`, once the run has another job."""
_MONTH_POLL_S = 60
_CACHE_BYTES = 2_000_000_000
_MODELS_OPTIONS = "hours", "step_aside", "device", "batch_size", "shards", "until_epoch", "held_out"


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("swarmstep train", description="Train for a run: all it takes is the invitation.")
    add = parser.add_argument
    add("invitation", nargs="?", help="or a file that holds it [default: $SWARMSTEP_INVITATION, or the folder's]")
    add("--dir", help="the peer's folder [default: one for the run, among your application data]")
    add("--yes", action="store_true", help="agree without being asked, unless the job is the organiser's own script")
    agrees = "agree to run the organiser's script, if it has this hash; may be repeated"
    add("--allow-script", action="append", default=[], metavar="SHA256", help=agrees)
    add_limits(parser)
    add = parser.add_argument_group("for a language model").add_argument
    add("--hours", type=pauses.hours, metavar="FROM-TO", help="compute only then, such as 22-7, in local time")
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
    add("--max-upload", type=options.speed, metavar="SPEED", help="such as 10Mbit/s or 2MB/s, or none")
    add("--history", type=options.cap, metavar="SIZE", help="the disk for older checkpoints, or none [default: 16GB]")
    add("--cache", type=options.cap, metavar="SIZE", help="the disk for shards, or none [default: 2GB]")


def keep_limits(given: argparse.Namespace, invitation: str | None, folder: Path, no_upnp: bool = False) -> bool:
    """Has a folder that exists remember the limits that were given. Gives whether it does."""
    limits = given.max_upload, given.max_monthly, given.history, given.cache
    are_kept = _core.keep_limits(invitation, str(folder), *limits, no_upnp)[0]
    if are_kept and given.max_monthly is not None:
        consent.change_cap(folder, given.max_monthly)
    return are_kept


def main(words: list[str]) -> None:
    parser = make_parser()
    given = parser.parse_args(words)
    # First of all, since anything after it may fail.
    if ((folder := Path(given.dir or _core.default_folder(given.invitation))) / "invitation").exists():
        keep_limits(given, given.invitation, folder, given.no_upnp)
    say("Looking for the run...")
    job_name = None
    while True:
        try:
            preview = _core.preview(given.invitation, given.dir, given.listen, given.peer, job_name)
        except ValueError as error:
            parser.error(f"--listen or --peer: {error}")
        try:
            _take_part(Preview(**json.loads(preview)), copy.copy(given), is_replaced=job_name is not None)
            return
        except JobChangedError as changed:
            job_name = changed.job_name
        finally:
            os.environ.pop(_HELD_JOB, None)
        say("The organiser has replaced the run's job, so the old one has stopped.")
        _forget_job()


def _take_part(preview: Preview, given: argparse.Namespace, is_replaced: bool) -> None:
    if preview.is_closed:
        say(f'The run "{preview.name}" is over, and needs this peer no longer. Thank you.')
        return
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
    are_kept, cache_bytes = _core.keep_limits(
        given.invitation, preview.folder, given.max_upload, cap, given.history, given.cache, given.no_upnp
    )
    consent.record(preview, cap)
    given.cache = _CACHE_BYTES if cache_bytes is None else cache_bytes
    caps = {"max_monthly_bytes": cap, "max_upload_bytes_per_s": given.max_upload, "history_bytes": given.history}
    os.environ[_HELD_JOB] = preview.job_name
    train = _script(preview, job, is_replaced) if isinstance(job, Script) else _language_model(preview, job, given)
    while True:
        try:
            train(given.invitation, **settings, **caps)
            return
        except MonthlyCapError:
            say("This month's data is used up. Waiting for the next month; or start again with a higher --max-monthly.")
        if are_kept:
            # Another start may change the folder's caps while this one waits.
            caps = dict.fromkeys(caps)
        time.sleep(_MONTH_POLL_S)
        while cap and _core.is_cap_reached(preview.folder, cap):
            time.sleep(_MONTH_POLL_S)


def _language_model(preview: Preview, job: LanguageModel, given: argparse.Namespace) -> Callable[..., None]:
    # The config is in the charter and the weights are in the swarm. So nothing in a config can have anything fetched.
    os.environ.update(HF_HUB_OFFLINE="1", USE_HUB_KERNELS="0")
    os.environ.setdefault("TRANSFORMERS_VERBOSITY", "error")
    from .held_out import HeldOut
    from .loop import Trainer

    folder = Path(preview.folder)
    sources = [*(given.shards or []), *job.sources]
    shards = cache.Shards(job.index, sources, cache.folder_in(folder, sources), given.cache)
    held_out = HeldOut(given.held_out, job, given.evaluate_every) if given.held_out else None
    others = pauses.OtherPrograms() if given.step_aside else None
    trainer = Trainer(preview, job, shards, given.device, given.batch_size, held_out)
    return functools.partial(trainer.train, pauses.Pauses(folder, given.hours, others), given.until_epoch or math.inf)


def _forget_job() -> None:
    """Frees its model, and closes any peer that it has left open."""
    sys.modules.pop(_SCRIPT_MODULE, None)
    gc.collect()


def _script(preview: Preview, script: Script, is_replaced: bool) -> Callable[..., None]:
    """A failure that an amendment has caused strikes all volunteers at once, and to mend it takes their votes."""

    def train(invitation: str | None, **settings: object) -> None:
        while True:
            try:
                _load(script, Path(preview.folder))(invitation, **settings)
                return
            except (JobChangedError, MonthlyCapError):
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
