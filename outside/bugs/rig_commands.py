"""What several scripts here share: stock peers on loopback, in a temporary directory. Linux only.

The rule is SGD at rate 1 and the first coordinate of every gradient is -1, so that parameter counts the updates
in a state.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

os.environ.update(SWARMSTEP_UPNP="0", OPENBLAS_NUM_THREADS="1")
os.environ.pop("SWARMSTEP_INVITATION", None)
SWARMSTEP = [sys.executable, "-m", "swarmstep"]
TRAINER = """
import json, sys, time, numpy as np, swarmstep
invitation, folder, address, pause = sys.argv[1:]
peer = swarmstep.Peer(invitation, folder=folder, listen=address, public_address=address, patience_s=3600)
last, gradient = None, np.random.default_rng().standard_normal(peer.run.size, np.float32)
gradient[0] = -1
while True:
    answer = dict(epoch=peer.epoch, updates=round(float(peer.parameters[0])), backed=peer.backed, saved=peer.saved)
    if answer != last:
        print(json.dumps(answer | {"t": time.time()}), flush=True)
    last = answer
    time.sleep(float(pause))
    gradient[1:] = np.roll(gradient[1:], 1)  # Equal chunks would not be sent again.
    peer.step(gradient, peer.draw(8))
"""


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def until(condition, seconds, what=None):
    """Without `what`, says whether it happened. With it, not happening means that the test could not be set up."""
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    if what and not result:
        say("NOT SET UP: waited in vain for", what)
        sys.exit(3)
    return result


def verdict(is_sound, complaint):
    say("PASS" if is_sound else f"FAIL: {complaint}")
    sys.exit(0 if is_sound else 1)


def own_mounts():
    """Runs the script again in a mount namespace of its own, where it can make a small disk."""
    if not os.environ.get("HAS_OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"HAS_OWN_MOUNTS": "1"})


class Run:
    """The peers in `on_small_disk` have their folders on one disk, which `fill` fills."""

    def __init__(self, peers, values=4096, every=5, on_small_disk=()):
        self.home = Path(tempfile.mkdtemp(prefix="swarmstep-"))
        self.peers, self.running, self.on_small_disk, self.filler = range(peers), {}, on_small_disk, None
        if on_small_disk:
            (self.home / "small").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", self.home / "small"], check=True)
        sockets = [socket.create_server(("127.0.0.1", 0)) for _ in self.peers]
        self.addresses = [f"127.0.0.1:{it.getsockname()[1]}" for it in sockets]
        [it.close() for it in sockets]
        save_file({"w": np.zeros(values, np.float32)}, self.home / "first.safetensors")
        (self.home / "run.toml").write_text(
            'name = "test"\nweights = "first.safetensors"\ntarget_samples = 32\nrows = 1000000\ncodec = "f32"\n'
            f'checkpoint_every = {every}\nstaleness = 0\noptimizer = {{ kind = "sgd", lr = 1.0 }}\n'
        )
        self.command("init", "run.toml", "--dir", "run", *[f"--peer={it}" for it in self.addresses]).check_returncode()
        shutil.move(self.home / "run/first-peer", self.disk(0))
        if 0 in on_small_disk:
            self.command("claim", "--dir", self.disk(0)).check_returncode()
        shutil.copy(self.disk(0) / "invitation", self.home / "invitation-0")
        for peer in self.peers[1:]:
            self.invite(peer)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.running)
        if self.on_small_disk:
            self.make_room()
            subprocess.run(["umount", self.home / "small"])
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.home, ignore_errors=True)

    def command(self, *words):
        return subprocess.run(
            [*SWARMSTEP, *map(str, words)], cwd=self.home, capture_output=True, text=True, timeout=200
        )

    def invite(self, peer, *more):
        self.command("invite", f"peer-{peer}", "--dir", "run", "--out", f"invitation-{peer}", *more).check_returncode()

    def disk(self, peer):
        return self.home / ("small" if peer in self.on_small_disk else "") / f"disk-{peer}"

    def fill(self):
        """Another program takes all the room, and whatever comes free, for ten minutes at most."""
        loop = "for _ in $(seq 30000); do cat /dev/zero >> small/filler; sleep 0.02; done 2> /dev/null"
        self.filler = subprocess.Popen(["bash", "-c", loop], cwd=self.home, start_new_session=True)
        until(lambda: shutil.disk_usage(self.home / "small").free == 0, 10, "the disk to fill")

    def make_room(self):
        if self.filler:
            os.killpg(self.filler.pid, signal.SIGKILL)
            self.filler.wait()
            time.sleep(0.1)
            (self.home / "small/filler").unlink()
        self.filler = None

    def log(self, peer):
        return (self.home / f"log-{peer}").read_text()

    def _start(self, peer, line, out):
        with (self.home / f"log-{peer}").open("a") as log, (self.home / f"{out}-{peer}").open("a") as out:
            self.running[peer] = subprocess.Popen(list(map(str, line)), cwd=self.home, stdout=out, stderr=log)
        return self.running[peer]

    def helper(self, peer, *more):
        address = self.addresses[peer]
        words = [
            "join",
            f"invitation-{peer}",
            "--dir",
            self.disk(peer),
            "--listen",
            address,
            "--public-address",
            address,
        ]
        return self._start(peer, [*SWARMSTEP, *words, *more], "log")

    def trainer(self, peer, pause=0.1):
        words = [f"invitation-{peer}", self.disk(peer), self.addresses[peer], pause]
        return self._start(peer, [sys.executable, "-c", TRAINER, *words], "answers")

    def kill(self, *peers, how=signal.SIGKILL):
        doomed = [self.running.pop(it) for it in peers]
        [it.send_signal(how) for it in doomed]
        [it.wait(60) for it in doomed]

    def status(self, peer):
        """Empty unless the peer is running and answers."""
        try:
            port = (self.disk(peer) / "status.port").read_text().split()[0]
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return json.load(opener.open(f"http://127.0.0.1:{port}/status.json", timeout=3))
        except (OSError, IndexError, ValueError):
            return {}

    def number(self, peer, field):
        return self.status(peer).get(field) or 0

    def answers(self, peer):
        """All that a trainer has been told, in all its lives."""
        return [json.loads(it) for it in (self.home / f"answers-{peer}").read_text().split("\n")[:-1]]
