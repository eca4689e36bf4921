"""Keeps PyTorch's gradient clipping off the parameters of a run.

One process clips the mean of its whole batch. A volunteer has only a few rows of that batch, and clipping each
volunteer's rows changes what is learned, since rare rows have the largest gradients. The run's `clip_norm` clips the
epoch's mean instead. Loops and frameworks clip by habit, and what they have scaled cannot be told afterwards from a
division by the number of batches. So the calls themselves are intercepted. See journal/the-users-loop.md.
"""

import functools
import inspect
import math
import warnings
import weakref
from collections.abc import Callable, Iterable
from typing import Any

import torch

_exemptions: "weakref.WeakSet[Exemption]" = weakref.WeakSet()


class Exemption:
    """Until this is closed, `torch.nn.utils` clips none of `parameters`. It clips all other tensors as ever."""

    def __init__(self, parameters: Iterable[torch.Tensor]) -> None:
        self._parameters = {id(parameter): parameter for parameter in parameters}
        self._clip_norm: float | None = None
        self._has_warned = False
        _intercept()
        _exemptions.add(self)

    def close(self) -> None:
        _exemptions.discard(self)

    def follow(self, clip_norm: float | None) -> None:
        """Notes the run's limit, which an amendment may have changed."""
        if clip_norm != self._clip_norm:
            self._clip_norm, self._has_warned = clip_norm, False

    def covers(self, tensor: torch.Tensor) -> bool:
        return id(tensor) in self._parameters

    def tell_of(self, limit: float, is_norm: bool) -> None:
        """Warns once, unless the run clips just as the loop wanted to."""
        if self._has_warned or (is_norm and math.isclose(limit, self._clip_norm or 0.0, rel_tol=1e-6)):
            return
        self._has_warned = True
        rule = f"clips each epoch's mean at {self._clip_norm:g}" if self._clip_norm else "does not clip"
        warnings.warn(
            f"clipping one volunteer's batch would bias the result, so it has no effect: the run {rule}, which its "
            "organiser sets with clip_norm in the TOML file",
            stacklevel=4,
        )


@functools.cache
def _intercept() -> None:
    for name in ("clip_grad_norm_", "clip_grads_with_norm_", "clip_grad_value_"):
        if (public := getattr(torch.nn.utils, name, None)) is None:
            continue
        # The loop may have imported it by name already. It is a `no_grad` wrapper, so what it wraps is replaced.
        cells = dict(zip(public.__code__.co_freevars, public.__closure__ or (), strict=True))
        if "func" in cells:
            cells["func"].cell_contents = _guarded(cells["func"].cell_contents, name)
        else:
            setattr(torch.nn.utils, name, _guarded(public, name))


def _guarded(clip: Callable[..., Any], name: str) -> Callable[..., Any]:
    """`clip` takes the parameters first, and its limit second."""
    signature = inspect.signature(clip)

    def guarded(*arguments: Any, **keywords: Any) -> Any:
        if not _exemptions:
            return clip(*arguments, **keywords)
        given, limit, *rest = (call := signature.bind(*arguments, **keywords)).args
        parameters = [given] if isinstance(given, torch.Tensor) else list(given)
        exemptions = [it for it in list(_exemptions) if any(map(it.covers, parameters))]
        if not exemptions:
            return clip(parameters, limit, *rest, **call.kwargs)
        if math.isfinite(limit):
            for exemption in exemptions:
                exemption.tell_of(float(limit), is_norm=name != "clip_grad_value_")
        # Loops log the norm that this returns.
        norm = clip(parameters, math.inf, *rest, **call.kwargs) if name == "clip_grad_norm_" else None
        if others := [one for one in parameters if not any(it.covers(one) for it in exemptions)]:
            clip(others, limit, *rest, **call.kwargs)
        return norm

    return guarded
