"""Refuses a program that would learn something else without its own optimizer."""

from typing import Any

import torch
from torch import nn

from ..errors import ModelMismatchError
from ..training.optimizer import Optimizer


def check_optimizer(theirs: Any, ours: Optimizer, model: nn.Module) -> None:
    """Raises unless the user's optimizer would have trained what the run does."""
    # accelerate's wrapper.
    while hasattr(theirs, "optimizer"):
        theirs = theirs.optimizer
    if theirs is None or isinstance(theirs, Optimizer) or not (listed := _parameters_of(theirs)):
        return
    names, trained = {parameter: name for name, parameter in model.named_parameters()}, _parameters_of(ours)
    if extra := [it for it in listed if it.requires_grad and it not in names]:
        raise ModelMismatchError(
            f"the optimizer has a parameter of shape {list(extra[0].shape)} that is not the model's, and the run "
            "would never train it: make it a part of the model, here and in the organiser's save_weights"
        )
    if missing := sorted(names[it] for it in trained - listed):
        raise ModelMismatchError(
            f"the run trains {missing[0]}, and the optimizer leaves it out: give the optimizer all of the model's "
            "parameters. To keep some as they are, the organiser must freeze them before save_weights"
        )
    _refuse_other_aims([it for it in theirs.param_groups if not trained.isdisjoint(it["params"])])
    if getattr(theirs, "_optimizer_step_pre_hooks", None) or getattr(theirs, "_optimizer_step_post_hooks", None):
        raise ModelMismatchError(
            "the optimizer has a hook on its step, which would never run: register it on the run's optimizer, "
            "which is `swarm` once training has begun"
        )


def _parameters_of(optimizer: torch.optim.Optimizer) -> set[nn.Parameter]:
    return {parameter for group in optimizer.param_groups for parameter in group["params"]}


def _refuse_other_aims(groups: list[dict[str, Any]]) -> None:
    """The run's settings take the place of the user's, but these say what is to be learned, and not how fast."""
    if any(it.get("maximize") for it in groups):
        raise ModelMismatchError(
            "the run minimizes the loss: leave `maximize` out of the optimizer, and negate the loss"
        )
    # A scheduler's warm-up begins with every rate at 0.
    if len({bool(it.get("initial_lr", it.get("lr")) == 0) for it in groups}) > 1:
        raise ModelMismatchError(
            "a group of the optimizer has a rate of 0, and the run trains its parameters: give it a rate. To keep "
            "them as they are, the organiser must freeze them before save_weights"
        )


def is_users(owner: object, method: str, framework: str) -> bool:
    """Whether the object, or any of its classes outside the framework's package and this one, defines the method."""
    classes = [it for it in type(owner).__mro__ if it.__module__.partition(".")[0] not in (framework, "swarmstep")]
    return any(method in vars(it) for it in [owner, *classes])
