"""An epoch's two rounds, carried out by the Rust codecs: see crates/tensor/examples/two_rounds.rs."""

import json
import struct
import subprocess
from pathlib import Path

import torch
from torch import Tensor

GROUP_SIZE = 32


def build() -> Path:
    command = "cargo build --release -p swarmstep-tensor --example two_rounds --message-format json-render-diagnostics"
    lines = subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    return next(Path(program) for line in lines if (program := json.loads(line).get("executable")))


class Exchange:
    def __init__(self, program: Path, codec: str, seed: int) -> None:
        self.process = subprocess.Popen([program, codec, str(seed)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.bytes_up = self.bytes_down = 0
        """So far, for one contributor."""

    def mean(self, contributions: Tensor, samples: int) -> Tensor:
        """The update as every peer decodes it, from a row for each contributor."""
        count, length = contributions.shape
        self.process.stdin.write(struct.pack("<4Q", count, length, GROUP_SIZE, samples))
        self.process.stdin.write(contributions.contiguous().numpy())
        self.process.stdin.flush()
        up, down = struct.unpack("<2Q", self.process.stdout.read(16))
        self.bytes_up, self.bytes_down = self.bytes_up + up, self.bytes_down + down
        return torch.frombuffer(bytearray(self.process.stdout.read(4 * length)), dtype=torch.float32)

    def close(self) -> None:
        self.process.communicate()
