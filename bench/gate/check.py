"""Holds the card's kernel against the reference. Every plan on a card begins with this."""

import torch
from torch import Tensor

from .codes import BLOCK_LEN, CODES, Code, Senders


def both(values: Tensor, codes: list[Code], scales: Tensor | None, is_unbiased: bool) -> list[Tensor]:
    """The errors of the reference's sums, and of the kernel's."""
    peers = torch.arange(len(codes))
    weights = 1 + peers % 3 / 2
    exact = torch.stack([group.sum(0) for group in (values * weights[:, None]).split(32)])
    errors = []
    for device in map(torch.device, ("cpu", "cuda")):
        senders, seed = Senders(codes, peers % 5, weights, 32, device), torch.tensor([7 << 40], device=device)
        sums = senders.send(values.to(device), seed, None if scales is None else scales.to(device), is_unbiased)
        errors.append(sums.cpu() - exact)
    return errors


def check_kernel() -> None:
    generator = torch.Generator().manual_seed(0)
    values = torch.randn(45, 257 * 2 * BLOCK_LEN, generator=generator) ** 3 / 1000
    values[:, :BLOCK_LEN] = 0
    scales = torch.rand(45, 2 * BLOCK_LEN, generator=generator) + 0.5
    cases = {name: both(values[:1], [code], None, True) for name, code in CODES.items()}
    cases["a step"] = both(values[:1], [CODES["1/16"]], None, False)
    cases["two groups"] = both(values.bfloat16(), list(CODES.values()) * 5, scales, True)
    for name, (expected, found) in cases.items():
        noise = expected.square().sum()
        ratio, apart = float(found.square().sum() / noise), float((found - expected).square().sum() / noise)
        print(f"{name}: the kernel has {ratio:.4f} of the reference's noise, and they differ by {apart:.4f} of it")
        if not (abs(ratio - 1) < 0.005 and apart < 0.05):
            raise SystemExit("the kernel is wrong")
