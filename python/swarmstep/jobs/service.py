"""`swarmstep service install`: writes a systemd user unit that runs `swarmstep train`."""

import argparse
import os
import sys
from pathlib import Path

from ..errors import JobError
from . import train
from .pauses import trainers_folder
from .terminal import say

_UNIT = """\
[Unit]
Description=swarmstep train

[Service]
ExecStart={command}
Restart=on-failure
RestartSec=60
SuccessExitStatus=143
Nice=10

[Install]
WantedBy=default.target
"""


def main(words: list[str]) -> None:
    parser = argparse.ArgumentParser(
        "swarmstep service",
        description="Have systemd start `train` by itself.",
        epilog="Any other option, such as --hours, is passed on to `swarmstep train`. Give paths in full.",
        allow_abbrev=False,
    )
    parser.add_argument("action", choices=["install"])
    parser.add_argument("--dir", type=Path, help="the peer's folder [default: that of the one run you have joined]")
    parser.add_argument("--name", default="swarmstep", help="of the unit; each peer needs its own [default: swarmstep]")
    given, passed_on = parser.parse_known_args(words)
    if train.make_parser().parse_args(passed_on).invitation is not None:
        parser.error("give no invitation: the peer's folder has it")
    if not sys.platform.startswith("linux"):
        raise JobError("only systemd is supported: have your system start `swarmstep train` at login")
    folder = trainers_folder(given.dir).resolve()
    command = [sys.executable, "-m", "swarmstep", "train", "--dir", str(folder), *passed_on]
    path = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config", "systemd/user", f"{given.name}.service")
    if path.exists():
        raise JobError(f"{path} is there already: delete it, or give another --name")
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(_UNIT.format(command=" ".join(map(_quoted, command))), "utf-8")
    say(f"Wrote {path}. Stop `swarmstep train` if it is running. Then, to start it now and at each boot:")
    say(f"  systemctl --user enable --now {given.name} && loginctl enable-linger")


def _quoted(word: str) -> str:
    escapes = {"\\": "\\\\", '"': '\\"', "\n": "\\n", "%": "%%", "$": "$$"}
    return '"' + "".join(escapes.get(letter, letter) for letter in word) + '"'
