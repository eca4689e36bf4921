"""How much noise each Rust format adds to a pretrained transformer's gradient, as Muon feels it.

Muon evens out a matrix's directions. So noise is measured after both sides are scaled by the inverse fourth root of the
gradients' covariance, and is given over the gradient's own size there. Half of the batches give the covariances.
"""

import argparse
import random
from collections.abc import Iterator
from pathlib import Path

import torch
from torch import Tensor
from transformers import AutoModelForCausalLM, AutoTokenizer
from transformers.pytorch_utils import Conv1D

from .codes import arrived, named
from .text import plain

SIZES = {"3": "t3.2", "2": "t2.2", "1": "t1.2", "1/4": "t0.95", "1/8": "t0.7", "1/16": "t0.5", "1/32": "t0.32"}
SIZES |= {"1/64": "t0.25"}
"""Each rotating format, and the trellis format that is as large as it is with factors."""
BATCHES, ROWS, CONTEXT = 24, 4, 256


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


def noises(stack: Tensor) -> Tensor:
    """For each size: without factors, with them, and with the trellis."""
    seen, gradient = stack[: BATCHES // 2], stack[BATCHES // 2 :].sum(0)
    left, right = (evener(it.mT.flatten(0, 1).T @ it.mT.flatten(0, 1)) for it in (seen, seen.mT))
    names = [name for old, trellis in SIZES.items() for name in (old, f"{old}+", trellis)]
    errors = (left.T @ (arrived(gradient, named(name), 1) - gradient) @ right for name in names)
    return torch.stack([it.square().sum() for it in errors]).view(-1, 3) / (left.T @ gradient @ right).square().sum()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="its name on the model hub")
    parser.add_argument("layer", type=int)
    parser.add_argument("texts", type=Path, help="a folder with .txt files somewhere in it")
    args = parser.parse_args()
    paths = sorted(path for path in args.texts.rglob("*.txt") if "translations" not in path.parts)
    random.Random(0).shuffle(paths)
    found = torch.stack([noises(it) for it in gradients(args.model, args.layer, map(plain, paths))])
    for name, (without, factored, trellis) in zip(SIZES, found.log().mean(0).exp().tolist(), strict=True):
        print(f"{name:6} {without:7.2f}, with factors {factored:6.2f}, and in {SIZES[name]:5} {trellis:6.2f}")


if __name__ == "__main__":
    main()
