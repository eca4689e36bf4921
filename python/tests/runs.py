"""Runs for the tests, made and joined as an organiser and volunteers would: with the command and the package."""

import json
import os
import signal
import subprocess
import sys
import sysconfig
import textwrap
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import swarmstep
from safetensors.numpy import save_file

ROOT = Path(__file__).parents[2]
COMMAND = Path(sysconfig.get_path("scripts"), "swarmstep")
PATIENCE_S = 240
"""Only a failing test waits this long."""
ON_LOOPBACK = {"listen": "127.0.0.1:0", "public_address": "127.0.0.1:0", "show_progress": False}
SGD = '[optimizer]\nkind = "sgd"\nlr = 1.0\n'


class KnownIssue(Exception):
    """What an expected failure ends in."""


def command(*words) -> str:
    done = subprocess.run([COMMAND, *map(str, words)], capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    return done.stdout


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := condition()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.02)
    return found


class Office:
    """One run's organiser, who also cleans up after its peers."""

    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        self.folder, self.cleanup = folder, cleanup
        self.dir = folder / "run"
        self.first_folder = self.dir / "first-peer"

    def init(self, model, tables: str = SGD, **keys) -> None:
        """`model` is a PyTorch one, or the length of one vector of zeros."""
        self.folder.mkdir(exist_ok=True)
        weights = self.folder / "weights.safetensors"
        if isinstance(model, int):
            save_file({"weights": np.zeros(model, np.float32)}, weights)
        else:
            swarmstep.save_weights(model, weights)
        keys = {"name": "test", "weights": weights.name, "target_samples": 16, "staleness": 0} | keys
        recipe = self.folder / "run.toml"
        recipe.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items()) + tables)
        command("init", recipe, "--dir", self.dir)

    def invite(self, name: str, *addresses: str, vote: bool = True) -> str:
        options = [f"--peer={address}" for address in addresses] + ([] if vote else ["--no-vote"])
        return command("invite", name, "--dir", self.dir, *options).strip()

    def first(self, model=None, **settings):
        """The peer that has the first weights: a `Peer`, or with a model an `Optimizer`."""
        return self._start(model, None, {"folder": self.first_folder} | settings)

    def join(self, name: str, address: str, model=None, vote: bool = True, **settings):
        return self._start(model, self.invite(name, address, vote=vote), {"folder": self.folder / name} | settings)

    def _start(self, model, invitation, settings):
        kind, leading = (swarmstep.Peer, []) if model is None else (swarmstep.Optimizer, [model])
        return self.cleanup.enter_context(kind(*leading, invitation, **ON_LOOPBACK | settings))

    def keep_busy(self, peer, pause_s: float = 0.05) -> None:
        """Has a `Peer` close epochs on a thread of its own, until the test ends."""

        def work():
            with suppress(swarmstep.StoppedError):
                while True:
                    time.sleep(pause_s)
                    peer.step(np.random.default_rng().random(peer.run.size, np.float32), peer.run.target)

        thread = threading.Thread(target=work, daemon=True)
        thread.start()
        self.cleanup.callback(thread.join)
        self.cleanup.callback(peer.close)

    def spawn(self, *words, **options) -> subprocess.Popen:
        """A process in a group of its own, all of which ends with the test."""
        paths = os.pathsep.join(map(str, [ROOT, Path(__file__).parent]))
        options = {"stdout": subprocess.PIPE, "env": os.environ | {"PYTHONPATH": paths}} | options
        process = subprocess.Popen(list(map(str, words)), text=True, start_new_session=True, **options)
        self.cleanup.enter_context(process)
        self.cleanup.callback(_kill_group, process)
        return process

    def script(self, code: str, **options) -> subprocess.Popen:
        """Runs Python code, in which `first` holds the first peer's settings."""
        first = ON_LOOPBACK | {"folder": str(self.first_folder)}
        # A shell makes its background jobs ignore Ctrl-C, and the tests may be one.
        heed = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)"
        preamble = f"{heed}\nimport sys, time, swarmstep\nfirst = {first!r}\n"
        return self.spawn(sys.executable, "-u", "-c", preamble + textwrap.dedent(code), **options)


def _kill_group(process: subprocess.Popen) -> None:
    with suppress(ProcessLookupError, PermissionError):
        os.killpg(process.pid, signal.SIGKILL)
