"""Real peers as separate processes, made and steered with the command, as an organiser and volunteers would.

Run as a program, this file is one trainer. It notes each batch that it hands in and each seal that it applies.
"""

import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

CONTROL = "--control" in sys.argv


class SetUp(Exception):
    """The script could not set itself up."""


def finish(main):
    """`main` gives whether the bug showed, and the evidence."""
    try:
        shows, evidence = main()
    except SetUp as error:
        print("could not set up:", error)
        sys.exit(2)
    print(("BUG: " if shows else "ok: ") + evidence)
    sys.exit(int(shows))


def free_port():
    with socket.socket() as it:
        it.bind(("127.0.0.1", 0))
        return it.getsockname()[1]


class Run:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="step-"))
        home = str(self.dir / "home")
        self.env = os.environ | {"SWARMSTEP_UPNP": "0", "SWARMSTEP_DHT": "0", "OMP_NUM_THREADS": "1", "HOME": home}
        self.env |= {f"XDG_{it}_HOME": home for it in ("DATA", "CONFIG", "CACHE", "STATE")}
        self.ports, self.procs, self._read = {"first": free_port()}, {}, {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.procs):
            self.kill(name)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def command(self, *words, check=True, timeout=150):
        words = [sys.executable, "-m", "swarmstep", *map(str, words)]
        try:
            done = subprocess.run(
                words,
                cwd=self.dir,
                env=self.env,
                text=True,
                timeout=timeout,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
        except subprocess.TimeoutExpired as late:
            done = subprocess.CompletedProcess(words, 124, f"timed out: {late.stdout}")
        if check and done.returncode:
            raise SetUp(f"{words[3:]}: {done.stdout}")
        return done

    def init(self, recipe, tensors=None):
        """Without `tensors`, first.safetensors is there already."""
        if tensors is not None:
            from safetensors.numpy import save_file

            save_file(tensors, self.dir / "first.safetensors")
        (self.dir / "run.toml").write_text('name = "step"\nweights = "first.safetensors"\n' + recipe)
        return self.command("init", "run.toml", "--dir", "run", "--peer", f"127.0.0.1:{self.ports['first']}").stdout

    def folder(self, name):
        return "run/first-peer" if name == "first" else name

    def _prepare(self, name):
        if name != "first" and not (self.dir / f"{name}.txt").exists():
            self.command("invite", name, "--dir", "run", "--out", f"{name}.txt")
        return f"127.0.0.1:{self.ports.setdefault(name, free_port())}", None if name == "first" else f"{name}.txt"

    def _spawn(self, name, words):
        with open(self.dir / f"{name}.err", "a") as log:
            self.procs[name] = subprocess.Popen(
                [sys.executable, *words], cwd=self.dir, env=self.env, stdout=log, stderr=log, stdin=subprocess.DEVNULL
            )

    def join(self, name):
        address, invitation = self._prepare(name)
        options = ["--dir", self.folder(name), "--listen", address, "--public-address", address]
        self._spawn(name, ["-m", "swarmstep", "join", *filter(None, [invitation]), *options])

    def train(self, name, program=__file__, **how):
        address, invitation = self._prepare(name)
        settings = {"folder": self.folder(name), "listen": address, "public_address": address} | how.pop("settings", {})
        how = how | {"name": name, "invitation": invitation, "settings": settings}
        self._spawn(name, [os.path.abspath(program), "--trainer", json.dumps(how)])

    def send(self, name, number):
        self.procs[name].send_signal(number)

    def kill(self, name, number=signal.SIGKILL):
        process = self.procs.pop(name)
        with suppress(ProcessLookupError):
            process.send_signal(number)
        process.wait()

    def lines(self, name, kind):
        path = self.dir / f"{name}.{kind}"
        at, lines = self._read.get(path, (0, []))
        if path.exists():
            with open(path, "rb") as file:
                file.seek(at)
                for line in file:
                    if line.endswith(b"\n"):
                        at += len(line)
                        with suppress(ValueError):
                            lines.append(json.loads(line))
        self._read[path] = at, lines
        return lines

    def last(self, name, key="epoch"):
        return ([{key: -1}] + self.lines(name, "seals")[-1:])[-1][key]

    def said(self, name):
        return (self.dir / f"{name}.err").read_text()

    def status(self, name):
        with suppress(ValueError):
            return json.loads(self.command("status", "--json", "--dir", self.folder(name), check=False).stdout)
        return {}

    def parameters(self, state):
        return np.load(self.dir / f"{state}.npy").astype(np.float64)

    def wait(self, condition, seconds, must=None):
        end = time.monotonic() + seconds
        while not (found := condition()) and time.monotonic() < end:
            time.sleep(0.05)
        if must and not found:
            raise SetUp(must + "".join(f"\n{name}: {self.said(name)[-600:]}" for name in self.procs))
        return found


def noise(tensors, seed, kind="normal"):
    """A batch's mean gradient, which follows from its seed. `tensors` are (name, shape, offset)."""
    rng, parts = np.random.default_rng(seed), []
    for name, shape, _ in tensors:
        values = rng.standard_normal(shape, dtype=np.float32) * np.float32(0.01)
        steady = np.random.default_rng(list(name.encode()))
        if kind == "odd":
            if "zero" in name:
                values = values * 0
            if "tiny" in name:
                values = values * np.float32(10.0 ** -int(name.split("tiny")[1][:2]))
            if "sparse" in name:
                values[rng.random(shape[0]) < 0.8] = 0
                values[::3] = 0
            if "rowscale" in name:
                values *= (10.0 ** steady.uniform(-44, 1, (shape[0], 1))).astype(np.float32)
            if "colscale" in name:
                values *= (10.0 ** steady.uniform(-44, 1, (1, shape[1]))).astype(np.float32)
            if "rank1" in name:
                values = np.outer(steady.standard_normal(shape[0]), steady.standard_normal(shape[1])) * 0.01
            if "ones" in name:
                values = np.full(shape, 0.01)
            if "onehot" in name:
                values = np.zeros(shape)
                values.flat[values.size // 3] = 1
            if "deadcol" in name:
                values[:, ::4] = 0
        parts.append(np.asarray(values, np.float32).ravel())
    return np.concatenate(parts)


def note_seals(member, name, keep=True):
    with open(f"{name}.seals", "a") as log:
        for seal in member.seals():
            digest = None
            if seal.parameters is not None and keep:
                digest = hashlib.sha1(seal.parameters.tobytes()).hexdigest()
                if not os.path.exists(f"{seal.state}.npy"):
                    np.save(f"{name}.part.npy", seal.parameters)
                    os.rename(f"{name}.part.npy", f"{seal.state}.npy")
            parts = [
                [it.peer, it.weight, [[s.ids.start, s.ids.stop, s.state] for s in it.spans]]
                for it in seal.contributions
            ]
            owners = {key: [[it.start, it.stop] for it in own] for key, own in seal.owners.items()}
            line = {
                key: getattr(seal, key)
                for key in ("epoch", "steps", "hash", "parent", "state", "saved", "samples", "peers", "loss")
            }
            print(
                json.dumps(line | {"parts": parts, "owners": owners, "digest": digest, "time": time.time()}), file=log
            )


def trainer(name, invitation, settings, batch=4, pause=0.02, kind="normal", weights=False, keep=True, scale=1.0):
    import swarmstep

    with swarmstep.Peer(invitation, keep_parameters=keep, **settings) as peer, open(f"{name}.batches", "a") as log:
        tensors = [(it.name, it.shape, it.offset) for it in peer.run.tensors]
        Path(f"{name}.layout").write_text(json.dumps(tensors))
        rng = np.random.default_rng(peer.seed)
        while True:
            note_seals(peer, name)
            if peer.ended:
                peer.stay()
                if peer.ended:
                    return
            seed, count = int(rng.integers(2**62)), int(rng.choice(np.atleast_1d(batch)))
            drawn = peer.draw(count) if peer.run.rows else count
            weight = float(rng.integers(1, 4 * count)) if weights else None
            ids = [[it.start, it.stop] for it in drawn.ids] if peer.run.rows else []
            line = {"key": peer.key, "tag": peer.tag, "state": peer.state_hash, "seed": seed, "ids": ids}
            print(json.dumps(line | {"weight": weight or count, "kind": kind, "scale": scale}), file=log, flush=True)
            time.sleep(pause)
            peer.step(noise(tensors, seed, kind) * np.float32(scale), drawn, weight=weight)


if __name__ == "__main__":
    trainer(**json.loads(sys.argv[2]))
