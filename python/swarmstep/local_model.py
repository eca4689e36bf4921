"""The user's module as this peer's copy of a run's model: loading states into it, and reading its gradients."""

import warnings

import torch
from torch import nn

from . import _core, weights
from .errors import ModelMismatchError
from .records import Run, Values


class LocalModel:
    """A module whose tensors have been matched to a run's. Raises `ModelMismatchError` if they differ."""

    def __init__(self, model: nn.Module, run: Run) -> None:
        named = weights.match(model, run)
        self.model = model
        self._run = run
        self._parameters = self._current_parameters()
        self._trained = [(tensor, named[tensor.name]) for tensor in run.tensors]
        self._fixed = [(tensor, named[tensor.name]) for tensor in run.fixed]
        self._frozen = [(tensor, ours) for tensor, ours in self._fixed if isinstance(ours, nn.Parameter)]
        self._places = self._current_places()
        self._versions: list[tuple[int, int]] = []
        if idle := [tensor.name for tensor, ours in self._frozen if ours.requires_grad]:
            advice = "it will never change, so save the work with requires_grad_(False)"
            others = f", like {len(idle) - 1} more," if len(idle) > 1 else ""
            warnings.warn(f"{idle[0]}{others} is frozen in the run and not here: {advice}", stacklevel=5)

    def parameters_of(self, group: int) -> list[torch.Tensor]:
        """The parameters in one of the run's groups."""
        return [ours for tensor, ours in self._trained if tensor.group == group]

    def load(self, parameters: _core.Plane, fixed: _core.Plane) -> None:
        """Writes a state into the module, over any edits."""
        # Buffers are loaded once, and are the model's own from then on.
        if not self._versions:
            for plane, pairs in [(parameters, self._trained), (fixed, self._fixed)]:
                for tensor, ours in pairs:
                    _copy(plane, tensor.offset, ours)
            # A module may read its parameters here, or write to them. So they are loaded before and after.
            weights.set_extra_states(self.model, {tensor.name: ours for tensor, ours in self._fixed})
        if self.is_edited():
            for tensor, ours in self._frozen:
                _copy(fixed, tensor.offset, ours)
        for tensor, ours in self._trained:
            _copy(parameters, tensor.offset, ours)
        self._versions = self._current_versions()

    def check(self) -> None:
        """Raises if a parameter has been replaced or resized. It would never be loaded, nor its gradient be read."""
        if list(map(id, self._current_parameters())) != list(map(id, self._parameters)):
            raise ModelMismatchError(
                "a parameter has been replaced, added or removed since the Optimizer was made, so the model is no "
                "longer the run's: finish building it first, and load no weights into it afterwards"
            )
        # `.data = ...` keeps the parameter. With another shape it would be read and written over its neighbours.
        if (places := self._current_places()) != self._places:
            weights.match_again(self._trained + self._frozen, self._run)
            self._places = places

    def is_edited(self) -> bool:
        """Whether the loop has changed a parameter since the last `load`."""
        return self._current_versions() != self._versions

    def gradient(self) -> list[tuple[int, Values]]:
        """The batch's gradient as flat parts, each with its offset. Empty if no parameter has a gradient."""
        return [(tensor.offset, _flat(ours.grad)) for tensor, ours in self._trained if ours.grad is not None]

    def clear_frozen_gradients(self) -> None:
        """They are in no parameter group, so PyTorch's `zero_grad` would let them pile up."""
        for _, ours in self._frozen:
            ours.grad = None

    def _current_parameters(self) -> list[torch.Tensor]:
        return sorted((ours for _, ours in self.model.named_parameters(remove_duplicate=False)), key=id)

    def _current_places(self) -> list[tuple[object, ...]]:
        return [
            (ours.shape, ours.stride(), ours.data_ptr()) if ours.layout == torch.strided else (ours.shape,)
            for _, ours in self._trained + self._frozen
        ]

    def _current_versions(self) -> list[tuple[int, int]]:
        """PyTorch counts a parameter's changes, but not those through `.data` or NumPy, so the values are hashed."""
        return [(ours._version, _core.fingerprint(_flat(ours))) for _, ours in self._trained + self._frozen]


def _flat(tensor: torch.Tensor) -> Values:
    """The same memory if it is dense f32 on the CPU, and otherwise a copy that is."""
    dense = tensor.detach() if tensor.layout == torch.strided else tensor.detach().to_dense()
    return dense.to("cpu", torch.float32).contiguous().view(-1).numpy()


def _copy(plane: _core.Plane, offset: int, tensor: torch.Tensor) -> None:
    if tensor.device.type == "cpu" and tensor.dtype == torch.float32 and tensor.is_contiguous():
        plane.read(offset, tensor.detach().view(-1).numpy())
        # So that autograd refuses a graph that was built on the old values.
        torch.autograd.graph.increment_version(tensor)
    else:
        staged = torch.empty(tensor.numel(), dtype=torch.float32, device="cpu")
        plane.read(offset, staged.numpy())
        tensor.detach().copy_(staged.view(tensor.shape))
