"""How much noise each Rust format adds to a pretrained transformer's gradient, as Muon feels it.

Muon evens out a matrix's directions. So noise is measured after both sides are scaled by the inverse fourth root of the
gradients' covariance, and is given over the gradient's own size there. Half of the batches give the covariances.
"""

import argparse
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

import torch
from torch import Tensor
from transformers import AutoModelForCausalLM, AutoTokenizer
from transformers.pytorch_utils import Conv1D

from .text import plain

NAMES = ["1bit", "2bit", "3bit", "4bit", "1of4", "1of8", "1of16", "1of32", "1of64"]
BATCHES, ROWS, CONTEXT, CHUNK_LEN = 24, 4, 256, 1 << 18


def gradients(model_name: str, layer: int, texts: Iterator[str]) -> list[Tensor]:
    """For each of the layer's matrices, a stack with each batch's gradient."""
    tokenizer = AutoTokenizer.from_pretrained(model_name)
    model = AutoModelForCausalLM.from_pretrained(model_name, dtype=torch.float32)
    kinds = torch.nn.Linear, Conv1D
    matrices = [it.weight for name, it in model.named_modules() if f".{layer}." in name and isinstance(it, kinds)]
    rows = (row[:CONTEXT] for text in texts if len(row := tokenizer(text[2000:5000]).input_ids) >= CONTEXT)
    found = []
    for _ in range(BATCHES):
        batch = torch.tensor([next(rows) for _ in range(ROWS)])
        with torch.autocast("cpu", torch.bfloat16):
            loss = model(batch, labels=batch).loss
        found.append(torch.autograd.grad(loss, matrices))
    return [torch.stack(stack) for stack in zip(*found, strict=True)]


def evener(covariance: Tensor) -> Tensor:
    strengths, basis = torch.linalg.eigh(covariance)
    scaled: Tensor = basis * (strengths.clamp(min=0) + 0.3 * strengths.median()) ** -0.25
    return scaled


def noises(stack: Tensor, round_trip: Path) -> Tensor:
    """Without and with factors, for each format."""
    seen, gradient = stack[: BATCHES // 2], stack[BATCHES // 2 :].sum(0)
    left, right = (evener(it.mT.flatten(0, 1).T @ it.mT.flatten(0, 1)) for it in (seen, seen.mT))
    parts = []
    for seed, rows in enumerate(gradient.tensor_split(max(1, round(gradient.numel() / CHUNK_LEN)))):
        output = subprocess.check_output([round_trip, *map(str, (*rows.shape, seed))], input=rows.numpy().tobytes())
        parts.append(torch.frombuffer(bytearray(output), dtype=torch.float32).view(2, -1, 2, *rows.shape)[:, :, 0])
    errors = left.T @ (torch.cat(parts, 2) - gradient) @ right
    return errors.square().sum((2, 3)) / (left.T @ gradient @ right).square().sum()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="its name on the model hub")
    parser.add_argument("layer", type=int)
    parser.add_argument("texts", type=Path, help="a folder with .txt files somewhere in it")
    parser.add_argument("--round-trip", type=Path, default=Path("target/debug/examples/round_trip"))
    args = parser.parse_args()
    paths = sorted(path for path in args.texts.rglob("*.txt") if "translations" not in path.parts)
    random.Random(0).shuffle(paths)
    found = torch.stack([noises(it, args.round_trip) for it in gradients(args.model, args.layer, map(plain, paths))])
    for name, (without, factored) in zip(NAMES, found.log().mean(0).exp().T.tolist(), strict=True):
        print(f"{name:6} {without:7.2f}, and with factors {factored:6.2f}")


if __name__ == "__main__":
    main()
