"""Three volunteers fine-tune distilgpt2 with `swarmstep train`, and one process does the same. See docs/jobs.md.

The text is Python's standard library. It needs `swarmstep[train]`, 12 GB of memory and 8 GB of disk.
"""

import argparse
import json
import subprocess
import sysconfig
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import torch
from safetensors.torch import load_file
from swarmstep.jobs.cache import Shards
from swarmstep.jobs.description import Index
from torch import Tensor
from transformers import AutoModelForCausalLM

from .swarm import COMMAND, ENVIRONMENT, free_address

MODEL = "distilbert/distilgpt2"
EPOCHS, TARGET, TOKENS_PER_ROW, RATE, HELD_OUT_ROWS = 30, 16, 64, 1e-4, 192
RUN = f"""\
name = "finetune"
target_samples = {TARGET}
staleness = 0
clip_norm = 1.0
checkpoint_every = {EPOCHS}
optimizer = {{ lr = {RATE} }}
schedule = {{ decay = "linear", decay_epochs = {EPOCHS}, final_lr = {RATE / 10} }}
job = {{ model = "{MODEL}", shards = "train" }}
"""


def command(out: Path, *words: object) -> None:
    subprocess.run([*COMMAND, *map(str, words)], cwd=out, env=ENVIRONMENT, check=True)


def shard(out: Path, name: str, files: list[Path]) -> Tensor:
    command(out, "shard", *files, "--tokenizer", MODEL, "--length", TOKENS_PER_ROW, "--out", name)
    index = Index(**json.loads((out / name / "index.json").read_text()))
    return torch.as_tensor(Shards(index, [str(out / name)], out / "cache", 0).rows(range(index.rows)))


def train_in_a_swarm(out: Path, model: Any) -> None:
    (out / "run.toml").write_text(RUN)
    command(out, "init", "run.toml", "--dir", "run", "--peer", address := free_address())
    volunteers = [["--dir", "run/first-peer", "--listen", address]]
    for name in "ada", "ben":
        command(out, "invite", name, "--dir", "run", "--out", f"{name}.txt")
        volunteers.append([f"{name}.txt", "--dir", name, "--listen", free_address()])
    with ExitStack() as stack:
        train = [*COMMAND, "train", "--yes", "--max-monthly", "none", "--until-epoch", str(EPOCHS)]
        processes = [subprocess.Popen([*train, *words], cwd=out, env=ENVIRONMENT) for words in volunteers]
        for process in processes:
            stack.callback(process.kill)
        if processes[0].wait():
            raise SystemExit("the first volunteer failed")
    command(out, "export", "model.safetensors", "--dir", "run/first-peer", "--offline")
    model.load_state_dict(load_file(out / "model.safetensors"))


def train_alone(model: Any, rows: Tensor, seed: int) -> None:
    torch.manual_seed(seed)
    optimizer = torch.optim.AdamW(model.train().parameters(), fused=True)
    for epoch, batch in enumerate(rows[torch.randperm(len(rows))[: EPOCHS * TARGET]].split(TARGET), 1):
        model(batch, labels=batch).loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.param_groups[0]["lr"] = RATE * (1 - 0.9 * epoch / EPOCHS)
        optimizer.step()
        optimizer.zero_grad()


@torch.no_grad()
def report(name: str, model: Any, held_out: Tensor) -> None:
    losses = [model.eval()(batch, labels=batch).loss for batch in held_out.split(TARGET)]
    print(f"{name}: held-out loss {torch.stack(losses).mean():.4f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a folder that does not exist yet")
    (out := parser.parse_args().out.resolve()).mkdir(parents=True)
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    held_out = shard(out, "held-out", files[::10])[:HELD_OUT_ROWS]
    rows = shard(out, "train", [it for it in files if it not in files[::10]])
    report("before", model := AutoModelForCausalLM.from_pretrained(MODEL), held_out)
    train_in_a_swarm(out, model)
    report("the swarm", model, held_out)
    for seed in range(3):
        train_alone(model := AutoModelForCausalLM.from_pretrained(MODEL), rows, seed)
        report(f"one process, seed {seed}", model, held_out)


if __name__ == "__main__":
    main()
