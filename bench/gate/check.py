"""Holds a kernel against the reference. Every plan begins with this."""

import torch
from torch import Tensor

from .codes import CODES, FACTORED, Code, Senders, reference

SEED = 7 << 40


def errors(values: Tensor, codes: list[Code], scales: Tensor, is_unbiased: bool, device: torch.device) -> list[Tensor]:
    """Those of the reference's sums, and of the kernel's."""
    rotations, weights = torch.arange(len(codes)) % 5, 1 + torch.arange(len(codes)) % 3 / 2
    senders, seed = Senders(codes, rotations, weights, 32, device), torch.tensor([SEED], device=device)
    found = senders.send(values.to(device, copy=True), seed, scales.to(device), is_unbiased).cpu()
    peers = zip(values, codes, rotations.tolist(), scales, strict=True)
    decoded = [reference(own / scale, code, SEED + turn, is_unbiased) * scale for own, code, turn, scale in peers]

    def sums(parts: Tensor) -> Tensor:
        return torch.stack([group.sum(0) for group in torch.split(parts * weights[:, None, None], 32)])

    return [sums(torch.stack(decoded)) - sums(values), found - sums(values)]


def with_strong_directions(count: int, height: int, width: int, generator: torch.Generator) -> Tensor:
    """Matrices whose directions grow weaker as a real gradient's do, with some small rows and some of zeros."""
    left, right = (torch.randn(count, 32, size, generator=generator) for size in (height, width))
    values = left.mT / torch.arange(1, 33) @ right + torch.randn(count, height, width, generator=generator) / 2
    values[:, 1::7] = 0
    values[:, 2::5] /= 50
    return values / 1000


def check_factors(device: torch.device) -> None:
    """The rest is rounded to bf16, and a card starts from other directions, so only the noise's size must agree."""
    width = 512 if device.type == "cuda" else 128
    values = with_strong_directions(40, 256, width, torch.Generator().manual_seed(0)).bfloat16()
    expected, found = errors(values, list(FACTORED.values()) * 5, torch.ones(40, width), True, device)
    if not abs((ratio := float(found.square().sum() / expected.square().sum())) - 1) < 0.03:
        raise SystemExit(f"with factors the kernel has {ratio} of the reference's noise")


def check_kernel(device: torch.device) -> float:
    """The largest squared distance between the kernel and the reference, as a share of the code's own noise."""
    check_factors(device)
    generator, distances = torch.Generator().manual_seed(0), []
    for width in (512,) if device.type == "cuda" else (64, 128, 512):
        values = torch.randn(36, (1 << 16) // width + 4, width, generator=generator) ** 3 / 1000
        values[:, 1::7] = 0
        values[:, 2::5] /= 50
        scales = torch.rand(36, width, generator=generator) + 0.5
        cases = {name: errors(values[:1], [code], scales[:1], True, device) for name, code in CODES.items()}
        cases["a step"] = errors(values[:1], [CODES["1/16"]], scales[:1], False, device)
        cases["two groups"] = errors(values.bfloat16(), list(CODES.values()) * 4, scales, True, device)
        for name, (expected, found) in cases.items():
            noise = expected.square().sum()
            ratio, distance = float(found.square().sum() / noise), float((found - expected).square().sum() / noise)
            if not (abs(ratio - 1) < 0.01 and distance < 0.05):
                raise SystemExit(f"in {name} the kernel has {ratio} of the reference's noise, and is {distance} away")
            distances.append(distance)
    return max(distances)
