"""Each contributor's own gradient: by PyTorch on a card, and by model.cpp on a processor."""

import ctypes

import torch
from torch import Tensor

from . import kernels, model
from .model import Weights
from .trial import Trial

Gradients = dict[tuple[str, int], Tensor]
"""For each kind of matrix and each layer, a stack with one for each contributor."""


def by_pytorch(trial: Trial, weights: Weights, rows: Tensor, counted: Tensor) -> tuple[Tensor, Gradients]:
    """The sum of the losses of the tokens that are `counted`, and each contributor's part of its gradient."""
    losses, products = model.forward(weights, rows)
    slopes = torch.autograd.grad(losses, [product.output for product in products], counted)
    count, gradients = len(rows) // trial.rows_each, {}
    for (name, layer, inputs, _), slope in zip(products, slopes, strict=True):
        if name == "embedding":
            places = inputs.view(count, -1) + trial.vocabulary * torch.arange(count, device=rows.device)[:, None]
            # In bf16 the row of a common token would stop growing.
            tables = torch.zeros(count * trial.vocabulary, trial.width, device=rows.device)
            tables.index_add_(0, places.flatten(), slope.float())
            gradients[name, layer] = tables.view(count, trial.vocabulary, -1)
        else:
            gradients[name, layer] = slope.view(count, -1, slope.size(1)).mT @ inputs.view(count, -1, inputs.size(1))
    return losses.detach() @ counted, gradients


class ByKernel:
    """The same, for the weights that it is made with."""

    def __init__(self, trial: Trial, weights: Weights) -> None:
        sizes = {name: getattr(trial, name) for name in ("width", "layers", "vocabulary", "context")}
        self.turns = model.turns(trial.context, trial.width, torch.device("cpu"))
        tokens = trial.rows_each * trial.context
        self.function = kernels.load("model.cpp", **sizes, head=self.turns.size(-1), tokens=tokens).gradients
        self.function.argtypes, self.function.restype = [ctypes.c_int64] * 7, ctypes.c_double
        self.trial, self.weights = trial, weights
        order = [(name, layer) for layer in range(trial.layers) for name in ("qkv", "out", "up", "down")]
        matrices = {(name, layer): weights[name][layer] for name, layer in [*order, ("head", 0)]}
        self.packed = {key: (in_pairs(matrix.T), in_pairs(matrix)) for key, matrix in matrices.items()}

    def __call__(self, rows: Tensor, counted: Tensor) -> tuple[Tensor, Gradients]:
        count, embedding = len(rows) // self.trial.rows_each, self.weights["embedding"]
        gradients = {key: embedding.new_empty(count, *self.weights[key[0]].shape[1:]) for key in self.packed}
        matrices = torch.tensor([it.data_ptr() for key, both in self.packed.items() for it in (*both, gradients[key])])
        gradients["embedding", 0] = embedding.new_zeros(count, *embedding.shape[1:])
        tensors = rows, counted, self.turns, embedding, gradients["embedding", 0], matrices
        return torch.tensor(self.function(count, *(tensor.data_ptr() for tensor in tensors))), gradients


def in_pairs(matrix: Tensor) -> Tensor:
    """With each two rows interleaved."""
    return matrix.reshape(-1, 2, matrix.size(1)).mT.contiguous()
