"""The rotating codes of crates/tensor/src/codec: in PyTorch, which a test holds against the Rust, and on a card.

They leave out what hardly changes the noise: a scale is not rounded to 16 bits, and there are no gains.
"""

import ctypes
import functools
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

import torch
from torch import Tensor

BLOCK_LEN = 256
LEVELS = {
    1: [0.7979],
    2: [0.4528, 1.5104],
    3: [0.2451, 0.7560, 1.3439, 2.1519],
    4: [0.1284, 0.3880, 0.6568, 0.9423, 1.2562, 1.6180, 2.0690, 2.7326],
}


class Code(NamedTuple):
    number: int
    """Bits a value, or -n for the place and sign of the largest of each n."""
    variance: float
    """What it adds, over the variance of what it codes."""


CODES = {"4": Code(4, 0.0096), "3": Code(3, 0.036), "2": Code(2, 0.133), "1": Code(1, 0.571), "1/4": Code(-4, 0.864)}
CODES |= {"1/8": Code(-8, 1.52), "1/16": Code(-16, 2.72), "1/32": Code(-32, 4.85), "1/64": Code(-64, 8.6)}


def draw(seed: Tensor, index: Tensor) -> Tensor:
    """SplitMix64, in signed numbers that wrap."""

    def mixed(bits: Tensor, shift: int) -> Tensor:
        return bits ^ (bits >> shift) & ((1 << 64 - shift) - 1)

    bits = seed + (index + 1) * (0x9E3779B97F4A7C15 - (1 << 64))
    bits = mixed(bits, 30) * (0xBF58476D1CE4E5B9 - (1 << 64))
    return mixed(mixed(bits, 27) * (0x94D049BB133111EB - (1 << 64)), 31)


def signs(seed: int, blocks: int) -> Tensor:
    """For each of a rotation's three rounds, a sign for each value."""
    block_seeds = draw(draw(torch.tensor(seed), torch.tensor(0)), torch.arange(blocks))
    words = draw(block_seeds[:, None], torch.arange(12)).view(torch.int32).view(blocks, 3, 1, 8)
    bits = (words >> torch.arange(31, -1, -1, dtype=torch.int32)[:, None]) & 1
    return 1.0 - 2.0 * bits.flatten(2).transpose(0, 1)


@functools.cache
def hadamard() -> Tensor:
    return functools.reduce(torch.kron, [torch.tensor([[1.0, 1.0], [1.0, -1.0]])] * 8) / 16


def rounded(blocks: Tensor, code: Code) -> Tensor:
    if code.number < 0:
        sets = blocks.unflatten(1, (-code.number, -1))
        return torch.zeros_like(sets).scatter_(1, sets.abs().argmax(1, keepdim=True), 1.0).flatten(1) * blocks.sign()
    levels = torch.tensor(LEVELS[code.number])
    sizes = blocks.abs() / (blocks.square().mean(1, keepdim=True).sqrt() + 1e-30)
    return levels[torch.bucketize(sizes, (levels[1:] + levels[:-1]) / 2)].copysign(blocks)


def reference(values: Tensor, code: Code, seed: int, is_unbiased: bool = True) -> Tensor:
    """Encodes and decodes, with EDEN's scale or else with that of the least squared error."""
    blocks = values.float().view(-1, BLOCK_LEN)
    flips = signs(seed, len(blocks))
    for flip in flips:
        blocks = (blocks * flip) @ hadamard()
    sent = rounded(blocks, code)
    overlap = (blocks * sent).sum(1)
    scale = blocks.square().sum(1) / overlap if is_unbiased else overlap / sent.square().sum(1)
    sent *= scale.nan_to_num()[:, None]
    for flip in flips.flip(0):
        sent = (sent @ hadamard()) * flip
    return sent.view_as(values)


@functools.cache
def kernel() -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        command = ["nvcc", "-O3", "-std=c++17", "-arch=native", "--shared", "-Xcompiler", "-fPIC", "-o"]
        subprocess.run([*command, f"{folder}/codes.so", Path(__file__).with_suffix(".cu")], check=True)
        return ctypes.CDLL(f"{folder}/codes.so")


class Senders:
    """Peers that each send values in a code of their own. A peer's seed is that of `send` plus its rotation."""

    def __init__(
        self, codes: list[Code], rotations: Tensor, weights: Tensor, group_size: int, device: torch.device
    ) -> None:
        assert group_size <= 32, "the kernel has a lane for each member of a group"
        self.codes, self.group_size = codes, group_size
        self.numbers = torch.tensor([code.number for code in codes], device=device)
        self.rotations, self.weights = rotations.to(device), weights.to(device)

    def send(self, values: Tensor, seed: Tensor, scales: Tensor | None = None, is_unbiased: bool = True) -> Tensor:
        """Each group's weighted sum of what is decoded. `values` and the columns' `scales` have a row for each peer."""
        assert values.is_contiguous() and len(values) == len(self.codes) and values.size(1) % BLOCK_LEN == 0
        sums = torch.empty(-(-len(values) // self.group_size), values.size(1), device=values.device)
        if values.is_cuda:
            self.launch(values, seed, scales, is_unbiased, sums)
            return sums
        sums.zero_()
        for peer, code in enumerate(self.codes):
            scale = torch.ones(1) if scales is None else scales[peer]
            own = values[peer].view(-1, len(scale)) / scale
            decoded = reference(own, code, int(seed + self.rotations[peer]), is_unbiased) * scale
            sums[peer // self.group_size] += self.weights[peer] * decoded.flatten()
        return sums

    def launch(self, values: Tensor, seed: Tensor, scales: Tensor | None, is_unbiased: bool, sums: Tensor) -> None:
        tensors = values, self.numbers, self.rotations, seed, self.weights, scales, sums
        job = [0 if tensor is None else tensor.data_ptr() for tensor in tensors]
        job += len(values), self.group_size, values.size(1) // BLOCK_LEN
        job += 1 if scales is None else scales.size(1) // BLOCK_LEN, is_unbiased, values.dtype == torch.bfloat16
        stream = ctypes.c_void_p(torch.cuda.current_stream().cuda_stream)
        if error := kernel().launch((ctypes.c_int64 * len(job))(*job), stream):
            raise RuntimeError(f"CUDA error {error}")
