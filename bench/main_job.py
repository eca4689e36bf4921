"""Eight volunteers train a tiny model while they are killed. Does it end at one process's held-out loss?

    python -m bench.main_job llama OUT

Only the command `swarmstep` is used. The reference is plain PyTorch, and cuts its own rows from the text.
"""

import argparse
import gzip
import json
import random
import subprocess
import sys
import time
from pathlib import Path

import torch
from safetensors.torch import load_file
from transformers import AutoConfig, AutoModelForCausalLM, LlamaConfig, MixtralConfig, PretrainedConfig

from .swarm import COMMAND, ENVIRONMENT

VOLUNTEERS = 8
LENGTH = 32
TARGET = 128
LR = 0.002
CLIP_NORM = 1.0
KILL_EVERY_S = 15
PATIENCE_S = 1200
ORDERS = 3
AIM = 0.01


def make_config(kind: str) -> PretrainedConfig:
    shape = {
        "vocab_size": 256,
        "hidden_size": 48,
        "intermediate_size": 96,
        "num_hidden_layers": 2,
        "num_attention_heads": 2,
        "num_key_value_heads": 2,
        "max_position_embeddings": LENGTH,
    }
    if kind == "llama":
        return LlamaConfig.from_dict(shape)
    return MixtralConfig.from_dict(shape | {"num_local_experts": 4, "num_experts_per_tok": 2})


def split_text(path: Path) -> tuple[bytes, bytes]:
    """Three megabytes of the text: what to train on, and every 25th block, which is held out."""
    with gzip.open(path) as file:
        text = bytes(byte for byte in file.read(4_000_000)[1_000_000:] if byte == 10 or 32 <= byte < 127)
    blocks = [text[start : start + 4096] for start in range(0, len(text), 4096)]
    return b"".join(block for n, block in enumerate(blocks) if n % 25), b"".join(blocks[::25])


