"""Plays loops on three real peers. Is each update the mean of the rows that its seal names?

Exits with 1 if a loop crashes, stalls or trains wrongly.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import swarmstep
import torch
from torch import Tensor, nn

from ..swarm import free_address
from .loops import DATA, LOOPS, Net, Volunteer, X, Y

NAMES = ("ada", "ben", "cleo")
"""The first is the judge."""
EPOCHS, RATE, TARGET = 25, 0.1, 192
FEWEST_UPDATES = 5
PATIENCE_S = 240
COMMAND = [sys.executable, "-m", "swarmstep"]


def flat(model: nn.Module) -> Tensor:
    return torch.cat([it.detach().float().cpu().flatten() for it in model.parameters()])


def train(loop: str, device: str, folder: Path, name: str) -> bool:
    """Gives whether all is well, as far as this volunteer can tell."""
    torch.backends.cudnn.allow_tf32 = False
    is_judge = name == NAMES[0]
    model = Net(loop).to(device, torch.bfloat16 if loop == "bf16" and not is_judge else torch.float32)
    states: dict[str, Tensor] = {}
    seals: list[swarmstep.Seal] = []

    def is_done(optimizer: swarmstep.Optimizer) -> bool:
        # After the first batch, and so after the checks of the loss, all wait for each other.
        if not (ready := folder / f"{name}.ready").exists():
            ready.touch()
            while len(list(folder.glob("*.ready"))) < len(NAMES):
                time.sleep(0.05)
        if is_judge:
            seals.extend(optimizer.seals())
            if optimizer.state_hash not in states:
                states[optimizer.state_hash] = flat(model)
        return optimizer.epoch >= EPOCHS

    settings = {"folder": folder / name, "listen": "127.0.0.1:0", "show_progress": False}
    with Volunteer(loop, model, device, folder / f"{name}.txt", settings, is_done).train() as optimizer:
        if not is_judge:
            return True
        spans = [span for seal in seals for it in seal.contributions for span in it.spans]
        rows, dropped = {it: optimizer.rows_of(it.ids) for it in spans}, optimizer.status()["drop_reasons"]
    errors = errors_of_updates(Net(loop), seals, states, rows)
    peers = len({it.peer for seal in seals for it in seal.contributions})
    print(f"{len(errors)} updates of {peers} peers, the worst off by {max(errors, default=0):.2g}; dropped {dropped}")
    limit = 0.02 if loop.endswith("fp16") else 0.2 if loop == "bf16" else 2e-3
    return len(errors) >= FEWEST_UPDATES and peers == len(NAMES) and all(it <= limit for it in errors)


def errors_of_updates(
    reference: Net, seals: list[swarmstep.Seal], states: dict[str, Tensor], rows: dict[swarmstep.Span, list[int]]
) -> list[float]:
    """How far each update is from one process's, as a share of its length."""
    errors, by_hash = [], {it.hash: it for it in seals}
    for seal in seals:
        spans, parent = [span for it in seal.contributions for span in it.spans], by_hash.get(seal.parent)
        if not spans or not parent or not {seal.state, parent.state, *(it.state for it in spans)} <= states.keys():
            continue
        reference.zero_grad()
        for span in spans:
            nn.utils.vector_to_parameters(states[span.state], reference.parameters())
            (reference(X[rows[span]], Y[rows[span]])[0] * len(rows[span])).backward()
        total = torch.cat([it.grad.flatten() for it in reference.parameters() if it.grad is not None])
        due = -RATE * total / seal.samples
        errors.append(float((states[seal.state] - states[parent.state] - due).norm() / due.norm()))
    return errors


def organise(loop: str, folder: Path, address: str) -> None:
    swarmstep.save_weights(Net(loop), folder / "first.safetensors")
    (folder / "run.toml").write_text(
        f'name = "card"\nweights = "first.safetensors"\ntarget_samples = {TARGET}\nrows = {len(DATA)}\ncodec = "f32"\n'
        f'staleness = {int(loop == "stale")}\noptimizer = {{ kind = "sgd", lr = {RATE} }}\n'
    )
    invitations = [["invite", it, "--out", f"{it}.txt", "--no-vote"] for it in NAMES]
    for words in [["init", "run.toml", "--peer", address], *invitations]:
        subprocess.run([*COMMAND, *words, "--dir", "run"], cwd=folder, check=True, capture_output=True)


def play(loop: str, device: str) -> bool:
    with tempfile.TemporaryDirectory() as top:
        organise(loop, folder := Path(top), address := free_address())

        def start(name: str, *words: str) -> subprocess.Popen[bytes]:
            with (folder / f"{name}.log").open("w") as log:
                return subprocess.Popen(words, stdout=log, stderr=subprocess.STDOUT)

        first = start("first", *COMMAND, "join", f"--dir={folder}/run/first-peer", f"--listen={address}")
        itself = [sys.executable, "-m", "bench.card.check", loop, f"--device={device}"]
        peers = [start(it, *itself, f"--volunteer={folder / it}") for it in NAMES]
        deadline = time.monotonic() + PATIENCE_S
        while None in (codes := [it.poll() for it in peers]) and not any(codes) and time.monotonic() < deadline:
            time.sleep(0.2)
        for process in (first, *peers):
            process.kill()
            process.wait()
        logs = [(folder / f"{it}.log").read_text().strip() for it in NAMES]
    if is_sound := all(it == 0 for it in codes):
        print(f"holds {loop}: {logs[0].splitlines()[-1]}", flush=True)
    else:
        worst = next((log for log, code in zip(logs, codes, strict=True) if code), logs[0])
        print(f"FAILS {loop} {codes}: {worst[-1500:]}", flush=True)
    return is_sound


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loops", nargs="*", help=f"by default all of: {' '.join(LOOPS)}")
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--jobs", type=int, default=4, help="how many loops are played at once")
    parser.add_argument("--volunteer", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if unknown := set(args.loops) - set(LOOPS):
        parser.error(f"there is no loop {min(unknown)}")
    os.environ |= {"SWARMSTEP_UPNP": "0", "SWARMSTEP_DHT": "0", "OMP_NUM_THREADS": "1"}
    if args.volunteer:
        return train(args.loops[0], args.device, args.volunteer.parent, args.volunteer.name)
    with ThreadPoolExecutor(args.jobs) as pool:
        return all(list(pool.map(lambda loop: play(loop, args.device), args.loops or LOOPS)))


if __name__ == "__main__":
    sys.exit(not main())
