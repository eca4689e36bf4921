"""What a batch of `minimize` costs on a device, beside a bare one. With `--epoch-s`, how busy it keeps the device.

One peer trains the example's GPT by itself, and the result is one line of JSON.
"""

import argparse
import itertools
import json
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import swarmstep
import torch
from torch import nn

from examples.gpt.model import BYTE_VALUES, GPT, PRESETS

ROWS = 1 << 30
WARM_UP = 5
RECIPE = """name = "step"
weights = "weights.safetensors"
target_samples = {target}
rows = {rows}
staleness = 1
checkpoint_every = 1000
[optimizer]
kind = "adamw"
lr = 0.0001
"""


class Adapted(nn.Module):
    """LoRA, of rank 8."""

    def __init__(self, base: nn.Linear) -> None:
        super().__init__()
        self.base = base
        self.down, self.up = nn.Linear(base.in_features, 8, bias=False), nn.Linear(8, base.out_features, bias=False)

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return self.base(x) + self.up(self.down(x))


class Rows:
    """Random bytes on the device, which repeat."""

    def __init__(self, row_bytes: int, device: str) -> None:
        self.table = torch.randint(BYTE_VALUES, (4099, row_bytes), device=device)

    def __len__(self) -> int:
        return ROWS

    def __getitem__(self, at: int) -> torch.Tensor:
        return self.table[at % len(self.table)]


class Bench:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, shape = args, PRESETS[args.preset]
        self.runtime = torch.get_device_module(args.device)
        with torch.device(args.device):
            self.model = GPT(shape._replace(layers=args.layers or shape.layers))
            if args.lora:
                self.model.requires_grad_(False)
                for block in self.model.blocks:
                    block.attention_in = Adapted(block.attention_in)
        self.rows = Rows((args.row_bytes or shape.context_bytes) + 1, args.device)

    def loss(self, model: GPT, rows: torch.Tensor) -> tuple[torch.Tensor, int]:
        with torch.autocast(self.args.device, torch.bfloat16, enabled=self.args.device != "cpu" and not self.args.f32):
            return model.loss(rows), rows[:, 1:].numel()

    def bare_batch(self) -> None:
        self.loss(self.model, self.rows.table[: self.args.batch])[0].backward()
        self.model.zero_grad()

    def seconds(self, work: Callable[[], object]) -> tuple[float, float]:
        """Until `work` returns, and until the device has done it."""
        self.runtime.synchronize()
        began = time.perf_counter()
        work()
        returned = time.perf_counter()
        self.runtime.synchronize()
        return returned - began, time.perf_counter() - began

    def device_seconds(self, work: Callable[[], object]) -> tuple[float, float]:
        """The same with a card that is 50 ms behind the host. Only the time from then on is the card's."""
        if self.args.device != "cuda":
            return self.seconds(work)
        start, end = torch.cuda.Event(enable_timing=True), torch.cuda.Event(enable_timing=True)
        host_s, _ = self.seconds(lambda: (torch.cuda._sleep(100_000_000), start.record(), work(), end.record()))
        return host_s, start.elapsed_time(end) / 1e3

    def join(self, folder: Path, target: int) -> None:
        swarmstep.save_weights(self.model, folder / "weights.safetensors")
        (folder / "run.toml").write_text(RECIPE.format(target=target, rows=ROWS))
        words = [sys.executable, "-m", "swarmstep", "init", folder / "run.toml", "--dir", folder / "run"]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
        local = {"listen": "127.0.0.1:0", "public_address": "127.0.0.1:0", "upnp": False, "show_progress": False}
        self.optimizer = swarmstep.Optimizer(self.model, folder=folder / "run" / "first-peer", **local)
        data, rows = (itertools.cycle(self.rows.table), None) if self.args.stream else (self.rows, range(ROWS))
        began = time.perf_counter()
        self.batches = self.optimizer.minimize(self.loss, data, self.args.batch, rows=rows)
        self.checks_s = time.perf_counter() - began

    def one_step(self, folder: Path) -> dict[str, object]:
        self.join(folder, ROWS // 1024)
        times = [
            (*self.device_seconds(self.bare_batch), *self.device_seconds(lambda: next(self.batches)))
            for _ in range(WARM_UP + self.args.steps)
        ]
        medians = (round(1e3 * statistics.median(it), 3) for it in zip(*times[WARM_UP:], strict=True))
        names = ["bare_returns_ms", "bare_ms", "batch_returns_ms", "batch_ms"]
        return dict(zip(names, medians, strict=True)) | {"first_checks_s": round(self.checks_s, 1)}

    def epochs(self, folder: Path) -> dict[str, object]:
        """The device is as busy as the loop is fast, beside one that only computes gradients."""

        def bare() -> None:
            for _ in range(self.args.steps):
                self.bare_batch()

        bare()
        batch_s = self.seconds(bare)[1] / self.args.steps
        self.join(folder, round(self.args.epoch_s / batch_s) * self.args.batch)
        shares, lengths = [], []
        for _ in range(1 + self.args.epochs):
            epoch, began, batches = self.optimizer.epoch, time.perf_counter(), 0
            while self.optimizer.epoch == epoch:
                next(self.batches)
                batches += 1
            lengths.append(round(time.perf_counter() - began, 2))
            shares.append(round(batches * batch_s / lengths[-1], 3))
            print(f"epoch {epoch}: {lengths[-1]} s, {shares[-1]:.1%} busy", file=sys.stderr)
        dropped = self.optimizer.status()["drop_reasons"]
        return {"batch_ms": round(1e3 * batch_s, 1), "epoch_s": lengths[1:], "busy": shares[1:], "dropped": dropped}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
    parser.add_argument("--preset", choices=PRESETS, default="400M")
    parser.add_argument("--layers", type=int)
    parser.add_argument("--lora", action="store_true", help="freeze the model, and train adapters")
    parser.add_argument("--stream", action="store_true", help="give minimize a stream of rows")
    parser.add_argument("--f32", action="store_true", help="no autocast, so that a fast card is as slow as a home one")
    parser.add_argument("--batch", type=int, default=1)
    parser.add_argument("--row-bytes", type=int)
    parser.add_argument("--steps", type=int, default=10)
    parser.add_argument("--epoch-s", type=float)
    parser.add_argument("--epochs", type=int, default=3, help="after the first, which is not measured")
    parser.add_argument("--card-gb", type=float, help="let PyTorch have only so much of the card")
    args = parser.parse_args()

    if args.card_gb:
        torch.cuda.set_per_process_memory_fraction(args.card_gb * 1e9 / torch.cuda.mem_get_info()[1])
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(args)
        result = (bench.epochs if args.epoch_s else bench.one_step)(Path(folder))
        result["memory_gb"] = round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e9, 2)
        if args.device == "cuda":
            result["card_gb"] = round(torch.cuda.max_memory_reserved() / 1e9, 2)
        print(json.dumps(result), flush=True)
        bench.optimizer.close()


if __name__ == "__main__":
    main()
