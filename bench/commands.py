"""Times the organiser's commands, with their peak memory, on a run of a given size and age. Linux only, with GNU time.

The run has Muon, made-up gradients, and three peers on loopback. The first makes the epochs alone, which is quicker.
A second call with the same folder goes on with that run, so an old one has to be made only once.
"""

import argparse
import json
import re
import shutil
import subprocess
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
import swarmstep
from safetensors.numpy import save_file

from .swarm import COMMAND, ENVIRONMENT, free_address

WIDEST = 1024
VOLUNTEERS = 3000
JOIN = "join {0}.txt --dir {0} --listen 127.0.0.1:0 --dashboard-port"
LOCAL = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Stopwatch:
    """Runs commands in a folder, and keeps the seconds and the megabytes of each."""

    def __init__(self, program: list[str], folder: Path) -> None:
        self.program, self.folder = program, folder
        self.figures: dict[str, list[tuple[float, float]]] = defaultdict(list)

    def _start(self, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.folder / "log").open("a") as log:
            return subprocess.Popen(command, cwd=self.folder, env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=log)

    def _note(self, label: str, began: float, peak_kib: str) -> None:
        self.figures[label].append((time.monotonic() - began, int(peak_kib) * 1024 / 1e6))

    def run(self, label: str, words: str) -> None:
        began = time.monotonic()
        # A child of this process would count its memory too.
        if self._start(["time", "--format=%M", "--output=peak", *self.program, *words.split()]).wait():
            raise SystemExit(f"{label} has failed: see {self.folder / 'log'}")
        self._note(label, began, (self.folder / "peak").read_text())

    @contextmanager
    def serving(self, label: str, words: str, is_ready: Callable[[dict[str, Any]], bool]) -> Iterator[None]:
        """Times a command until its status is ready, and ends it afterwards. Its port goes after the last word."""
        address, began = free_address(), time.monotonic()
        with self._start([*self.program, *words.split(), address.split(":")[1]]) as process:
            try:
                while process.poll() is None:
                    with suppress(OSError), LOCAL.open(f"http://{address}/status.json") as answer:
                        if is_ready(json.load(answer)):
                            break
                    time.sleep(0.02)
                else:
                    raise SystemExit(f"{label} has failed: see {self.folder / 'log'}")
                memory = Path(f"/proc/{process.pid}/status").read_text()
                self._note(label, began, re.findall(r"VmHWM:\s*(\d+)", memory)[0])
                yield
            finally:
                process.terminate()


def has_epoch(status: dict[str, Any]) -> bool:
    return status["epoch"] is not None


def found(watch: Stopwatch, parameters: int, repeats: int) -> None:
    weights, width = watch.folder / "first.safetensors", min(WIDEST, int(parameters**0.5))
    matrix = np.random.default_rng(0).normal(0, 0.02, (width, width)).astype(np.float32)
    save_file({f"layers.{layer}.weight": matrix for layer in range(round(parameters / width**2))}, weights)
    recipe = f'name = "timed"\nweights = "{weights.name}"\ntarget_samples = 8\noptimizer = {{ kind = "muon" }}\n'
    (watch.folder / "run.toml").write_text(recipe)
    for _ in range(repeats):
        shutil.rmtree(watch.folder / "run", ignore_errors=True)
        watch.run("init", f"init run.toml --dir run --peer {free_address()}")
    weights.unlink()


def train(peer: swarmstep.Peer, is_done: Callable[[swarmstep.Peer], bool]) -> None:
    random = np.random.default_rng(peer.seed)
    while not is_done(peer):
        peer.step(random.standard_normal(peer.parameters.size, np.float32), 8, loss=1.0)


def time_commands(watch: Stopwatch, is_saved: bool) -> None:
    batch = time.time_ns()
    names = "".join(f"Volunteer {batch} {number}\n" for number in range(VOLUNTEERS))
    (watch.folder / "list.csv").write_text(f"name\n{names}")
    watch.run("invite, 3,000", "invite --from list.csv --no-vote --dir run")
    watch.run("invite", f"invite {batch} --dir run")
    watch.run("status", "status --dir run/first-peer")
    with watch.serving("dashboard", "dashboard --dir run/first-peer --port", bool):
        pass
    watch.run("amend, no change", "amend --dir run")
    watch.run("export", "export model.safetensors --invitation ada.txt" + ("" if is_saved else " --newest"))
    (watch.folder / "model.safetensors").unlink()
    watch.run("audit", "audit run/first-peer")
    watch.run("audit --json", "audit run/first-peer --json")
    watch.run("credit", "credit run/first-peer")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--parameters", type=int, default=4096)
    parser.add_argument("--epochs", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--program", type=Path, help="a swarmstep binary, in place of the Python package's")
    args = parser.parse_args()

    args.folder.mkdir(parents=True, exist_ok=True)
    watch = Stopwatch([str(args.program.resolve())] if args.program else COMMAND, args.folder)
    if not (args.folder / "run").exists():
        found(watch, args.parameters, args.repeats)
    address = (args.folder / "run/peers").read_text().strip()
    if args.epochs and not (args.folder / "ada").exists():
        with swarmstep.Peer(None, folder=args.folder / "run/first-peer", listen=address, upnp=False) as peer:
            train(peer, lambda peer: peer.epoch >= args.epochs)
    with ExitStack() as peers:
        # In a run that has been off, it has no epoch until the others are back.
        first = f"join --dir run/first-peer --listen {address} --dashboard-port"
        peers.enter_context(watch.serving("join, until the first peer answers", first, bool))
        for name in "ada", "ben":
            watch.run("invite", f"invite {name} --dir run --out {name}.txt")
        watch.run("invite", "invite cy --no-vote --dir run --out cy.txt")
        if args.epochs:
            peers.enter_context(watch.serving("join, until a helper answers", JOIN.format("ben"), bool))
            ada = args.folder / "ada"
            peer = swarmstep.Peer(ada.with_suffix(".txt"), folder=ada, listen="127.0.0.1:0", upnp=False)
            train(peers.enter_context(peer), lambda peer: (peer.saved or 0) >= args.epochs)
        for _ in range(args.repeats):
            time_commands(watch, is_saved=args.epochs > 0)
        for _ in range(args.repeats):
            with watch.serving("join, until a newcomer is in step", JOIN.format("cy"), has_epoch):
                pass
            shutil.rmtree(args.folder / "cy")
    for label, figures in watch.figures.items():
        seconds, megabytes = zip(*figures, strict=True)
        print(f"{label:<36}{max(megabytes):>7.0f} MB  {', '.join(f'{it:.2f}' for it in seconds)} s")


if __name__ == "__main__":
    main()
