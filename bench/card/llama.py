"""`swarmstep train` on a 400M Llama and a graphics card, beside plain PyTorch on the same card.

The text is the Python source that is installed beside PyTorch. Options that are not listed go to `swarmstep train`.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import time
from contextlib import nullcontext
from pathlib import Path
from typing import Any, NamedTuple

import psutil  # type: ignore[import-untyped,unused-ignore]
import tokenizers  # type: ignore[import-untyped,unused-ignore]
import torch
import transformers
from swarmstep.jobs import machine
from torch import Tensor

from ..swarm import free_address

COMMAND = [sys.executable, "-m", "swarmstep"]
WARM_UP, TIMED_S = 3, 20


class Size(NamedTuple):
    device: str
    vocabulary: int
    length: int
    width: int
    layers: int
    text_bytes: int
    plain_rows: tuple[int, ...]

    def config(self) -> Any:
        return transformers.AutoConfig.for_model(
            "llama",
            vocab_size=self.vocabulary,
            hidden_size=self.width,
            intermediate_size=self.width * 11 // 4,
            num_hidden_layers=self.layers,
            num_attention_heads=self.width // 64,
            max_position_embeddings=self.length,
        )


FULL = Size("cuda", 32000, 2048, 1024, 26, 150_000_000, (1, 2, 4, 8, 16))
SMALL = Size("cpu", 8192, 256, 512, 6, 5_000_000, (2, 4, 8))


def call(*words: str) -> None:
    began = time.monotonic()
    subprocess.run([*COMMAND, *words], check=True)
    print(f"{words[0]} took {time.monotonic() - began:.0f} s", flush=True)


def sources(most_bytes: int) -> list[str]:
    paths = sorted(Path(torch.__file__).parents[1].rglob("*.py"))
    random.Random(0).shuffle(paths)
    texts = []
    for path in paths:
        text = path.read_bytes().decode("ascii", "ignore")
        if 2_000 < len(text) < 200_000 and text.replace("\n", "").isprintable():
            texts.append(text)
            if (most_bytes := most_bytes - len(text)) <= 0:
                break
    return list(dict.fromkeys(texts))


def prepare(size: Size) -> None:
    texts = sources(size.text_bytes)
    tokenizer = tokenizers.ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(texts[::5], size.vocabulary, special_tokens=["<end>"], show_progress=False)
    tokenizer.save("tokenizer.json")
    wrapper: Any = transformers.PreTrainedTokenizerFast
    wrapper(tokenizer_file="tokenizer.json", eos_token="<end>").save_pretrained("tokenizer")
    Path("text.jsonl").write_text("".join(json.dumps({"text": it}) + "\n" for it in texts))
    size.config().save_pretrained("config")
    call("shard", "text.jsonl", "--tokenizer", "tokenizer", "--length", str(size.length), "--out", "shards")


def plain(size: Size, how: str) -> None:
    """Passes that add up their gradients, with no optimizer and no data to load. So no real loop is faster."""
    with torch.device(size.device):
        model: Any = transformers.AutoModelForCausalLM.from_config(size.config())  # type: ignore[no-untyped-call]
    print(f"{model.num_parameters():,} parameters")
    is_card, forward = size.device == "cuda", torch.compile(model, dynamic=False) if how == "compiled" else model
    precision = machine.precision_of(torch.device(size.device))

    def take_passes(batch: Tensor, count: int) -> None:
        for _ in range(count):
            with torch.autocast(size.device, precision) if precision != torch.float32 else nullcontext():
                loss = forward(batch, labels=batch, use_cache=False).loss
            torch.autograd.backward(loss)
        loss.item()

    for rows in size.plain_rows:
        batch, began = torch.randint(size.vocabulary, (rows, size.length), device=size.device), time.monotonic()
        try:
            take_passes(batch, WARM_UP)
        except torch.OutOfMemoryError:
            return
        warm_up_s, began, done = time.monotonic() - began, time.monotonic(), 0
        while time.monotonic() - began < TIMED_S:
            take_passes(batch, 4)
            done += 4 * rows
        rate, peak_gb = done / (time.monotonic() - began), is_card and torch.cuda.max_memory_allocated() / 1e9
        print(f"{how}, {rows} rows: {rate:.2f} rows a second, {peak_gb:.1f} GB, {warm_up_s:.0f} s to warm up")


def status(folder: str) -> Any:
    done = subprocess.run([*COMMAND, "status", "--json", "--dir", folder], capture_output=True, text=True)
    return json.loads(done.stdout) if done.returncode == 0 else {}


def start(name: str, *words: str, cores: list[int] | None = None) -> subprocess.Popen[bytes]:
    command = [*(["taskset", "-c", ",".join(map(str, cores))] if cores else []), *COMMAND, *words]
    with Path(f"{name}.log").open("a") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=subprocess.STDOUT)


def swarm(args: argparse.Namespace, options_of_train: list[str]) -> None:
    shutil.rmtree("swarm", ignore_errors=True)
    os.mkdir("swarm")
    os.chdir("swarm")
    address, names = free_address(), [f"v{it}" for it in range(args.volunteers)]
    Path("run.toml").write_text(
        f'name = "card"\ntarget_samples = {args.target}\noptimizer = {{ kind = "{args.optimizer}" }}\n'
        + (f"local_steps = {args.local_steps}\n" if args.local_steps else "")
        + 'schedule = { warmup_epochs = 10 }\n[job]\nconfig = "../config"\nshards = "../shards"\n'
    )
    call("init", "run.toml", "--dir", "run", "--peer", address)
    for name in names:
        call("invite", name, "--dir", "run", "--out", f"{name}.txt")
    if args.free_gb:
        _filler = torch.empty(int(torch.cuda.mem_get_info()[0] - args.free_gb * 1e9), dtype=torch.uint8, device="cuda")

    def volunteer(name: str) -> subprocess.Popen[bytes]:
        options = ["--yes", "--max-monthly=none", "--listen=127.0.0.1:0", *options_of_train]
        return start(name, "train", f"{name}.txt", "--dir", name, *options, cores=args.cores)

    peers = {"first": start("first", "join", "--dir", "run/first-peer", "--listen", address)}
    peers |= {name: volunteer(name) for name in names}
    began, kill_at_s = time.monotonic(), args.kill_at
    last: dict[str, Any] = {}
    counts: list[tuple[float, int]] = []
    try:
        while (now_s := time.monotonic() - began) < args.seconds and any(peers[it].poll() is None for it in names):
            if kill_at_s and now_s > kill_at_s:
                peers[names[-1]].kill()
                peers[names[-1]].wait()
                peers[names[-1]], kill_at_s = volunteer(names[-1]), None
                print(f"{now_s:5.1f} s  killed and restarted {names[-1]}")
            if (seen := status(names[0])) and seen.get("epoch") != last.get("epoch"):
                last, living = seen, [psutil.Process(it.pid) for it in peers.values() if it.poll() is None]
                counts += [(now_s, seen["samples_counted"])] if seen["samples_counted"] else []
                shown = {key: seen.get(key) for key in ("epoch", "samples_counted", "batches_dropped", "saved")}
                shown["loss"] = (seen.get("history") or [{}])[-1].get("loss")
                memory_gb = [round(it.memory_info().rss / 1e9, 1) for it in living]
                print(f"{now_s:5.1f} s  {shown}  GB {memory_gb}", flush=True)
            time.sleep(0.5)
        if len(counts) > 1:
            (first_s, first), (last_s, final) = counts[0], counts[-1]
            print(f"{names[0]}: {(final - first) / (last_s - first_s):.2f} rows a second have counted")
        print(json.dumps(status(names[0]) or last)[: 3 * args.show])
    finally:
        for peer in peers.values():
            peer.kill()
            peer.wait()
    for name in peers:
        print(f"--- {name}\n{Path(f'{name}.log').read_text()[-args.show :]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("folder", type=Path)
    parser.add_argument("what", choices=["prepare", "plain", "swarm"])
    parser.add_argument("--small", action="store_true", help="a 28M model on the processor")
    parser.add_argument("--how", choices=["compiled", "eager"], default="compiled", help="of the plain loop")
    parser.add_argument("--cores", type=int, nargs="+", help="keep the volunteers to these, on Linux")
    parser.add_argument("--optimizer", choices=["muon", "adamw"], default="muon")
    parser.add_argument("--local-steps", type=int)
    parser.add_argument("--volunteers", type=int, default=1)
    parser.add_argument("--target", type=int, default=2048, help="rows in an epoch")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--free-gb", type=float, help="fill the card but for so much")
    parser.add_argument("--kill-at", type=float, help="kill the last volunteer after so many seconds, and restart it")
    parser.add_argument("--show", type=int, default=700, help="so many characters of each peer's log")
    args, options_of_train = parser.parse_known_args()
    os.environ |= {"SWARMSTEP_UPNP": "0", "SWARMSTEP_DHT": "0", "TRANSFORMERS_VERBOSITY": "error"}
    args.folder.mkdir(exist_ok=True, parents=True)
    os.chdir(args.folder)
    if args.what == "swarm":
        swarm(args, options_of_train)
    elif args.what == "plain":
        plain(SMALL if args.small else FULL, args.how)
    else:
        prepare(SMALL if args.small else FULL)


if __name__ == "__main__":
    main()
