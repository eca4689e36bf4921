"""Four PyTorch peers train the 400M GPT on short rows. One is killed, and comes back too late to replay.

It fails unless all end with the same bits, the returned peer's samples count again, and a checkpoint is saved whose
files hold the bits that the peers had. It needs Linux, 50 GB of memory and 30 GB of disk, which it gives back.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import swarmstep
import torch
from safetensors import safe_open

from examples.gpt import text
from examples.gpt.model import GPT, PRESETS

from ..swarm import COMMAND, ENVIRONMENT, free_address
from .peer import bits

AWAY_EPOCHS = 6
PATIENCE_S = 900
KINDS = ["encode", "sum", "decode", "step"]
RECIPE = """name = "full-size"
weights = "weights.safetensors"
target_samples = {target}
rows = {rows}
staleness = 1
codec = "{codec}"
checkpoint_every = {checkpoint_at}
[optimizer]
kind = "{kind}"
lr = {lr}
"""


class Peers:
    """The run's processes. The first has the organiser's folder, and with it the first weights."""

    def __init__(self, out: Path, args: argparse.Namespace) -> None:
        self.out, self.processes = out, dict[int, subprocess.Popen[bytes]]()
        self.loop = [sys.executable, "-m", "bench.full_size.peer", args.text, str(args.layers)]
        self.environment = ENVIRONMENT | {"OMP_NUM_THREADS": str(args.threads)}
        self.addresses = [free_address() for _ in range(args.dialable)]
        self.folders = [out / "organiser" / "first-peer", *(out / f"peer-{peer}" for peer in range(1, args.peers))]
        swarmstep.save_weights(GPT(PRESETS["400M"]._replace(layers=args.layers)), out / "weights.safetensors")
        data, _ = text.load(args.text, PRESETS["400M"].context_bytes)
        (out / "run.toml").write_text(RECIPE.format(rows=len(data), **vars(args)))
        for words in [
            ["init", out / "run.toml", "--dir", out / "organiser", "--peer", self.addresses[0]],
            ["invite", "volunteer", "--dir", out / "organiser", "--out", out / "invitation"],
        ]:
            subprocess.run([*COMMAND, *words], env=ENVIRONMENT, check=True, stdout=subprocess.DEVNULL)
        (out / "weights.safetensors").unlink()

    def alone_gb(self) -> float:
        return json.loads(subprocess.check_output(self.loop, env=self.environment))["peak_gb"]

    def start(self, peer: int) -> None:
        words = [*self.loop, "--folder", self.folders[peer]]
        words += ["--listen", self.addresses[peer]] if peer < len(self.addresses) else []
        words += ["--invitation", self.out / "invitation"] if peer else []
        with (self.out / f"{peer}.jsonl").open("a") as notes, (self.out / f"{peer}.log").open("a") as log:
            self.processes[peer] = subprocess.Popen(words, env=self.environment, stdout=notes, stderr=log)

    def kill(self, peer: int) -> None:
        process = self.processes.pop(peer)
        process.kill()
        process.wait()

    def notes(self, peer: int, having: str) -> list[dict[str, Any]]:
        lines = (self.out / f"{peer}.jsonl").read_text().split("\n")[:-1]
        return [note for note in map(json.loads, lines) if note.get(having) is not None]

    def epochs(self, peer: int) -> dict[int, dict[str, Any]]:
        return {note["epoch"]: note for note in self.notes(peer, "epoch")}

    def newest(self, peer: int) -> int:
        return max(self.epochs(peer), default=-1)

    def counted_after(self, peer: int, epoch: int) -> bool:
        return any(note["counted"] and note["sealed"] > epoch for note in self.notes(peer, "sealed"))

    def wait_until(self, what: str, condition: Callable[[], object]) -> None:
        began = time.monotonic()
        while not condition():
            if any(process.poll() is not None for process in self.processes.values()):
                sys.exit(f"a peer ended before {what}")
            if time.monotonic() - began > PATIENCE_S:
                sys.exit(f"waited in vain until {what}")
            time.sleep(0.5)
        print(f"epoch {self.newest(0):3}, {time.monotonic() - began:4.0f} s later: {what}", flush=True)


def play(peers: Peers, everyone: range) -> None:
    for peer in everyone:
        peers.start(peer)
    peers.wait_until("every peer's samples have counted", lambda: all(peers.counted_after(p, 0) for p in everyone))
    victim, killed_at = everyone[-1], peers.newest(0)
    peers.kill(victim)
    peers.wait_until("the last peer, killed, is far behind", lambda: peers.newest(0) >= killed_at + AWAY_EPOCHS)
    peers.start(victim)
    peers.wait_until("it has been restarted, and has caught up", lambda: peers.newest(victim) > killed_at + 1)
    peers.wait_until("its samples count again", lambda: peers.counted_after(victim, killed_at + AWAY_EPOCHS))
    peers.wait_until("a checkpoint is saved", lambda: peers.notes(0, "saved"))
    peers.wait_until("all are at one epoch", lambda: len({peers.newest(peer) for peer in everyone}) == 1)


def check(peers: Peers, everyone: range, layers: int) -> None:
    had: dict[int, str] = {}
    for note in (note for peer in everyone for note in peers.notes(peer, "epoch")):
        if had.setdefault(note["epoch"], note["bits"]) != note["bits"]:
            sys.exit(f"the peers' parameters differ at epoch {note['epoch']}")
    with torch.device("meta"):
        names = [name for name, _ in GPT(PRESETS["400M"]._replace(layers=layers)).named_parameters()]
    saved, holders = peers.notes(0, "saved")[-1]["saved"], 0
    for path in (path for folder in peers.folders for path in folder.glob(f"states/{saved:012}-*.safetensors")):
        with safe_open(path, "pt") as file:
            holders += bits(file.get_tensor(name) for name in names) == had[saved]
    if holders < 3:
        sys.exit(f"only {holders} files hold the parameters of epoch {saved}")
    print(f"Each epoch's parameters are the same bits on all peers, and {holders} files hold those of epoch {saved}.")


def report(peers: Peers, everyone: range, alone_gb: float) -> None:
    losses = [note["loss"] for note in peers.notes(0, "loss")]
    print(f"The loss went from {losses[0]:.2f} to {losses[-1]:.2f}. By itself the trainer peaks at {alone_gb:.2f} GB.")
    print(f"peer  peak GB  beside the trainer  CPU s an epoch: {'  '.join(f'{kind:>6}' for kind in KINDS)}   epoch s")
    for peer in everyone:
        notes, peak_gb = peers.notes(peer, "epoch"), max(note["peak_gb"] for note in peers.notes(peer, "peak_gb"))
        first, last = next(note for note in notes if note["life"] == notes[-1]["life"]), notes[-1]
        epochs = max(last["epoch"] - first["epoch"], 1)
        cpu = "  ".join(f"{(last['cpu'][f'{kind}_s'] - first['cpu'][f'{kind}_s']) / epochs:6.2f}" for kind in KINDS)
        epoch_s = (last["at_s"] - first["at_s"]) / epochs
        print(f"{peer:4}  {peak_gb:7.2f}  {peak_gb - alone_gb:18.2f}  {'':15} {cpu}  {epoch_s:8.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, default=Path("out/full-size"), help="keeps the peers' logs")
    parser.add_argument("--text", type=Path, default=text.GCIDE)
    parser.add_argument("--layers", type=int, default=PRESETS["400M"].layers, help="8 make 100M parameters")
    parser.add_argument("--peers", type=int, default=4)
    parser.add_argument("--dialable", type=int, default=4, help="these few own every chunk, so fewer hold more each")
    parser.add_argument("--threads", type=int, default=2, help="PyTorch's, in each peer")
    parser.add_argument("--kind", default="adamw", help="with muon, give --lr 0.02 --codec lean too")
    parser.add_argument("--lr", type=float, default=0.0001)
    parser.add_argument("--codec", default="rot2-4")
    parser.add_argument("--target", type=int, default=24)
    parser.add_argument("--checkpoint-at", type=int, default=16, help="late, so that the disk need hold only one")
    args = parser.parse_args()

    args.out.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=args.out) as scratch:
        peers, everyone = Peers(Path(scratch), args), range(args.peers)
        alone_gb = peers.alone_gb()
        try:
            play(peers, everyone)
        finally:
            # Peers that left in good order would each store one more state.
            for peer in list(peers.processes):
                peers.kill(peer)
            for log in [*peers.out.glob("*.jsonl"), *peers.out.glob("*.log")]:
                shutil.copy(log, args.out)
        check(peers, everyone, args.layers)
        report(peers, everyone, alone_gb)


if __name__ == "__main__":
    main()
