"""What `kind = "muon"` does to a model with its default settings, in plain PyTorch and in one process."""

from collections.abc import Callable

import torch
from torch import Tensor, nn

MOMENTUM, NESTEROV, BETA1, BETA2, EPSILON = 0.95, 0.95, 0.9, 0.95, 1e-10
EMBEDDING_RATE_SCALE, HEAD_WIDTH, VECTOR_RATE_SCALE, WEIGHT_DECAY, KEEP = 3.3, 43, 0.1, 0.01, 0.99


def orthogonalised(matrix: Tensor) -> Tensor:
    if len(matrix) > matrix.size(1):
        return orthogonalised(matrix.T).T
    matrix = matrix / (matrix.norm() + 1e-30)
    for _ in range(5):
        gram = matrix @ matrix.T
        matrix = 3.4445 * matrix + (-4.775 * gram + 2.0315 * gram @ gram) @ matrix
    return matrix


class Owner:
    """Steps one parameter: with Adam at `adam_scale` times the rate, or if that is `None` with Muon."""

    def __init__(self, parameter: Tensor, adam_scale: float | None, is_transposed: bool) -> None:
        self.parameter, self.adam_scale, self.inputs = parameter, adam_scale, 0 if is_transposed else 1
        self.reset()

    def reset(self) -> None:
        self.steps = 0
        self.mean = self.square = self.last = self.unsent = torch.zeros(())

    def muon(self, gradient: Tensor) -> Tensor:
        self.mean = MOMENTUM * self.mean + (1 - MOMENTUM) * gradient
        even = orthogonalised(gradient.lerp(self.mean, NESTEROV))
        self.square = BETA2 * self.square + (1 - BETA2) * even.square().mean(self.inputs, keepdim=True)
        step: Tensor = even / (self.square + 1e-20).sqrt()
        step *= even.norm() / (step.norm() + 1e-30) * (max(even.shape) / even.size(self.inputs)) ** 0.5
        return step

    def adam(self, gradient: Tensor) -> Tensor:
        self.mean = BETA1 * self.mean + (1 - BETA1) * gradient
        self.square = BETA2 * self.square + (1 - BETA2) * gradient.square()
        step = self.mean / (1 - BETA1**self.steps) / ((self.square / (1 - BETA2**self.steps)).sqrt() + EPSILON)
        return step * (self.mean * gradient > 0)

    @torch.no_grad()
    def step(self, gradient: Tensor, rate: float, lookahead: float, code: Callable[[Tensor], Tensor]) -> None:
        self.steps += 1
        step = rate * (self.muon(gradient) if self.adam_scale is None else self.adam_scale * self.adam(gradient))
        wanted = KEEP * self.unsent + step + lookahead * (step - self.last)
        sent = code(wanted)
        self.last, self.unsent = step, wanted - sent
        self.parameter.mul_(1 - rate * WEIGHT_DECAY * (self.adam_scale is None)).sub_(sent)


def owners(model: nn.Module) -> list[Owner]:
    """One for each parameter of a transformer. It goes by the modules' types."""
    modules = dict(model.named_modules())
    head = [module for module in modules.values() if isinstance(module, nn.Linear)][-1]

    def owner(name: str, parameter: Tensor) -> Owner:
        module = modules[name.rpartition(".")[0]]
        scale = None if parameter.dim() == 2 else VECTOR_RATE_SCALE
        if module is head or isinstance(module, nn.Embedding):
            is_untied = parameter is not head.weight and parameter.shape == head.weight.shape
            scale = EMBEDDING_RATE_SCALE if is_untied else min(1, HEAD_WIDTH / parameter.size(1))
        return Owner(parameter, scale, type(module).__name__ == "Conv1D")

    return [owner(*named) for named in model.named_parameters()]
