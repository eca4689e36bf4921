"""One volunteer of bench.local_steps.swarm, at a set speed. It prints what it sees as lines of JSON."""

import argparse
import json
import time
from pathlib import Path

import swarmstep
import torch
from safetensors.torch import save_model
from swarmstep.training.objective import is_experimenting

from examples.gpt import text
from examples.gpt.loss import loss
from examples.gpt.model import GPT, PRESETS

BATCHES_PER_S, FEWEST_ROWS = 3, 4


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("name")
    parser.add_argument("text", type=Path)
    parser.add_argument("listen")
    parser.add_argument("rows_per_s", type=float)
    args = parser.parse_args()
    data, model = text.load(args.text, PRESETS["small"].context_bytes)[0], GPT(PRESETS["small"])
    turn_at, steps = time.monotonic(), 0

    def slowed(model: GPT, rows: torch.Tensor) -> tuple[torch.Tensor, int]:
        if not is_experimenting():
            time.sleep(max(turn_at + len(rows) / args.rows_per_s - time.monotonic(), 0))
        return loss(model, rows)

    folder, size = args.out / "peers" / args.name, max(round(args.rows_per_s / BATCHES_PER_S), FEWEST_ROWS)
    with swarmstep.Optimizer(model, args.out / "invitation", folder=folder, listen=args.listen) as optimizer:
        for _ in optimizer.minimize(slowed, data, size, rows=data.rows):
            turn_at = time.monotonic()
            for seal in optimizer.seals():
                note = {
                    "epoch": seal.epoch,
                    "peers": seal.peers,
                    "contributions": [(it.samples, it.weight) for it in seal.contributions],
                    "life": optimizer.seed,
                    "steps": steps,
                    "sent_bytes": optimizer.status()["traffic"]["sent_bytes"],
                }
                print(json.dumps(note), flush=True)
            steps = optimizer.local_steps_taken
        save_model(model, str(kept := folder / "last.safetensors"))
        kept.replace(args.out / "last.safetensors")
        optimizer.stay()


if __name__ == "__main__":
    main()
