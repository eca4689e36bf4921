"""Stock peers on loopback, in a temporary directory, for several scripts here. Needs Linux, and `cc` for faults.c.

Every gradient is -1 and the rule is SGD at rate 1, so each parameter is the number of updates in the state.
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
import urllib.request
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

os.environ.update(SWARMSTEP_UPNP="0", SWARMSTEP_DHT="0", OMP_NUM_THREADS="1")
SWARMSTEP = [sys.executable, "-m", "swarmstep"]
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
EIO, EMFILE, ENOSPC = 5, 24, 28
TRAINER = """
import json, os, sys, time, numpy as np, swarmstep
invitation, folder, address, answers, limit, pause = sys.argv[1:]
peer = swarmstep.Peer(invitation, folder=folder, listen=address, public_address=address, upnp=False, patience_s=3600,
                      **json.loads(os.environ.get("SETTINGS", "{}")))
last, gradient = None, np.full(peer.run.size, -1, np.float32)
while True:
    answer = dict(epoch=peer.epoch, updates=round(float(peer.parameters[0])), backed=peer.backed, saved=peer.saved,
                  state=peer.state_hash, pid=os.getpid())
    if answer != last:
        with open(answers, "a") as file:
            file.write(json.dumps(answer | {"t": time.time()}) + "\\n")
    last = answer
    time.sleep(float(pause))
    if peer.tag > int(open(limit).read() or 0):
        peer.skip()
    else:
        if os.environ.get("NOISE"):
            gradient = np.random.default_rng().standard_normal(peer.run.size, np.float32)
            gradient *= np.random.default_rng().random(peer.run.size, np.float32) < float(os.environ["NOISE"])
        peer.step(gradient, peer.draw(8))
"""


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def until(condition, seconds, what=None):
    """Without `what`, says whether it happened. With it, not happening means that the test could not be set up."""
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.2)
    if what and not result:
        say("NOT SET UP: waited in vain for", what)
        sys.exit(2)
    return result


def verdict(is_sound, complaint):
    say("PASS" if is_sound else f"FAIL: {complaint}")
    sys.exit(0 if is_sound else 1)


def flip(path, at=-5):
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    with path.open("r+b") as file:
        file.write(data)


class Run:
    def __init__(
        self,
        peers,
        values=4096,
        frozen=0,
        codec="f32",
        every=5,
        staleness=0,
        target=32,
        more="",
        names=None,
        tensors=None,
        optimizer='{ kind = "sgd", lr = 1.0 }',
    ):
        self.home = Path(tempfile.mkdtemp(prefix="swarmstep-"))
        self.peers, self.running, self.mounts = range(peers), {}, []
        sockets = [socket.create_server(("127.0.0.1", 0)) for _ in self.peers]
        self.addresses = [f"127.0.0.1:{it.getsockname()[1]}" for it in sockets]
        [it.close() for it in sockets]
        shim = [
            "cc",
            "-O1",
            "-shared",
            "-fPIC",
            "-o",
            self.home / "faults.so",
            Path(__file__).with_name("faults.c"),
            "-ldl",
        ]
        subprocess.run(shim, check=True)
        fixed = {"base": np.ones(frozen, np.float32)} if frozen else {}
        save_file((tensors or {"w": np.zeros(values, np.float32)}) | fixed, self.home / "first.safetensors")
        (self.home / "run.toml").write_text(
            f'name = "faults"\nweights = "first.safetensors"\ntarget_samples = {target}\nrows = 1000000\n'
            + (f'codec = "{codec}"\n' if codec else "")
            + (f"checkpoint_every = {every}\n" if every else "")
            + f"staleness = {staleness}\nfrozen = {list(fixed)}\n{more}\n"
            f"optimizer = {optimizer}\n"
        )
        places = [f"--peer={it}" for it in names or self.addresses[:8]]
        self.command("init", "run.toml", "--dir", "run", *places).check_returncode()
        (self.home / "first.safetensors").unlink()
        shutil.move(self.home / "run/first-peer", self.disk(0))
        shutil.copy(self.disk(0) / "invitation", self.home / "invitation-0")
        for peer in self.peers[1:]:
            self.command("invite", f"peer-{peer}", "--dir", "run", "--out", f"invitation-{peer}").check_returncode()
        self.train_up_to(10**9)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.running)
        [subprocess.run(["umount", "-l", it]) for it in self.mounts]
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.home, ignore_errors=True)

    def command(self, *words):
        shim = {"LD_PRELOAD": str(self.home / "faults.so")} if "BIRTH_TICK_NS" in os.environ else {}
        return subprocess.run(
            [*SWARMSTEP, *map(str, words)],
            env=os.environ | shim,
            cwd=self.home,
            capture_output=True,
            text=True,
            timeout=200,
        )

    def disk(self, peer):
        return self.home / f"disk-{peer}"

    def states(self, peer):
        """Each stored state's file, by its epoch."""
        return {int(it.name[:12]): it for it in sorted(self.disk(peer).glob("states/0*.safetensors"))}

    def log(self, peer):
        return (self.home / f"log-{peer}").read_text()

    def train_up_to(self, epoch):
        """The trainers stay in the swarm, but hand in nothing for later epochs."""
        (self.home / "limit").write_text(str(epoch))

    def faults(self, peer, *rules):
        """See faults.c."""
        (self.home / "rules").write_text("".join(f"{it}\n" for it in rules))
        (self.home / "rules").rename(self.home / f"faults-{peer}")

    def shift_clocks(self, peer, wall=0, monotonic=0, boot=0):
        """In seconds. Call it once before the peer starts, if it is to be called while the peer runs."""
        file = os.open(self.home / f"faults-{peer}.clock", os.O_WRONLY | os.O_CREAT)
        os.write(file, struct.pack("3q", *(int(it * 1e9) for it in (wall, monotonic, boot))))
        os.close(file)

    def _start(self, peer, line, **streams):
        shim = {"LD_PRELOAD": str(self.home / "faults.so"), "FAULTS": str(self.home / f"faults-{peer}")}
        environment = os.environ | shim | {"SWARMSTEP_UPNP": "0", "OPENBLAS_NUM_THREADS": "1"}
        with (self.home / f"log-{peer}").open("a") as log:
            streams = {"stdout": log, "stderr": log} | streams
            self.running[peer] = subprocess.Popen(list(map(str, line)), env=environment, cwd=self.home, **streams)
        return self.running[peer]

    def helper(self, peer, *more, **streams):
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
        return self._start(peer, [*SWARMSTEP, *words, *more], **streams)

    def trainer(self, peer, pause=0.1, **streams):
        words = [f"invitation-{peer}", self.disk(peer), self.addresses[peer], f"answers-{peer}", "limit", pause]
        return self._start(peer, [sys.executable, "-c", TRAINER, *words], **streams)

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
        file = self.home / f"answers-{peer}"
        return [json.loads(it) for it in file.read_text().splitlines()] if file.exists() else []

    def export(self, *words):
        """How many updates the exported state has, or `None`; and what the command said."""
        done = self.command("export", "export.safetensors", *words)
        updates = None if done.returncode else round(float(load_file(self.home / "export.safetensors")["w"][0]))
        return updates, " ".join((done.stdout + done.stderr).split())

    def give_disk(self, peer, options):
        """Puts a peer's folder, which must not exist yet, on a tmpfs of its own. Needs `unshare -rm`."""
        self.disk(peer).mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", options, "none", self.disk(peer)]).returncode:
            say("NOT SET UP: cannot mount a tmpfs; run this under `unshare -rnm`")
            sys.exit(2)
        self.mounts.append(self.disk(peer))
