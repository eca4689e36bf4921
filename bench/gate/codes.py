"""The rotating codes of crates/tensor/src/codec: a reference, which a test holds against the Rust, and two kernels.

They leave out what hardly changes the noise: a scale is not rounded to 16 bits, and only whole rows of zeros stay zero.
"""

import ctypes
import functools
from typing import NamedTuple

import torch
import torch.nn.functional as F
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
    values_per_factor_byte: int = 0
    """0 if it sends no low-rank factors."""

    def rank(self, height: int, width: int) -> int:
        """As many as its bytes hold, at half a byte for each value of a factor and for each row's unit."""
        if not self.values_per_factor_byte:
            return 0
        return max(0, (2 * height * width // self.values_per_factor_byte - height) // (height + width))


CODES = {"4": Code(4, 0.0096), "3": Code(3, 0.036), "2": Code(2, 0.133), "1": Code(1, 0.571), "1/4": Code(-4, 0.864)}
CODES |= {"1/8": Code(-8, 1.52), "1/16": Code(-16, 2.72), "1/32": Code(-32, 4.85), "1/64": Code(-64, 8.6)}
FACTORED = {f"{name}+": Code(*CODES[name][:2], 52) for name in ("3", "2", "1", "1/4", "1/8", "1/16")}
FACTORED |= {"1/32+": Code(-32, 7.0, 104), "1/64+": Code(-64, 12.0, 104)}
EXACT = Code(0, 0.0)


def named(name: str) -> Code:
    return (CODES | FACTORED | {"exact": EXACT})[name]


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
    if rank := code.rank(*rows.shape):
        low = low_rank_part(rows[None], rank, draw(torch.tensor(seed), torch.tensor(0)))[0]
        return low + reference(rows - low, Code(*code[:2]), seed, is_unbiased)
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


def low_rank_part(matrices: Tensor, rank: int, seed: Tensor) -> Tensor:
    """The product of the factors that are sent for each matrix of a stack: two passes of subspace iteration."""

    def in_four_bits(factors: Tensor, rotation: int) -> Tensor:
        flat = F.pad(factors.flatten(1), (0, -factors[0].numel() % BLOCK_LEN))
        decoded = sole_sender(rotation, seed.device).send(flat.view(1, -1, BLOCK_LEN), seed, is_unbiased=False)
        return decoded.view_as(flat)[:, : factors[0].numel()].view_as(factors)

    units = (matrices.abs().amax(2)[:, None].view(torch.int32) >> 23 << 23).view(torch.float32)
    units = units * (units > units.amax(2, keepdim=True) / (1 << 15))
    levelled = (matrices / units.mT).nan_to_num(0, 0, 0)
    left = draw(seed, torch.arange(rank * matrices.size(1), device=seed.device)).view(rank, -1) * 2.0**-63
    for _ in range(2):
        left = left @ levelled @ levelled.mT
        for at in range(rank):
            own, later = left[:, at : at + 1], left[:, at + 1 :]
            own *= (own.square().sum(2, keepdim=True) + 1e-30).rsqrt()
            later -= (later * own).sum(2, keepdim=True) * own
    left = in_four_bits(left, 1)
    return (left * units).mT @ in_four_bits(left @ levelled, 2)


@functools.cache
def sole_sender(rotation: int, device: torch.device) -> "Senders":
    return Senders([CODES["4"]], torch.tensor([rotation]), torch.ones(1), 1, device)


class Senders:
    """Peers that each send values in a code of their own. A peer's seed is that of `send` plus its rotation."""

    def __init__(
        self, codes: list[Code], rotations: Tensor, weights: Tensor, group_size: int, device: torch.device
    ) -> None:
        assert group_size <= 32, "the kernel has a lane for each member of a group"
        assert EXACT not in codes or set(codes) == {EXACT}, "the kernel cannot leave some senders uncoded"
        self.codes, self.group_size = codes, group_size
        self.numbers = torch.tensor([code.number for code in codes], device=device)
        self.rotations, self.weights = rotations.to(device), weights.to(device)

    def send(self, values: Tensor, seed: Tensor, scales: Tensor | None = None, is_unbiased: bool = True) -> Tensor:
        """Each group's weighted sum of what is decoded. A peer has a matrix in `values`, and its columns' `scales`.

        A factored code spoils `values`.
        """
        if EXACT in self.codes:
            weighted = values.float() * self.weights[:, None, None]
            return torch.stack([group.sum(0) for group in torch.split(weighted, self.group_size)])
        peers, height, width = values.shape
        row_blocks, block_rows = max(1, width // BLOCK_LEN), max(1, BLOCK_LEN // width)
        assert values.is_contiguous() and peers == len(self.codes) and height % block_rows == 0
        assert width % BLOCK_LEN == 0 or (width in (64, 128) and not values.is_cuda), "no kernel has this width"
        sums = torch.zeros(-(-peers // self.group_size), height, width, device=values.device)
        scales = None if scales is None else scales.repeat(1, block_rows)
        is_factored = any(code.values_per_factor_byte for code in self.codes)
        values = values.bfloat16() if is_factored else values

        def job(numbers: Tensor) -> ctypes.Array[ctypes.c_int64]:
            tensors = values, numbers, self.rotations, seed, self.weights, scales, sums
            fields = [0 if tensor is None else tensor.data_ptr() for tensor in tensors]
            fields += peers, self.group_size, height * width // BLOCK_LEN, row_blocks, block_rows
            fields += is_unbiased, values.dtype == torch.bfloat16
            return (ctypes.c_int64 * len(fields))(*fields)

        if is_factored and values.is_cuda:
            for rank, chosen in self.by_rank(height, width):
                low = low_rank_part(values[chosen].float(), rank, draw(seed, 0 * seed))
                values.index_add_(0, chosen, low.bfloat16(), alpha=-1)
                sums.index_add_(0, chosen // self.group_size, low * self.weights[chosen, None, None])
        elif is_factored:
            ranks = torch.tensor([code.rank(height, width) for code in self.codes])
            kernels.load("factors.cpp", columns=width).split_each(job(ranks))
        stream = ctypes.c_void_p(torch.cuda.current_stream().cuda_stream if values.is_cuda else 0)
        kernel = kernels.load("codes.cu" if values.is_cuda else "codes.cpp")
        if error := kernel.launch(job(self.numbers), stream):
            raise RuntimeError(f"CUDA error {error}")
        return sums

    def by_rank(self, height: int, width: int) -> list[tuple[int, Tensor]]:
        return peers_by_rank(tuple(code.rank(height, width) for code in self.codes), self.weights.device)


@functools.cache
def peers_by_rank(ranks: tuple[int, ...], device: torch.device) -> list[tuple[int, Tensor]]:
    return [(rank, (torch.tensor(ranks) == rank).nonzero()[:, 0].to(device)) for rank in set(ranks) - {0}]
