"""Trains the small GPT on real PyTorch peers under churn, and checks that they agree. See docs/training.md.

Writes OUT/swarm.json, which `python -m bench.churn_plot` draws beside training in one process.
"""

import argparse
import itertools
import json
import random
import sys
import time
from collections import Counter
from contextlib import closing
from dataclasses import asdict
from pathlib import Path
from typing import Any

import swarmstep
import torch
from torch.nn.utils import vector_to_parameters

from examples.gpt import text
from examples.gpt.model import GPT, PRESETS

from .one_process import Trial, held_out_loss
from .swarm import Swarm

FAULT_EVERY_S = 10
FOUNDER_LEAVES_AT_EPOCH = 10
LONGEST_STALL_S = 120

Notes = list[dict[str, Any]]


def describe(trial: Trial, staleness: int, rows: int) -> str:
    adamw = f"""\
betas = [{trial.beta1}, {trial.beta2}]
weight_decay = {trial.weight_decay}
cautious = {json.dumps(trial.rule == "cautious")}"""
    codec, rule = ("fitted", 'kind = "muon"') if trial.rule == "muon" else ("f32", adamw)
    return f"""\
name = "churn"
weights = "weights.safetensors"
rows = {rows}
target_samples = {trial.rows_an_epoch}
staleness = {staleness}
codec = "{codec}"

[optimizer]
lr = {trial.peak_rate}
lookahead = {trial.lookahead}
{rule}

[schedule]
warmup_epochs = {trial.warmup_epochs}
decay = "cosine"
decay_epochs = {trial.epochs - trial.warmup_epochs}
final_lr = {trial.peak_rate * trial.final_share}
"""


def loaded(notes: Notes) -> Notes:
    """The notes of the states that a peer's model has had."""
    return [note for note in notes if "parameters" in note]


class Watch:
    """Follows the newest epoch, and ends the benchmark if a trainer fails or nothing moves."""

    def __init__(self, swarm: Swarm) -> None:
        self.swarm, self.epoch, self.moved_at = swarm, 0, time.monotonic()

    def wait(self, seconds: float) -> None:
        time.sleep(seconds)
        for name, process in self.swarm.trainers.items():
            if process.poll() is not None:
                sys.exit(f"{name} ended by itself: see {self.swarm.out / 'logs' / name}.err")
        newest = max((note["epoch"] for name in self.swarm.trainers for note in self.swarm.notes(name)), default=0)
        if newest > self.epoch:
            self.epoch, self.moved_at = newest, time.monotonic()
        elif time.monotonic() - self.moved_at > LONGEST_STALL_S:
            sys.exit(f"no epoch after {self.epoch} for {LONGEST_STALL_S} s")


def owners(swarm: Swarm) -> list[str]:
    """The living trainers that made the newest update. Only under Muon are there any."""
    notes = {name: swarm.notes(name) for name in sorted(swarm.trainers)}
    seals = (note for own in notes.values() for note in own if note.get("owners"))
    newest = max(seals, key=lambda note: note["epoch"], default={"owners": []})
    return [name for name, own in notes.items() if any(note.get("key") in newest["owners"] for note in own)]


def churn(swarm: Swarm, watch: Watch, last_epoch: int, rng: random.Random) -> Counter[str]:
    """One fault after another until the last epoch. Each lasts until the next begins, and every other hits an owner."""
    faults = Counter[str]()
    for number, fault in enumerate(itertools.cycle(["restart", "freeze", "newcomer"])):
        if watch.epoch >= last_epoch:
            break
        owning = owners(swarm)
        victim = rng.choice(owning if owning and number % 2 == 0 else sorted(swarm.trainers))
        faults["owners_frozen" if fault == "freeze" else "owners_killed"] += victim in owning
        print(f"epoch {watch.epoch}: {fault}, {victim}", flush=True)
        faults[fault] += 1
        if fault == "freeze":
            swarm.freeze(victim)
            watch.wait(FAULT_EVERY_S)
            swarm.thaw(victim)
        else:
            swarm.kill(victim)
            watch.wait(FAULT_EVERY_S)
            swarm.start(victim if fault == "restart" else f"newcomer-{number}")
    return faults


def agreed_end(swarm: Swarm, watch: Watch, last_epoch: int) -> dict[str, Any]:
    """Waits for a state, from the last epoch on, that the model of every living trainer has had."""
    deadline = time.monotonic() + LONGEST_STALL_S
    while time.monotonic() < deadline:
        first, *others = (loaded(swarm.notes(name)) for name in swarm.trainers)
        for note in first:
            if note["epoch"] >= last_epoch and all(note in notes for notes in others):
                return note
        watch.wait(1)
    sys.exit(f"the peers had no state in common {LONGEST_STALL_S} s after the last fault")