def cut(text: bytes) -> torch.Tensor:
    return torch.tensor(list(text[: len(text) // LENGTH * LENGTH])).view(-1, LENGTH)


def swarmstep(out: Path, command: str) -> str:
    return subprocess.run(
        [*COMMAND, *command.split()], cwd=out, env=ENVIRONMENT, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def start(out: Path, name: str, command: str) -> subprocess.Popen[bytes]:
    with (out / f"{name}.log").open("ab") as log:
        return subprocess.Popen(
            [*COMMAND, *command.split()], cwd=out, env=ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


def organise(out: Path, text: bytes, epochs: int, port: int) -> None:
    (out / "train.txt").write_bytes(text)
    (out / "run.toml").write_text(
        f'name = "main-job"\ntarget_samples = {TARGET}\nstaleness = 0\ncodec = "f32"\n'
        f"clip_norm = {CLIP_NORM}\ncheckpoint_every = {epochs // 3}\noptimizer = {{ lr = {LR} }}\n"
        'job = { config = "config.json", shards = "shards" }\n'
    )
    swarmstep(out, f"shard train.txt --tokenizer bytes --length {LENGTH} --out shards")
    print(swarmstep(out, f"init run.toml --dir run --peer 127.0.0.1:{port}"), flush=True)


def train_under_kills(out: Path, epochs: int, port: int) -> int:
    """Trains until `epochs` is saved, exports that checkpoint, and returns the number of kills."""

    def volunteer(n: int) -> subprocess.Popen[bytes]:
        options = f"--yes --max-monthly none --batch-size 8 --listen 127.0.0.1:{port + 1 + n}"
        return start(out, f"v{n}", f"train v{n}.txt --dir v{n} {options}")

    def progress() -> tuple[int, int]:
        status = json.loads(swarmstep(out, "status --dir run/first-peer --json"))
        return status["epoch"] or 0, status["saved"] or 0

    for n in range(VOLUNTEERS):
        swarmstep(out, f"invite v{n} --dir run --out v{n}.txt")
    first = start(out, "first", f"join --dir run/first-peer --listen 127.0.0.1:{port}")
    peers: list[subprocess.Popen[bytes]] = []
    chance, kills = random.Random(0), 0
    began = last_kill = time.monotonic()
    try:
        swarmstep(out, "export first.safetensors --invitation v0.txt --newest")
        peers += [volunteer(n) for n in range(VOLUNTEERS)]
        while (now := progress())[1] < epochs:
            if time.monotonic() - began > PATIENCE_S:
                raise TimeoutError(f"the swarm is only at epoch {now[0]}")
            if any(peer.poll() is not None for peer in peers):
                raise RuntimeError("a volunteer has ended by itself")
            if now[0] > 0 and time.monotonic() - last_kill > KILL_EVERY_S:
                n = chance.randrange(VOLUNTEERS)
                peers[n].kill()
                peers[n].wait()
                peers[n] = volunteer(n)
                kills, last_kill = kills + 1, time.monotonic()
                print(f"{last_kill - began:.0f} s, epoch {now[0]}: killed v{n}", flush=True)
            time.sleep(1)
        print(swarmstep(out, f"export last.safetensors --dir run/first-peer --epoch {epochs}"), flush=True)
    finally:
        for peer in [*peers, first]:
            peer.terminate()
        for peer in [*peers, first]:
            peer.wait()
    return kills


def counted_rows(out: Path, epochs: int) -> list[int]:
    seals = json.loads(swarmstep(out, "audit run/first-peer --json"))["seals"]
    kept = [seal for seal in seals if seal["standing"] == "kept" and seal["epoch"] <= epochs]
    if [seal["epoch"] for seal in kept] != list(range(1, epochs + 1)):
        raise RuntimeError("the first peer's seals have a gap")
    return [sum(seal["samples"].values()) for seal in kept if not seal.get("skip")]


def load(out: Path, name: str) -> torch.nn.Module:
    config = AutoConfig.from_pretrained(out)
    model: torch.nn.Module = AutoModelForCausalLM.from_config(config)  # type: ignore[no-untyped-call]
    model.load_state_dict(load_file(out / name))
    return model


@torch.no_grad()
def held_out_loss(model: torch.nn.Module, rows: torch.Tensor) -> float:
    model.eval()
    total = sum(float(model(input_ids=part, labels=part).loss) * len(part) for part in torch.split(rows, 256))
    return total / len(rows)


def train_alone(model: torch.nn.Module, rows: torch.Tensor, counts: list[int], seed: int, balances: bool) -> None:
    optimizer = torch.optim.AdamW(model.parameters(), lr=LR)
    order = torch.randperm(len(rows), generator=torch.Generator().manual_seed(seed))
    options = {"output_router_logits": True} if balances else {}
    for ids in torch.split(order[: sum(counts)], counts):
        model(input_ids=rows[ids], labels=rows[ids], **options).loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), CLIP_NORM)
        optimizer.step()
        optimizer.zero_grad()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["llama", "mixtral"])
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--text", type=Path, default=Path("/usr/share/dictd/gcide.dict.dz"))
    parser.add_argument("--epochs", type=int, default=150, help="a multiple of three")
    parser.add_argument("--port", type=int, default=26100, help="the first of nine")
    parser.add_argument("--compare-only", action="store_true", help="OUT has a finished run")
    args = parser.parse_args()
    text, held_out = split_text(args.text)
    if not args.compare_only:
        args.out.mkdir(parents=True)
        make_config(args.kind).save_pretrained(args.out)
        organise(args.out, text, args.epochs, args.port)
        print(f"Kills: {train_under_kills(args.out, args.epochs, args.port)}", flush=True)
    counts = counted_rows(args.out, args.epochs)
    print(f"{len(counts)} steps of {min(counts)} to {max(counts)} rows, {sum(counts)} in all")
    swarm = held_out_loss(load(args.out, "last.safetensors"), cut(held_out))
    print(f"The swarm: {swarm:.4f}", flush=True)
    alone = []
    for seed in range(ORDERS):
        model = load(args.out, "first.safetensors")
        train_alone(model, cut(text), counts, seed, balances=args.kind == "mixtral")
        alone.append(held_out_loss(model, cut(held_out)))
        print(f"One process, order {seed}: {alone[-1]:.4f}", flush=True)
    excess = swarm * ORDERS / sum(alone) - 1
    print(f"The swarm is {excess:+.2%} from their mean.")
    return int(abs(excess) > AIM)


if __name__ == "__main__":
    sys.exit(main())
