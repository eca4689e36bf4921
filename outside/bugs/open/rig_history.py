"""What these scripts share: a small run of real peers, in a folder that is thrown away.

The model is its own history: the update of epoch e writes a random number into weight e, and nothing else. So one state
descends from another exactly if it begins with that one's weights. Run inside `unshare -rnm`, with `lo` up.
"""

import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

os.environ.update(SWARMSTEP_UPNP="0", SWARMSTEP_DHT="0", OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
SIZE = 8192
TRAINER = """
import json, sys, time, zlib, numpy as np, swarmstep
invitation, folder, address, pause = sys.argv[1:5]
with swarmstep.Peer(invitation, folder=folder, listen=address, patience_s=3600, peers=sys.argv[5:]) as peer:
    with open(folder + ".told", "a", buffering=1) as told:
        while True:
            epoch, saved, w = peer.epoch, peer.saved, np.asarray(peer.parameters)
            print(json.dumps(dict(at=time.time(), epoch=epoch, saved=saved, state=peer.state_hash, ended=peer.ended,
                                  crc=zlib.crc32(w.tobytes()), saved_crc=saved and zlib.crc32(w[: saved + 1].tobytes()))), file=told)
            if peer.ended:
                break
            time.sleep(float(pause))
            gradient = np.zeros(peer.run.size, np.float32)
            gradient[min(epoch + 1, peer.run.size - 1)] = -1 - np.random.rand()
            try:
                peer.step(gradient, 8)
            except swarmstep.RunEndedError:
                pass
"""
LIBC = ctypes.CDLL(None, use_errno=True)


class NotSetUp(Exception):
    pass


def main(play):
    """`play(control)` gives whether the right thing happened, and the evidence."""
    try:
        is_right, evidence = play("--control" in sys.argv)
    except NotSetUp as problem:
        print(f"NOT SET UP: {problem}")
        sys.exit(2)
    print(("RIGHT: " if is_right else "BUG: ") + evidence)
    sys.exit(0 if is_right else 1)


def sh(*words):
    subprocess.run(
        [str(word) for part in words for word in (part if isinstance(part, list) else part.split())], check=True
    )


class Run:
    def __init__(self, every=5, recipe="", tables="", hosts=False, target=8, size=SIZE):
        self.dir = Path(tempfile.mkdtemp())
        self.env = os.environ | {
            name: str(self.dir) for name in ("HOME", "XDG_DATA_HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME")
        }
        self.running, self.numbers, self.began = {}, {"first": 1}, time.monotonic()
        self.hosts = {} if hosts else None
        if hosts:
            sh("ip link add hub up type bridge"), sh("ip link add island up type bridge")
            sh("ip address add 10.0.0.250/24 dev hub")
        save_file({"w": np.zeros(size, np.float32)}, self.dir / "first.safetensors")
        (self.dir / "run.toml").write_text(
            f'name = "r"\nweights = "first.safetensors"\ntarget_samples = {target}\ncheckpoint_every = {every}\n'
            f'staleness = 0\ncodec = "f32"\n{recipe}\n[optimizer]\nkind = "sgd"\nlr = 1.0\n{tables}\n'
        )
        self.must("init", "run.toml", "--dir", "run", "--peer", self.address("first"))
        (self.dir / "run/first-peer").rename(self.dir / "first")
        self.command("claim", "--dir", "first", "--yes")

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, *_):
        self.stop(*self.running, how=signal.SIGKILL)
        for holder in (self.hosts or {}).values():
            holder.kill(), holder.wait()
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def say(self, text):
        print(f"{time.monotonic() - self.began:7.1f} s  {text}", flush=True)

    def command(self, *words, timeout=400, input=""):
        line = [sys.executable, "-m", "swarmstep", *map(str, words)]
        done = subprocess.run(
            line, cwd=self.dir, env=self.env, text=True, capture_output=True, timeout=timeout, input=input
        )
        done.said = " ".join((done.stdout + done.stderr).split())
        return done

    def must(self, *words):
        done = self.command(*words)
        if done.returncode:
            raise NotSetUp(f"{words}: {done.said}")
        return done

    def order(self, *words, peers=None):
        """One of the organiser's commands, told of the given peers or else of all that run."""
        named = [word for name in peers or list(self.running) for word in ("--peer", self.address(name))]
        done = self.command(*words, "--dir", "run", *named, *(["--yes"] if words[0] != "revoke" else []))
        self.say(f"$ {' '.join(map(str, words))} -> {done.returncode}: {done.said}")
        return done

    def address(self, name):
        number = self.numbers.setdefault(name, 1 + len(self.numbers))
        return f"127.0.0.1:{4000 + number}" if self.hosts is None else f"10.0.0.{number}:4001"

    def there(self, name):
        if self.hosts is None:
            return []
        if name not in self.hosts:
            ip = self.address(name).split(":")[0]
            holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 3000"], stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.hosts[name] = holder
            sh(f"ip link add v{self.numbers[name]} up master hub type veth peer eth0 netns {holder.pid}")
            for line in ("link set lo up", "link set eth0 up", f"address add {ip}/24 dev eth0"):
                sh(self.there(name), "ip " + line)
        return ["nsenter", "-t", str(self.hosts[name].pid), "-n"]

    def firewall(self, name):
        """Nobody can dial this machine."""
        rules = 'table inet f { chain i { type filter hook input priority 0; iifname "eth0" ct state new drop; }; }'
        sh(self.there(name), ["nft", rules])

    def cut(self, *names):
        """These can reach only each other. With no names, it heals."""
        for name in self.hosts:
            sh(f"ip link set v{self.numbers[name]} master {'island' if name in names else 'hub'}")

    def throttle(self, name, rate):
        """Sets the machine's downlink."""
        sh(f"tc qdisc replace dev v{self.numbers[name]} root tbf rate {rate} burst 16kb latency 200ms")

    def invite(self, name, *words):
        self.must("invite", name, "--dir", "run", "--out", f"{name}.txt", *words)

    def invitation(self, name):
        """Machines `ada` and `ada.2` share an invitation."""
        person = name.split(".")[0]
        if person != "first" and not (self.dir / f"{person}.txt").exists():
            self.invite(person)
        return "first/invitation" if person == "first" else f"{person}.txt"

    def launch(self, name, words):
        with (self.dir / f"{name}.log").open("a") as log:
            print(f"--- started at {time.monotonic() - self.began:.1f} s", file=log, flush=True)
            line = [*self.there(name), sys.executable, *words]
            self.running[name] = subprocess.Popen(
                line, cwd=self.dir, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def others(self, name):
        return [self.address(other) for other in list(self.running) if other != name]

    def join(self, *names, words=()):
        for name in names:
            peers = [word for other in self.others(name) for word in ("--peer", other)]
            where = ["--dir", name, "--listen", self.address(name), *peers, *words]
            self.launch(name, ["-m", "swarmstep", "join", self.invitation(name), *where])

    def train(self, *names, pause=0.4, program=TRAINER):
        for name in names:
            self.launch(
                name, ["-c", program, self.invitation(name), name, self.address(name), str(pause), *self.others(name)]
            )

    def send(self, how, *names):
        for name in names:
            self.running[name].send_signal(how)

    def stop(self, *names, how=signal.SIGTERM):
        stopped = [self.running.pop(name) for name in names]
        for process in stopped:
            process.send_signal(how), process.send_signal(signal.SIGCONT)
        for process in stopped:
            process.wait(60)

    def kill(self, *names):
        self.stop(*names, how=signal.SIGKILL)

    def status(self, name):
        line = [*self.there(name), sys.executable, "-m", "swarmstep", "status", "--json", "--dir", name]
        answer = subprocess.run(line, cwd=self.dir, env=self.env, text=True, capture_output=True).stdout
        return json.loads(answer) if answer.startswith("{") else {}

    def brief(self, name, status=None):
        it = status or self.status(name)
        warnings = [warning.get("kind") for warning in it.get("warnings", [])]
        return (
            f"{name}: {it.get('phase')}, epoch {it.get('epoch')}, backed {it.get('backed_epoch')}, saved {it.get('saved')}, "
            f"{it.get('peers_online')} online, waits for {it.get('waits_for')}, warnings {warnings}"
        )

    def show(self, *names):
        for name in names or list(self.running):
            self.say(self.brief(name))

    def saved(self, name):
        return self.status(name).get("saved") or 0

    def epoch(self, name):
        return self.status(name).get("epoch") or 0

    def files(self, name):
        return sorted((self.dir / name).glob("*/**/[0-9]*-*.safetensors"))

    def stored(self, name):
        """The epochs of the states in a peer's folder."""
        return sorted(int(file.name.split("-")[0]) for file in self.files(name))

    def told(self, name):
        file = self.dir / f"{name}.told"
        return [json.loads(line) for line in file.read_text().splitlines()] if file.exists() else []

    def export(self, *words):
        """The weights, or None, and what the command said."""
        done = self.command("export", "out.safetensors", "--force", *words)
        return (None if done.returncode else load_file(self.dir / "out.safetensors")["w"]), done.said

    def wait(self, condition, seconds, what=None):
        end = time.monotonic() + seconds
        while not (result := condition()) and time.monotonic() < end:
            time.sleep(1)
        if what and not result:
            self.show()
            raise NotSetUp(f"no {what} in {seconds} s")
        return result

    def saves(self, *names, seconds=90, must=True):
        """Waits until all of these tell a newer saved checkpoint than any of them has an epoch now."""
        names = names or list(self.running)
        now = max(max(it.get("epoch") or 0, it.get("saved") or 0) for it in map(self.status, names))
        return self.wait(lambda: all(self.saved(name) > now for name in names), seconds, "new saved checkpoint" * must)
