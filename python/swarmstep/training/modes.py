"""Which of a model's layers are put in training mode for a batch, and which stay in `eval()` on purpose."""

from torch import nn


class Modes:
    def __init__(self, model: nn.Module) -> None:
        self._model, self._held = model, held_in_eval(model)
        self._models = [it for it in _models_in(model) if it not in self._held]

    def set_for_training(self) -> None:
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
    """Itself, and any part with all that is trained. A new wrapper is in training mode, whatever it holds.

    A part with less may be a teacher, so it keeps its mode.
    """

    def count_trained(module: nn.Module) -> int:
        return sum(it.requires_grad for it in module.parameters())

    in_all = count_trained(model)
    return [it for it in model.modules() if it is model or (it._modules and 0 < count_trained(it) == in_all)]
