"""Clears the parameters' gradients after a step, and leaves each `.grad` tensor where it is.

A loop may keep those tensors and write to them again. A captured CUDA graph does, and so does a flat gradient buffer.
"""

from collections.abc import Iterable

import torch

from .model import devices

# Set on the gradient tensors that may be zeroed: the version at which autograd left one, or `None` once it is cleared.
_WRITTEN_AT = "_swarmstep_written_at"
# Set on zeros that stand in for a tensor of the loop's.
_SET_ASIDE = "_swarmstep_set_aside"


class _SetAside:
    """A tensor of the loop's, for which zeros stand in until the loop writes to it."""

    def __init__(self, tensor: torch.Tensor, stand_in: torch.Tensor) -> None:
        self.tensor, self.version, self._stand_in = tensor.detach(), tensor._version, stand_in.detach()
        # `model.zero_grad(set_to_none=False)` calls this method of each `.grad`.
        vars(stand_in).update({_SET_ASIDE: self, "zero_": self.zero_})

    def zero_(self) -> torch.Tensor:
        self.version = self.tensor.zero_()._version
        return self._stand_in.zero_()


class Gradients:
    """The `.grad` tensors of the trained parameters.

    Those that autograd has written are zeroed in place. One that the loop has assigned itself may be a constant or a
    part of its data, so it is only set aside, and comes back if the loop writes to it.
    """

    def __init__(self, parameters: Iterable[torch.Tensor]) -> None:
        self._parameters = list(parameters)
        self._hooks = [
            it.register_post_accumulate_grad_hook(_mark_written)  # type: ignore[no-untyped-call]
            for it in self._parameters
        ]
        for parameter in self._parameters:
            _mark_written(parameter)

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()

    def were_discarded(self) -> bool:
        """Whether the loop has cleared what autograd wrote without telling the optimizer, as by `model.zero_grad()`."""
        gradients = (parameter.grad for parameter in self._parameters if parameter.grad is not None)
        written = (it for it in gradients if not _is_cleared(it))
        return not any(getattr(it, _WRITTEN_AT, None) == it._version or _has_values(it) for it in written)

    def were_replayed(self) -> bool:
        """Whether the cleared gradients have been filled without autograd, as by a CUDA graph."""
        gradients = [parameter.grad for parameter in self._parameters if parameter.grad is not None]
        return all(map(_is_cleared, gradients)) and any(map(_has_values, gradients))

    def collect(self) -> bool:
        """Puts back the tensors that the loop has refilled, and says whether there is a gradient to hand in."""
        for parameter in self._parameters:
            aside = getattr(parameter.grad, _SET_ASIDE, None)
            if aside is not None and aside.tensor._version != aside.version:
                parameter.grad = aside.tensor
        gradients = [parameter.grad for parameter in self._parameters if parameter.grad is not None]
        # A replayed graph leaves no trace but the values. Only such a loop waits for the device here.
        return not all(map(_is_cleared, gradients)) or any(map(_has_values, gradients))

    def zero_the_loops(self) -> None:
        """Zeroes the tensors that the loop has assigned, since it has asked for that."""
        for tensor in (it.grad for it in self._parameters if it.grad is not None):
            if hasattr(tensor, _SET_ASIDE) or not (tensor.requires_grad or _may_be_zeroed(tensor)):
                tensor.zero_()

    def clear(self) -> None:
        """Makes every gradient zero."""
        held = [(parameter, tensor) for parameter in self._parameters if (tensor := parameter.grad) is not None]
        if ours := [tensor for _, tensor in held if _may_be_zeroed(tensor)]:
            torch._foreach_zero_(devices.for_one_thread(ours))
        for parameter, tensor in held:
            # An unused part of a flat buffer must stay, for autograd to write to later.
            if not _may_be_zeroed(tensor) and (tensor.requires_grad or tensor._base is None or _has_values(tensor)):
                parameter.grad = torch.zeros_like(tensor)
                _SetAside(tensor, parameter.grad)
            setattr(parameter.grad, _WRITTEN_AT, None)


def has_gradient(parameter: torch.Tensor) -> bool:
    """Whether it has got one since the gradients were cleared."""
    return parameter.grad is not None and (not _is_cleared(parameter.grad) or _has_values(parameter.grad))


def _may_be_zeroed(tensor: torch.Tensor) -> bool:
    return hasattr(tensor, _WRITTEN_AT) and not tensor.requires_grad


def _mark_written(parameter: torch.Tensor) -> None:
    if parameter.grad is not None:
        setattr(parameter.grad, _WRITTEN_AT, parameter.grad._version)
        if vars(parameter.grad).pop(_SET_ASIDE, None):
            del vars(parameter.grad)["zero_"]


def _is_cleared(tensor: torch.Tensor) -> bool:
    return getattr(tensor, _WRITTEN_AT, 0) is None


def _has_values(tensor: torch.Tensor) -> bool:
    return bool((tensor if tensor.layout == torch.strided else tensor.to_dense()).any())
