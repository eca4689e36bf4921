"""Counts what `swarmstep train` allocates for a 405M Llama, on a processor that stands in for a card of a given size.

A real run takes a few batches. The count has every tensor that the loop's thread makes, and raises as a full card does.
It lacks a card's own costs: the driver's context, the kernels' scratch and the allocator's waste. Nothing is compiled.
The host needs about 16 GB.
"""

import argparse
import itertools
import json
import os
import random
import tempfile
from pathlib import Path
from typing import Any
from unittest import mock

import torch
from swarmstep.jobs import machine, train
from swarmstep.jobs.allocations import Allocations
from swarmstep.training.learner import Learner

from .llama import call

CONFIG = {
    "model_type": "llama",
    "vocab_size": 49152,
    "hidden_size": 1024,
    "intermediate_size": 3584,
    "num_hidden_layers": 26,
    "num_attention_heads": 16,
    "num_key_value_heads": 4,
    "tie_word_embeddings": True,
}
TARGET, BATCHES = 64, 4


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--free-gb", type=float, default=6.5)
    parser.add_argument("--length", type=int, default=2048)
    parser.add_argument("--local-steps", choices=["muon", "adamw"])
    parser.add_argument("--precision", default="bfloat16", choices=["bfloat16", "float16", "float32"])
    args = parser.parse_args()
    os.environ |= {"SWARMSTEP_UPNP": "0", "SWARMSTEP_DHT": "0"}
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        found_run(args.length, args.local_steps)
        count(int(args.free_gb * 1e9), getattr(torch, args.precision))


def found_run(length: int, local_steps: str | None) -> None:
    Path("text.txt").write_text("".join(random.choices("abcdefgh ", k=5 * TARGET * length)))
    Path("config.json").write_text(json.dumps(CONFIG | {"max_position_embeddings": length}))
    keys = f'name = "memory"\ntarget_samples = {TARGET}\noptimizer = {{ kind = "{local_steps or "muon"}" }}\n'
    keys += "local_steps = 16\n" if local_steps else ""
    Path("run.toml").write_text(keys + 'job = { config = "config.json", shards = "shards" }\n')
    call("shard", "text.txt", "--tokenizer", "bytes", "--length", str(length), "--out", "shards")
    call("init", "run.toml", "--dir", "run")


def count(free_bytes: int, precision: torch.dtype) -> None:
    learn, batches, room_for_batches = Learner.learn, itertools.count(1), machine.room_for_batches
    card = Allocations(free_bytes)

    def room_on_card(device: torch.device, parameters: int, _: int, more_bytes: int) -> int:
        with mock.patch.object(machine, "free_bytes", return_value=free_bytes):
            return room_for_batches(device, parameters, 0, more_bytes)

    def learn_and_show(learner: Learner, drawn: Any) -> Any:
        card.peak_bytes = 0
        loss, steps = learn(learner, drawn), learner._optimizer.local_steps_taken
        print(f"batch {(at := next(batches))}: at most {card.peak_bytes / 1e9:.2f} GB, {steps} local steps", flush=True)
        if at == BATCHES:
            raise SystemExit
        return loss

    stand_ins: dict[str, Any] = {
        "room_for_batches": room_on_card,
        "has_own_memory": lambda _: True,
        "precision_of": lambda _: precision,
        # As on a card, so that a batch has two passes if they fit.
        "_seconds": lambda _, rows: 0.4 * len(rows),
    }
    with (
        torch._dynamo.config.patch(disable=True),  # type: ignore[attr-defined,unused-ignore]
        mock.patch.multiple(machine, **stand_ins),
        mock.patch.object(Learner, "learn", learn_and_show),
        card,
    ):
        train.main(["--dir=run/first-peer", "--yes", "--max-monthly=none", "--device=cpu", "--listen=127.0.0.1:0"])


if __name__ == "__main__":
    main()
