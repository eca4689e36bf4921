"""Writes owners.json: what the owners' optimizer, written plainly in PyTorch, does to a small model, in float64.

    python owners.py > owners.json    # needs torch; the tests themselves need no Python

The settings and the gradients are repeated in ../owners.rs, and the two must agree.
"""

import json

import torch

# A wide matrix, a tall one, a kernel, a transposed matrix, an embedding and a vector.
SHAPES = [(4, 7), (9, 4), (5, 2, 3), (3, 8), (6, 4), (5,)]
MATRICES, TRANSPOSED = 4, 3
STEPS, PEAK, WARMUP = 12, 0.05, 3


def values(seed: int) -> list[torch.Tensor]:
    sizes = [torch.Size(shape).numel() for shape in SHAPES]
    index = torch.arange(sum(sizes))
    flat = ((index * index * 31 + index * seed * 17 + seed * seed * 7) % 257 - 128.5).double() / 128
    return [part.view(shape) for part, shape in zip(flat.split(sizes), SHAPES, strict=True)]


def newton_schulz(x: torch.Tensor) -> torch.Tensor:
    x = x / x.norm()
    for _ in range(5):
        gram = x @ x.T
        x = 3.4445 * x + (-4.775 * gram + 2.0315 * gram @ gram) @ x
    return x


def muon(state: dict, gradient: torch.Tensor) -> torch.Tensor:
    state["mean"] = 0.9 * state.get("mean", 0) + 0.1 * gradient
    even = newton_schulz(0.3 * gradient + 0.7 * state["mean"])
    state["square"] = 0.95 * state.get("square", 0) + 0.05 * even.square().mean(1, keepdim=True)
    step = even / state["square"].sqrt()
    return step * even.norm() / step.norm() * max(1, step.size(0) / step.size(1)) ** 0.5


def cautious_adam(state: dict, gradient: torch.Tensor, number: int) -> torch.Tensor:
    state["mean"] = 0.8 * state.get("mean", 0) + 0.2 * gradient
    state["square"] = 0.95 * state.get("square", 0) + 0.05 * gradient**2
    step = state["mean"] / (1 - 0.8**number) / ((state["square"] / (1 - 0.95**number)).sqrt() + 1e-3)
    return step * (state["mean"] * gradient > 0)


weights, states = values(0), [{} for _ in SHAPES]
for number in range(1, STEPS + 1):
    rate = PEAK * min(1, number / WARMUP)
    for at, (weight, state, gradient) in enumerate(zip(weights, states, values(number), strict=True)):
        if at == TRANSPOSED:
            step = rate * muon(state, gradient.T).T
        elif at < MATRICES:
            step = rate * muon(state, gradient.flatten(1)).view_as(weight)
        else:
            step = 0.5 * rate * cautious_adam(state, gradient, number)
        weight *= 1 - rate * (0.1 if at < MATRICES else 0)
        weight -= 4 * step - 3 * state.get("last", 0)
        state["last"] = step
print(json.dumps([round(value, 8) for weight in weights for value in weight.flatten().tolist()]))
