"""`swarmstep service install`: writes a systemd user unit that runs `swarmstep train`."""

import argparse
import os
import re
import sys
from pathlib import Path

from ..errors import JobError
from . import synced, train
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
    r"|XDG_(DATA|STATE)_HOME",
    re.IGNORECASE,
)
"""A service does not have the shell's environment. These say what the peer may use."""


def main(words: list[str]) -> None:
    parser = argparse.ArgumentParser(
        "swarmstep service",
        description="Have systemd start `train` by itself.",
        epilog="Any other option, such as --hours, is passed on to `swarmstep train`.",
        allow_abbrev=False,
    )
    parser.add_argument("action", choices=["install"])
    parser.add_argument("--dir", type=Path, help="the peer's folder [default: that of the one run you have joined]")
    parser.add_argument("--name", default="swarmstep", help="of the unit; each peer needs its own [default: swarmstep]")
    given, passed_on = parser.parse_known_args(words)
    if (trains := train.make_parser().parse_args(passed_on)).invitation is not None:
        parser.error("give no invitation: the peer's folder has it")
    if not sys.platform.startswith("linux"):
        raise JobError("only systemd is supported: have your system start `swarmstep train` at login")
    folder = trainers_folder(given.dir).resolve()
    path = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config", "systemd/user", f"{given.name}.service")
    if path.exists():
        raise JobError(f"{path} is there already: delete it, or give another --name")
    command = [sys.executable, "-m", "swarmstep", "train", "--dir", str(folder), *_keep_limits(passed_on, folder)]
    variables = [f"{name}={value}" for name, value in os.environ.items() if _PASSED_ON_VARIABLES.fullmatch(name)]
    settings = "".join(f"Environment={_quoted(it)}\n" for it in sorted(variables))
    places = [trains.held_out, *(Path(it) for it in trains.shards or [] if not is_url(it))]
    if any(it and not it.is_absolute() for it in places):
        settings += f"WorkingDirectory={os.getcwd().replace('%', '%%')}\n"
    synced.make_folder(path.parent)
    # A proxy's address may have a password.
    path.touch(0o600)
    unit = _UNIT.format(settings=settings, command=" ".join(map(_quoted, command)).replace("$", "$$"))
    synced.write(path, unit.encode())
    say(f"Wrote {path}. Stop `swarmstep train` if it is running. Then, to start it now and at each boot:")
    say(f"  systemctl --user enable --now {given.name} && loginctl enable-linger")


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
