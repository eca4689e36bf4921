"""Which of a model's layers are put in training mode for a batch, and which stay in `eval()` on purpose."""

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn


class Modes:
    def __init__(self, model: nn.Module) -> None:
        self._model, self._held = model, held_in_eval(model)
        self._models = [it for it in _models_in(model) if it not in self._held]
        # Only a loss shows whether one of these is trained, or is a teacher that nobody has frozen.
        self._untried = [it for it in self._models if model.training and not it.training]

    def in_training(self, call_loss: Callable[[], object]) -> object:
        """Gives the loss function's result. The first call is made again if it shows a part to be a teacher."""
        self._set()
        if not self._untried:
            return call_loss()
        noise = torch.get_rng_state()
        buffers = {part: [(it, it.clone()) for it in part.buffers()] for part in self._untried}
        result = call_loss()
        if not (isinstance(result, tuple) and result and (reached := _leaves_of(result[0]))):
            return result
        teachers, self._untried = [it for it in self._untried if reached.isdisjoint(it.parameters())], []
        if not teachers:
            return result
        del result
        for part in teachers:
            self._models.remove(part.eval())
            self._held += part.modules()
            for buffer, before in buffers[part]:
                buffer.data.copy_(before)
        torch.set_rng_state(noise)
        return call_loss()

    def _set(self) -> None:
        """`from_pretrained` or an evaluation may have left a model in `eval()`. The outermost one's `train` decides."""
        if not all(it.training for it in self._models):
            self._model.train()
            for it in self._held:
                it.training = False


def held_in_eval(model: nn.Module) -> list[nn.Module]:
    """The layers that are in `eval()` on purpose: their model is not, or its wrapper's `train` keeps them so."""
    left = {layer for it in _models_in(model) if not it.training for layer in it.modules()}
    in_eval = [it for it in model.modules() if not it.training]
    if left and model.training:
        model.train()
        left = {it for it in left if it.training}
        for it in in_eval:
            it.training = False
    return [it for it in in_eval if it not in left]


def _models_in(model: nn.Module) -> list[nn.Module]:
    """Itself, and the models that it wraps: pretrained ones that are trained, and any with all that is trained.

    A new wrapper is in training mode, whatever it holds.
    """

    def count_trained(module: nn.Module) -> int:
        return sum(it.requires_grad for it in module.parameters())

    def is_model(part: nn.Module) -> bool:
        trained = count_trained(part) if part._modules else 0
        return trained > 0 and (trained == in_all or hasattr(type(part), "from_pretrained"))

    in_all = count_trained(model)
    return [it for it in model.modules() if it is model or is_model(it)]


def _leaves_of(loss: object) -> set[Tensor]:
    """The tensors that would get a gradient from it."""
    ahead: list[Any] = [loss.grad_fn] if isinstance(loss, Tensor) else []
    seen = set[Any]()
    while ahead:
        if (step := ahead.pop()) is not None and step not in seen:
            seen.add(step)
            ahead += (it for it, _ in step.next_functions)
    return {it.variable for it in seen if hasattr(it, "variable")}
