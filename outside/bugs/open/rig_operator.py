"""Stock peers and commands on loopback, in a temporary folder.

The rule is SGD, and the first coordinate of every gradient is -1. So that parameter, `w0`, is the sum of the rates
of all the steps in a state.
"""

import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

os.environ.update(SWARMSTEP_UPNP="0", SWARMSTEP_DHT="0", OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
os.environ.pop("SWARMSTEP_INVITATION", None)
SWARMSTEP = [sys.executable, "-m", "swarmstep"]
CONTROL = "--control" in sys.argv
TRAINER = """
import json, sys, time, numpy as np, swarmstep
invitation, folder, address, pause = sys.argv[1:]
peer = swarmstep.Peer(invitation, folder=folder, listen=address, public_address=address, patience_s=3600)
last, rng = None, np.random.default_rng()
while True:
    ended = getattr(peer, "ended", False)
    answer = dict(epoch=peer.epoch, w0=float(peer.parameters[0]), saved=peer.saved, ended=ended)
    if answer != last:
        print(json.dumps(answer), flush=True)
    last = answer
    if ended:
        break
    time.sleep(float(pause))
    gradient = rng.standard_normal(peer.run.size, np.float32)
    gradient[0] = -1
    peer.step(gradient, peer.draw(8))
peer.close()
"""


def _could_not(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print("NOT SET UP:", repr(error), flush=True)
    os._exit(2)


sys.excepthook = _could_not


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def until(condition, seconds, what=None):
    """Without `what`, says whether it happened. With it, not happening means that the test could not be set up."""
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    if what and not result:
        say("NOT SET UP: waited in vain for", what)
        sys.exit(2)
    return result


def verdict(is_sound, evidence):
    say(("PASS: " if is_sound else "BUG: ") + evidence)
    sys.exit(0 if is_sound else 1)


def exported(path):
    """An export's metadata, with its `w0`."""
    with open(path, "rb") as file:
        header = json.loads(file.read(struct.unpack("<Q", file.read(8))[0]))
    return header["__metadata__"] | {"w0": float(load_file(path)["w"].flat[0])}


class Run:
    def __init__(
        self,
        peers,
        every=5,
        top="",
        tables="",
        weights=None,
        values=4096,
        names=None,
        optimizer='{ kind = "sgd", lr = 1.0 }',
        staleness=0,
        codec="f32",
    ):
        self.home = Path(tempfile.mkdtemp(prefix="swarmstep-"))
        self.peers, self.running = range(peers), {}
        sockets = [socket.create_server(("127.0.0.1", 0)) for _ in self.peers]
        self.addresses = [f"127.0.0.1:{it.getsockname()[1]}" for it in sockets]
        [it.close() for it in sockets]
        if weights:
            shutil.copy(weights, self.home / "first.safetensors")
        else:
            save_file({"w": np.zeros(values, np.float32)}, self.home / "first.safetensors")
        (self.home / "run.toml").write_text(
            f'name = "test"\nweights = "first.safetensors"\ntarget_samples = 32\nrows = 1000000\ncodec = "{codec}"\n'
            f"checkpoint_every = {every}\nstaleness = {staleness}\noptimizer = {optimizer}\n{top}\n{tables}\n"
        )
        self.made = self.must(
            "init", "run.toml", "--dir", "run", *[f"--peer={it}" for it in self.addresses], quiet=True
        )
        shutil.move(self.home / "run/first-peer", self.disk(0))
        for peer in self.peers[1:]:
            name = (names or {}).get(peer, f"peer-{peer}")
            self.must("invite", name, "--dir", "run", "--out", f"invitation-{peer}", quiet=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.running)
        if os.environ.get("KEEP"):
            print("kept", self.home, file=sys.stderr)
        else:
            shutil.rmtree(self.home, ignore_errors=True)

    def command(self, *words, quiet=False, timeout=200, input=""):
        done = subprocess.run(
            [*SWARMSTEP, *map(str, words)],
            cwd=self.home,
            stdout=subprocess.PIPE,
            input=input,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
        )
        if not quiet:
            say("$", *words, f"-> {done.returncode}\n   ", done.stdout.strip()[-1800:].replace("\n", "\n    "))
        return done

    def must(self, *words, **more):
        done = self.command(*words, **more)
        if done.returncode:
            say("NOT SET UP:", *words, "failed:", done.stdout.strip()[-300:])
            sys.exit(2)
        return done.stdout

    def amend(self, *words):
        return self.must("amend", "--dir", "run", "--yes", *words)

    def disk(self, peer):
        return self.home / f"disk-{peer}"

    def log(self, name):
        return (self.home / f"log-{name}").read_text()

    def _start(self, name, line, out):
        with (self.home / f"log-{name}").open("a") as log, (self.home / f"{out}-{name}").open("a") as out:
            self.running[name] = subprocess.Popen(
                list(map(str, line)),
                cwd=self.home,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=log,
            )
        return self.running[name]

    def background(self, name, *words):
        return self._start(name, [*SWARMSTEP, *words], "log")

    def helper(self, peer, *more):
        address, invitation = self.addresses[peer], [f"invitation-{peer}"] if peer else []
        return self.background(
            peer, "join", *invitation, "--dir", self.disk(peer), "--listen", address, "--public-address", address, *more
        )

    def trainer(self, peer, pause=0.1):
        words = [f"invitation-{peer}", self.disk(peer), self.addresses[peer], pause]
        return self._start(peer, [sys.executable, "-c", TRAINER, *words], "answers")

    def start(self, trainers=1, pause=0.1, saved=5):
        """The last peers train. Waits for a saved checkpoint."""
        for peer in self.peers:
            self.helper(peer) if peer < len(self.peers) - trainers else self.trainer(peer, pause)
        if saved:
            until(lambda: self.saved() >= saved, 90, "a saved checkpoint")

    def kill(self, *names, how=signal.SIGKILL):
        doomed = [self.running.pop(it) for it in names]
        [it.send_signal(how) for it in doomed]
        [it.wait(60) for it in doomed]

    def stop(self, *names):
        self.kill(*names, how=signal.SIGTERM)

    def status(self, peer=0):
        """Empty unless the peer is running and answers."""
        try:
            port = (self.disk(peer) / "status.port").read_text().split()[0]
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return json.load(opener.open(f"http://127.0.0.1:{port}/status.json", timeout=3))
        except (OSError, IndexError, ValueError):
            return {}

    def epoch(self, peer=0):
        return self.status(peer).get("epoch") or 0

    def saved(self, peer=0):
        saved = self.status(peer).get("saved") or 0
        return saved["epoch"] if isinstance(saved, dict) else saved

    def answers(self, peer):
        """All that a trainer has been told, in all its lives."""
        return [json.loads(it) for it in (self.home / f"answers-{peer}").read_text().split("\n")[:-1]]
