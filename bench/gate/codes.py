"""The rotating codes of crates/tensor/src/codec: a reference, which a test holds against the Rust, and two kernels.

They leave out what hardly changes the noise: a scale is not rounded to 16 bits, and only whole rows of zeros stay zero.
"""

import ctypes
import functools
from typing import NamedTuple

import torch
from torch import Tensor

from . import kernels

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
        sets = blocks.view(len(blocks), -code.number, -1)
        return torch.zeros_like(sets).scatter_(1, sets.abs().argmax(1, keepdim=True), 1.0).flatten(1) * blocks.sign()
    levels = torch.tensor(LEVELS[code.number])
    sizes = blocks.abs() / (blocks.square().mean(1, keepdim=True).sqrt() + 1e-30)
    return levels[torch.bucketize(sizes, (levels[1:] + levels[:-1]) / 2)].copysign(blocks)


def gains(rows: Tensor) -> Tensor:
    """By what each row is divided before it is coded, if it shares its block with a much larger one."""
    peaks = rows.view(-1, max(1, BLOCK_LEN // rows.size(1)), min(BLOCK_LEN, rows.size(1))).abs().amax(2)
    shifts = (peaks.amax(1, keepdim=True).view(torch.int32) - peaks.view(torch.int32)) >> 23
    factors = torch.where(shifts >= 2, torch.exp2(-shifts.clamp(max=126)), 1.0) * (peaks > 0)
    return factors.repeat_interleave(rows.numel() // peaks.numel()).view_as(rows)


def reference(rows: Tensor, code: Code, seed: int, is_unbiased: bool = True) -> Tensor:
    """Encodes and decodes a matrix, with EDEN's scale or else with that of the least squared error."""
    blocks = (rows / gains(rows)).nan_to_num().view(-1, BLOCK_LEN)
    flips = signs(seed, len(blocks))
    for flip in flips:
        blocks = (blocks * flip) @ hadamard()
    sent = rounded(blocks, code)
    overlap = (blocks * sent).sum(1)
    scale = blocks.square().sum(1) / overlap if is_unbiased else overlap / sent.square().sum(1)
    sent *= scale.nan_to_num()[:, None]
    for flip in flips.flip(0):
        sent = (sent @ hadamard()) * flip
    return sent.view_as(rows) * gains(rows)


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
        """Each group's weighted sum of what is decoded. A peer has a matrix in `values`, and its columns' `scales`."""
        peers, height, width = values.shape
        row_blocks, block_rows = max(1, width // BLOCK_LEN), max(1, BLOCK_LEN // width)
        assert values.is_contiguous() and peers == len(self.codes) and height % block_rows == 0
        assert width % BLOCK_LEN == 0 or (width in (64, 128) and not values.is_cuda), "no kernel has this width"
        sums = torch.zeros(-(-peers // self.group_size), height, width, device=values.device)
        scales = None if scales is None else scales.repeat(1, block_rows)
        tensors = values, self.numbers, self.rotations, seed, self.weights, scales, sums
        job = [0 if tensor is None else tensor.data_ptr() for tensor in tensors]
        job += peers, self.group_size, height * width // BLOCK_LEN, row_blocks, block_rows
        job += is_unbiased, values.dtype == torch.bfloat16
        stream = ctypes.c_void_p(torch.cuda.current_stream().cuda_stream if values.is_cuda else 0)
        kernel = kernels.load("codes.cu" if values.is_cuda else "codes.cpp")
        if error := kernel.launch((ctypes.c_int64 * len(job))(*job), stream):
            raise RuntimeError(f"CUDA error {error}")
        return sums
