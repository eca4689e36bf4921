"""Eight uneven volunteers train the example's GPT while they are killed, with local steps or without.

    python -m bench.local_steps.swarm OUT --local-steps 32
    python -m bench.local_steps.swarm OUT --codec factored

It prints the held-out loss, the samples that counted, and the bytes. Unix only.
"""

import argparse
import json
import random
import statistics
import sys
import time
from contextlib import closing
from pathlib import Path
from typing import Any

import swarmstep
import torch
from safetensors.torch import load_model

from examples.gpt import text
from examples.gpt.model import GPT, PRESETS

from ..swarm import Swarm, free_address

SPEEDS = (12, 8, 4, 2, 2, 2, 1, 1)
SHAPE = PRESETS["small"]
BITS = {"1": 1.0625, "2": 2.0625, "3": 3.0625, "4": 4.0625}
FACTORED_BITS = {0.13: 2.22, 0.57: 1.22, 0.86: 0.97, 1.52: 0.72, 2.72: 0.53, 7.0: 0.33, 12.0: 0.25}
"""A value's, by the variance that a format adds."""
FACTORED_STEP_BITS = 0.375


class Uneven(Swarm):
    rows_per_s: float

    def start(self, name: str) -> None:
        words = [self.out, name, self.text, free_address(), self.rows_per_s * SPEEDS[int(name)] / sum(SPEEDS)]
        self.trainers[name] = self._spawn(name, [sys.executable, "-m", f"{__package__}.volunteer", *map(str, words)])


def describe(args: argparse.Namespace, rows: int) -> str:
    each = args.local_steps or 1
    epochs = args.steps // each
    warmup = max(round(epochs / 10), 1)
    keys = {"name": "uneven", "weights": "first.safetensors", "rows": rows, "target_samples": args.rows * each}
    keys |= {"local_steps": args.local_steps, "codec": args.codec, "optimizer.kind": "muon", "optimizer.lr": args.lr}
    keys |= {"schedule.warmup_epochs": warmup, "schedule.decay": "linear", "schedule.decay_epochs": epochs - warmup}
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items() if value is not None)


def train(args: argparse.Namespace) -> int:
    """Gives the number of kills."""
    chance, kills = random.Random(args.seed), 0
    with closing(Uneven(args.out, args.text)) as swarm:
        swarm.rows_per_s = args.rows / args.step_s
        for number in range(len(SPEEDS)):
            swarm.start(str(number))
        killed_at = time.monotonic()
        while not (args.out / "last.safetensors").exists():
            if any(it.poll() is not None for it in swarm.trainers.values()):
                raise RuntimeError("a volunteer has ended by itself")
            if time.monotonic() - killed_at > args.kill_every_s:
                swarm.kill(name := chance.choice(sorted(swarm.trainers)))
                swarm.start(name)
                killed_at, kills = time.monotonic(), kills + 1
            time.sleep(1)
    return kills


def coded_bits(seal: dict[str, Any], codec: str) -> float:
    """For each parameter: the epoch's contributions, and its update once for each peer."""
    if codec != "factored":
        return len(seal["contributions"]) * BITS[codec[3]] + int(seal["peers"]) * BITS[codec[5]]
    variances = (samples * SHAPE.context_bytes / weight - 1 for samples, weight in seal["contributions"])
    uploads = (FACTORED_BITS[min(FACTORED_BITS, key=lambda it: abs(it - variance))] for variance in variances)
    return float(sum(uploads) + seal["peers"] * FACTORED_STEP_BITS)


def report(args: argparse.Namespace, held_out: torch.Tensor) -> None:
    notes = [json.loads(line) for it in args.out.glob("logs/?.jsonl") for line in it.read_text().split("\n")[:-1]]
    seals = {note["epoch"]: note for note in notes if note["contributions"]}.values()
    rows = sum(samples for seal in seals for samples, _ in seal["contributions"])
    load_model(model := GPT(SHAPE), args.out / "last.safetensors")
    with torch.no_grad():
        loss = sum(float(model.loss(it)) * len(it) for it in held_out.split(256)) / len(held_out)
    print(f"held-out loss {loss:.4f} after {len(seals)} epochs and {rows} rows")
    bits = sum(coded_bits(seal, args.codec) for seal in seals) / len(SPEEDS)
    sent = sum({note["life"]: note["sent_bytes"] for note in notes}.values()) / len(SPEEDS)
    print(f"for each volunteer: {bits:.0f} bits a parameter in coded values, and {sent / 1e6:.1f} MB sent in all")
    if args.local_steps:
        steps = statistics.quantiles((note["steps"] for note in notes if note["steps"]), n=10)
        print(f"steps before an epoch's last batch: {steps[0]:.0f}, {steps[4]:.0f}, {steps[8]:.0f} at 10, 50 and 90%")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--text", type=Path, default=Path("/usr/share/dictd/gcide.dict.dz"))
    parser.add_argument("--local-steps", type=int)
    parser.add_argument("--codec", default="rot2-2", help="factored, or rotU-D")
    parser.add_argument("--steps", type=int, default=1024, help="in the whole run")
    parser.add_argument("--rows", type=int, default=256, help="in one step")
    parser.add_argument("--step-s", type=float, default=0.7, help="how long all volunteers together take for that")
    parser.add_argument("--lr", type=float, default=0.04)
    parser.add_argument("--kill-every-s", type=float, default=60)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    data, held_out = text.load(args.text, SHAPE.context_bytes)
    args.out.mkdir(parents=True)
    torch.manual_seed(args.seed)
    swarmstep.save_weights(GPT(SHAPE), args.out / "first.safetensors")
    (args.out / "run.toml").write_text(describe(args, len(data)))
    began = time.monotonic()
    print(f"{train(args)} kills in {time.monotonic() - began:.0f} s")
    report(args, held_out.spread(8192))


if __name__ == "__main__":
    main()