def check(notes: dict[str, Notes]) -> None:
    """Over all peers that ever lived: no epoch went down, and one state hash always meant the same parameters."""
    parameters: dict[str, str] = {}
    for name, own in notes.items():
        epochs = [note["epoch"] for note in loaded(own)]
        if epochs != sorted(epochs):
            sys.exit(f"the epoch of {name} went down")
        for note in loaded(own):
            if parameters.setdefault(note["state"], note["parameters"]) != note["parameters"]:
                sys.exit(f"{name} had other parameters than its peers at epoch {note['epoch']}")


def history(seals: dict[str, dict[str, Any]], end_state: str) -> Notes:
    """The seals that lead to a state, oldest first, each with how many rows it counted and how many were stale."""
    chain = [next(seal for seal in seals.values() if seal["state"] == end_state)]
    while chain[-1]["parent"] in seals:
        chain.append(seals[chain[-1]["parent"]])
    chain.reverse()
    for parent, seal in itertools.pairwise(chain):
        seal["rows"] = sum(seal["rows_by_state"].values())
        seal["stale_rows"] = seal["rows"] - seal["rows_by_state"].get(parent["state"], 0)
    return [seal for seal in chain if seal.get("rows")]


def curve(chain: Notes, states: Path, model: GPT, held_out: text.Rows) -> dict[int, float]:
    losses = {}
    for seal in chain:
        if (kept := states / seal["state"]).exists():
            vector_to_parameters(
                torch.frombuffer(bytearray(kept.read_bytes()), dtype=torch.float32), model.parameters()
            )
            losses[seal["epoch"]] = held_out_loss(model, held_out)
    return losses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a folder that does not exist yet")
    parser.add_argument("--staleness", type=int, choices=[0, 1], default=0)
    parser.add_argument("--peers", type=int, default=16)
    parser.add_argument("--epochs", type=int, default=200)
    parser.add_argument("--target", type=int, default=1024)
    parser.add_argument("--lr", type=float, default=0.01)
    parser.add_argument("--beta1", type=float, default=0.9)
    parser.add_argument("--beta2", type=float, default=0.95)
    parser.add_argument("--lookahead", type=float, default=0.0)
    parser.add_argument("--rule", choices=["adamw", "cautious", "muon"], default="adamw")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--text", type=Path, default=text.GCIDE)
    args = parser.parse_args()

    settings = {name: getattr(args, name) for name in ("beta1", "beta2", "lookahead", "rule", "seed")}
    trial = Trial(args.epochs, args.target, args.lr, **settings)
    torch.set_num_threads(1)
    torch.manual_seed(trial.seed)
    model = GPT(PRESETS[trial.preset])
    data, held_out = text.load(args.text, PRESETS[trial.preset].context_bytes)
    args.out.mkdir(parents=True)
    swarmstep.save_weights(model, args.out / "weights.safetensors")
    (args.out / "run.toml").write_text(describe(trial, args.staleness, len(data)))

    with closing(Swarm(args.out, args.text)) as swarm:
        began, watch = time.monotonic(), Watch(swarm)
        for number in range(args.peers):
            swarm.start(f"peer-{number}")
        while watch.epoch < FOUNDER_LEAVES_AT_EPOCH:
            watch.wait(1)
        swarm.founder.kill()
        faults = churn(swarm, watch, trial.epochs, random.Random(trial.seed))
        end = agreed_end(swarm, watch, trial.epochs)
        summary = {"peers": len(swarm.trainers), "end": end, "seconds": round(time.monotonic() - began), **faults}

    notes = {name: swarm.notes(name) for name in swarm.addresses}
    check(notes)
    seals = {note["seal"]: note for own in notes.values() for note in own if "seal" in note}
    whole = history(seals, end["state"])
    chain = [seal for seal in whole if seal["epoch"] <= trial.epochs]
    rows = [seal["rows"] for seal in chain]
    if min(rows) < args.target:
        sys.exit(f"an epoch closed with {min(rows)} rows")
    summary |= {
        "staleness": args.staleness,
        "epochs_with_rival_seals": sum(
            count > 1 for count in Counter(seal["epoch"] for seal in seals.values()).values()
        ),
        "fewest_rows": min(rows),
        "mean_rows": round(sum(rows) / len(rows)),
        "stale_share": round(sum(seal["stale_rows"] for seal in chain) / sum(rows), 3),
    }
    print(json.dumps(summary, indent=2))
    losses = curve(chain, args.out / "states", model, held_out)
    summary |= {"trial": asdict(trial), "losses": losses, "seals": [seal["seal"] for seal in chain]}
    (args.out / "swarm.json").write_text(json.dumps(summary))


if __name__ == "__main__":
    main()
