"""What the scripts on a user's mistakes share: a run in a temporary folder, on loopback. All of its processes end
with the script.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import weakref
from pathlib import Path

os.environ.update(SWARMSTEP_UPNP="0", OMP_NUM_THREADS="1")
os.environ.pop("SWARMSTEP_INVITATION", None)

import numpy as np
import swarmstep
from safetensors.numpy import save_file

LOOPBACK = {"listen": "127.0.0.1:0", "public_address": "127.0.0.1:0", "show_progress": False}
SGD = '[optimizer]\nkind = "sgd"\nlr = 1.0\n'
COMMAND = [sys.executable, "-m", "swarmstep"]


def command(*words, check=True, timeout=200, **options):
    done = subprocess.run([*COMMAND, *map(str, words)], capture_output=True, text=True, timeout=timeout, **options)
    assert done.returncode == 0 or not check, done.stdout + done.stderr
    return done


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


class Run:
    """`model` is a PyTorch one, or the length of one vector of zeros."""

    def __init__(self, model, tables=SGD, **keys):
        self.folder = Path(tempfile.mkdtemp())
        self.dir, self.first, self.processes = self.folder / "run", self.folder / "run/first-peer", []
        self.address = f"127.0.0.1:{free_port()}"
        weakref.finalize(Run, Run.end, self.processes, self.folder)  # At exit, after the peers that are made later.
        if isinstance(model, int):
            save_file({"w": np.zeros(model, np.float32)}, self.folder / "first.safetensors")
        else:
            swarmstep.save_weights(model, self.folder / "first.safetensors")
        keys = {"name": "test", "weights": "first.safetensors", "target_samples": 16, "staleness": 0} | keys
        (self.folder / "run.toml").write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items()) + tables)
        command("init", self.folder / "run.toml", "--dir", self.dir, "--peer", self.address)

    def invite(self, name, *options):
        return command("invite", name, "--dir", self.dir, *options).stdout.strip()

    def settings(self, name=None):
        """For a `Peer` or an `Optimizer`: the first peer's, or a volunteer's."""
        if name is None:
            return LOOPBACK | {"folder": self.first, "listen": self.address, "public_address": self.address}
        return LOOPBACK | {"folder": self.folder / name, "invitation": self.invite(name)}

    def helper(self, name=None, *options):
        """A `swarmstep join`: the first peer, or a volunteer's."""
        address = self.address if name is None else f"127.0.0.1:{free_port()}"
        who = ["--dir", self.first] if name is None else [self.invite(name), "--dir", self.folder / name]
        return self.spawn(
            name or "first", *COMMAND, "join", *who, "--listen", address, "--public-address", address, *options
        )

    def spawn(self, name, *words, **options):
        log = open(self.folder / f"{name}.log", "a")
        self.processes.append(subprocess.Popen(list(map(str, words)), **{"stdout": log, "stderr": log} | options))
        return self.processes[-1]

    def status(self, name=None):
        done = command("status", "--json", "--dir", self.first if name is None else self.folder / name, check=False)
        return json.loads(done.stdout) if done.returncode == 0 else {}

    @staticmethod
    def end(processes, folder):
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(folder, ignore_errors=True)


def verdict(is_sound, words):
    print(("ok: " if is_sound else "FAILED: ") + words, flush=True)
    sys.exit(0 if is_sound else 1)
