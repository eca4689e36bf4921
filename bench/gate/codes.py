"""The product's own formats, by way of crates/tensor/examples/codes.rs."""

import fcntl
import os
import subprocess
import threading
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import torch
from torch import Tensor

BLOCK_LEN = 256
PROGRAM = Path(os.environ.get("GATE_CODES", Path(__file__).resolve().parents[2] / "target/debug/examples/codes"))
THREADS = int(os.environ.get("GATE_THREADS", "1"))


class Code(NamedTuple):
    format: str
    """Its name in the product."""
    variance: float
    """What the product reckons that it adds, over the variance of what it codes."""


EXACT = Code("f32", 0.0)


class Coder:
    """A running copy of the program. It ends when this process does."""

    def __init__(self) -> None:
        if not PROGRAM.exists():
            raise SystemExit(f"there is no {PROGRAM}: run `cargo build -p swarmstep-tensor --example codes`")
        threads = THREADS if threading.current_thread() is threading.main_thread() else 1
        environment = os.environ | {"RAYON_NUM_THREADS": str(threads)}
        self.process = subprocess.Popen(PROGRAM, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment)
        assert self.process.stdin and self.process.stdout
        self.requests, self.answers = self.process.stdin, self.process.stdout
        for pipe in self.requests, self.answers:
            with suppress(AttributeError, OSError):
                fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 20)
        pairs = (word.split(":") for word in self.answers.readline().decode().split())
        self.codes = {name: Code(name, float(variance)) for name, variance in pairs}

    def total(self, matrices: Tensor, senders: list[str], is_unbiased: bool) -> tuple[Tensor, int]:
        """The weighted sum of what arrives, and how many bytes were sent."""
        dtype, (height, width) = "bf16" if matrices.dtype == torch.bfloat16 else "f32", matrices.shape[1:]
        line = f"{'unbiased' if is_unbiased else 'nearest'} {dtype} {height} {width} {' '.join(senders)}\n"
        self.requests.write(line.encode())
        self.requests.write(matrices.cpu().contiguous().view(torch.uint8).numpy().data)
        self.requests.flush()
        sent = int.from_bytes(self.answers.read(8), "little")
        total = torch.frombuffer(bytearray(self.answers.read(4 * height * width)), dtype=torch.float32)
        return total.view(height, width).to(matrices.device), sent


OWN = threading.local()


def coder() -> Coder:
    """This thread's, which a forked process does not share."""
    if getattr(OWN, "process", None) != os.getpid():
        OWN.process, OWN.coder = os.getpid(), Coder()
    own: Coder = OWN.coder
    return own


def named(name: str) -> Code:
    """`2` is so many bits, `1/4` is 1 of 4, a `+` adds factors, and `t0.95` is a trellis format of so many bits."""
    if name == "exact":
        return EXACT
    return coder().codes[name[0] + "bit" + name[1:] if name.rstrip("+").isdigit() else name.replace("/", "of")]


class Senders:
    """Peers that each send values in a code of their own. A peer's seed is that of `send` plus its rotation."""

    def __init__(
        self, codes: list[Code], rotations: Tensor, weights: Tensor, group_size: int, device: torch.device
    ) -> None:
        self.codes, self.group_size, self.weights = codes, group_size, weights.to(device)
        self.peers = list(zip(codes, rotations.tolist(), weights.tolist(), strict=True))
        self.sent_bytes = 0

    def send(self, values: Tensor, seed: Tensor, is_unbiased: bool = True) -> Tensor:
        """Each group's weighted sum of what is decoded. A peer has a matrix in `values`."""
        if set(self.codes) == {EXACT}:
            self.sent_bytes += 4 * values.numel()
            weighted = values.float() * self.weights[:, None, None]
            return torch.stack([group.sum(0) for group in torch.split(weighted, self.group_size)])
        senders = [f"{code.format}:{int(seed) + rotation}:{weight}" for code, rotation, weight in self.peers]
        spans = (slice(first, first + self.group_size) for first in range(0, len(senders), self.group_size))
        sums, sent = zip(*(coder().total(values[span], senders[span], is_unbiased) for span in spans), strict=True)
        self.sent_bytes += sum(sent)
        return torch.stack(sums)


def arrived(matrix: Tensor, code: Code, seed: int, is_unbiased: bool = True) -> Tensor:
    """What one peer's matrix decodes to."""
    return coder().total(matrix[None], [f"{code.format}:{seed}:1"], is_unbiased)[0]
