"""What several scripts here share: a run of real peers on loopback, in a temporary folder.

Run them in a network namespace of their own: unshare -rn sh -c 'ip link set lo up; python SCRIPT'.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

os.environ["SWARMSTEP_UPNP"] = "0"
TRAINER = """
import sys, time, numpy as np, swarmstep
invitation, folder, address, pause, until = sys.argv[1:]
with swarmstep.Peer(invitation, folder=folder, listen=address, public_address=address, patience_s=3600) as peer:
    while (peer.saved or 0) < int(until):
        time.sleep(float(pause))
        peer.step(np.random.rand(peer.run.size).astype(np.float32), 8)
"""


class Run:
    def __init__(self, target=8, every=5, staleness=1):
        self.temporary = tempfile.TemporaryDirectory()
        self.dir, self.running, self.ports, self.began = (
            Path(self.temporary.name),
            {},
            {"first": 4001},
            time.monotonic(),
        )
        save_file({"w": np.zeros(16, np.float32)}, self.dir / "first.safetensors")
        (self.dir / "run.toml").write_text(
            f'name = "r"\nweights = "first.safetensors"\ntarget_samples = {target}\ncheckpoint_every = {every}\n'
            f'staleness = {staleness}\ncodec = "f32"\noptimizer = {{ kind = "sgd", lr = 0.01 }}\n'
        )
        self.command("init", "run.toml", "--dir", "run", "--peer", "127.0.0.1:4001", check=True)
        (self.dir / "run/first-peer").rename(self.dir / "first")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop(*self.running, how=signal.SIGKILL)
        self.temporary.cleanup()

    def say(self, text):
        print(f"{time.monotonic() - self.began:7.1f} s  {text}", flush=True)

    def command(self, *words, check=False):
        line = [sys.executable, "-m", "swarmstep", *words]
        return subprocess.run(line, cwd=self.dir, text=True, capture_output=True, check=check, timeout=900)

    def address(self, name):
        return f"127.0.0.1:{self.ports.setdefault(name, 4001 + len(self.ports))}"

    def invitation(self, name):
        if name != "first":
            self.command("invite", name, "--dir", "run", "--out", f"{name}.txt", check=True)
        return "first/invitation" if name == "first" else f"{name}.txt"

    def launch(self, name, words):
        with (self.dir / f"{name}.log").open("a") as log:
            self.running[name] = subprocess.Popen([sys.executable, *words], cwd=self.dir, stdout=log, stderr=log)

    def join(self, *names):
        for name in names:
            where = ["--dir", name, "--listen", self.address(name), "--public-address", self.address(name)]
            self.launch(name, ["-m", "swarmstep", "join", self.invitation(name), *where])

    def train(self, name, pause=0.3, until_saved=10**9):
        self.launch(
            name, ["-c", TRAINER, self.invitation(name), name, self.address(name), str(pause), str(until_saved)]
        )

    def stop(self, *names, how=signal.SIGTERM):
        stopped = [self.running.pop(name) for name in names]
        for process in stopped:
            process.send_signal(how)
        for process in stopped:
            process.wait(60)

    def status(self, name):
        answer = self.command("status", "--json", "--dir", name)
        return json.loads(answer.stdout) if answer.stdout.startswith("{") else {}

    def stored(self, name):
        """The epochs of the states in a peer's folder, wherever in it they are kept."""
        files = (self.dir / name).glob("*/**/[0-9]*-*.safetensors")
        return sorted(int(file.name.split("-")[0]) for file in files)

    def wait(self, condition, seconds, must=True):
        end = time.monotonic() + seconds
        while not (result := condition()) and time.monotonic() < end:
            time.sleep(1)
        assert result or not must, "the run did not get as far as the fault"
        return result
