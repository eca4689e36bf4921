"""`swarmstep service install`: writes a systemd user unit, or a task for Windows, that runs `swarmstep train`."""

import argparse
import os
import re
import sys
from pathlib import Path

from ..errors import JobError
from . import synced, task, train
from .pauses import trainers_folder
from .sources import is_url
from .terminal import say

_UNIT = """\
[Unit]
Description=swarmstep train

[Service]
{settings}ExecStart={command}
Restart=on-failure
RestartSec=60
SuccessExitStatus=143
Nice=10

[Install]
WantedBy=default.target
"""
_PASSED_ON_VARIABLES = re.compile(
    r"SWARMSTEP_(?!INVITATION)\w+|(HTTP|HTTPS|ALL|NO)_PROXY|SSL_CERT_(FILE|DIR)|\w+_VISIBLE_DEVICES|\w+_NUM_THREADS"
    r"|XDG_(DATA|STATE)_HOME|TORCH_COMPILE_DISABLE",
    re.IGNORECASE,
)
"""A service does not have the shell's environment. These say what the peer may use."""


def main(words: list[str]) -> None:
    parser = argparse.ArgumentParser(
        "swarmstep service",
        description="Have systemd, or Windows' Task Scheduler, start `train` by itself.",
        epilog="Any other option, such as --hours, is passed on to `swarmstep train`.",
        allow_abbrev=False,
    )
    parser.add_argument("action", choices=["install"])
    parser.add_argument("--dir", type=Path, help="the peer's folder [default: that of the one run you have joined]")
    parser.add_argument("--name", default="swarmstep", help="each peer needs its own [default: swarmstep]")
    given, passed_on = parser.parse_known_args(words)
    if (trains := train.make_parser().parse_args(passed_on)).invitation is not None:
        parser.error("give no invitation: the peer's folder has it")
    if sys.platform not in ("linux", "win32"):
        raise JobError("only Linux and Windows are supported: have your system start `swarmstep train` at login")
    folder, is_windows = trainers_folder(given.dir).resolve(), sys.platform == "win32"
    path = folder / f"{given.name}.task.xml" if is_windows else _units_folder() / f"{given.name}.service"
    if path.exists():
        raise JobError(f"{path} is there already: delete it, or give another --name")
    words = ["train", "--dir", str(folder), *_keep_limits(passed_on, folder)]
    variables = {name: value for name, value in sorted(os.environ.items()) if _PASSED_ON_VARIABLES.fullmatch(name)}
    places = [trains.held_out, *(Path(it) for it in trains.shards or [] if not is_url(it))]
    directory = os.getcwd() if any(it and not it.is_absolute() for it in places) else None
    (task.write if is_windows else _write_unit)(path, given.name, words, variables, directory)


def _units_folder() -> Path:
    return Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config", "systemd/user")


def _write_unit(path: Path, name: str, words: list[str], variables: dict[str, str], directory: str | None) -> None:
    command = [sys.executable, "-m", "swarmstep", *words]
    settings = "".join(f"Environment={_quoted('='.join(it))}\n" for it in variables.items())
    if directory is not None:
        settings += f"WorkingDirectory={directory.replace('%', '%%')}\n"
    synced.make_folder(path.parent)
    # A proxy's address may have a password.
    path.touch(0o600)
    unit = _UNIT.format(settings=settings, command=" ".join(map(_quoted, command)).replace("$", "$$"))
    synced.write(path, unit.encode())
    say(f"Wrote {path}. Stop `swarmstep train` if it is running. Then, to start it now and at each boot:")
    say(f"  systemctl --user enable --now {name} && loginctl enable-linger")


def _keep_limits(words: list[str], folder: Path) -> list[str]:
    """Gives the other words. In the unit, a limit would undo any later one at each boot, so the folder gets it."""
    train.add_limits(parser := argparse.ArgumentParser())
    given, others = parser.parse_known_args(words)
    if others != words and not train.keep_limits(given, None, folder):
        raise JobError(f"cannot write the limits to {folder}: give them to `swarmstep train`, and leave them out here")
    return others


def _quoted(word: str) -> str:
    escapes = {"\\": "\\\\", '"': '\\"', "\n": "\\n", "%": "%%"}
    return '"' + "".join(escapes.get(letter, letter) for letter in word) + '"'
