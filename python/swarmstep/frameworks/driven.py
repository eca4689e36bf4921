"""An `Optimizer` for a loop that is a framework's, and so says nothing to `step()` of its batches or its loss."""

import warnings
import weakref
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, SupportsFloat, cast

import torch
from torch import nn

from .. import _core, passes
from ..errors import ModelMismatchError
from ..peer.member import Invitation, Settings, checked_weight
from ..sampler import Sampler
from ..training.distributed import DistributedOptimizer
from ..training.optimizer import Optimizer


class DrivenOptimizer(Optimizer):
    """It counts the batches that its loader gives out, and is told of each backward pass."""

    _WEIGHT_ADVICE = "call swarm.weigh(N) where you make each batch's loss, if that is the mean of N tokens or rows"
    _given = _cleared_passes = 0
    _backwards: tuple[tuple[int, torch.Tensor], ...] = ()
    """For each backward pass since the last step, how many batches had been given out, and its loss."""
    _passes: tuple[int, ...] = ()
    """The same counts as autograd shows them, for a loop that calls `backward()` without the framework."""
    _passes_of_a_batch: frozenset[int] = frozenset()
    """How many have followed a batch that was fetched by itself."""
    is_mid_step: Callable[[], bool] = staticmethod(lambda: False)
    """Whether other ranks are still accumulating, so that this one must not end the turn."""
    last_rate = 0.0
    """The first group's learning rate in the epoch that the last batch counted toward."""
    _has_checkpoint = _has_skipped = False
    full_step = 1
    """The most batches that a step has had, or that the framework was told to accumulate."""

    @property
    def epoch(self) -> int:
        self._refuse_checkpoint()
        return super().epoch

    @property
    def state_hash(self) -> str:
        self._refuse_checkpoint()
        return super().state_hash

    def report_held_out_loss(self, loss: SupportsFloat) -> None:
        self._refuse_checkpoint()
        super().report_held_out_loss(loss)

    def note_checkpoint(self) -> None:
        """A framework has loaded a checkpoint that the user wants to keep in the model."""
        self._has_checkpoint = self._sums.finds_edits(insists=True)

    def _refuse_checkpoint(self) -> None:
        if self._has_checkpoint:
            raise ModelMismatchError(
                "load_best_model_at_end or ckpt_path has put an older checkpoint in the model, so it is not the "
                "swarm's state: save it, and then call swarm.restore()"
            )

    def _load(self, parameters: _core.Plane, fixed: _core.Plane) -> None:
        super()._load(parameters, fixed)
        self._has_checkpoint = False

    def take_place_of(self, theirs: Any) -> None:
        """Raises unless the user's optimizer would have trained what the run does. It may then take no step."""
        # accelerate's wrapper.
        while hasattr(theirs, "optimizer"):
            theirs = theirs.optimizer
        if theirs is None or isinstance(theirs, Optimizer) or not (listed := _parameters_of(theirs)):
            return
        names = {parameter: name for name, parameter in self._model.named_parameters()}
        if extra := [it for it in listed if it.requires_grad and it not in names]:
            raise ModelMismatchError(
                f"the optimizer has a parameter of shape {list(extra[0].shape)} that is not the model's, and the run "
                "would never train it: make it a part of the model, here and in the organiser's save_weights"
            )
        if missing := sorted(names[it] for it in _parameters_of(self) - listed):
            raise ModelMismatchError(
                f"the run trains {missing[0]}, and the optimizer leaves it out: give the optimizer all of the model's "
                "parameters. To keep some as they are, the organiser must freeze them before save_weights"
            )
        trained = _parameters_of(self)
        _refuse_other_aims([it for it in theirs.param_groups if not trained.isdisjoint(it["params"])])
        if hasattr(theirs, "_optimizer_step_pre_hooks"):
            hooks = [*theirs._optimizer_step_pre_hooks.values(), *theirs._optimizer_step_post_hooks.values()]
            if not all(isinstance(getattr(it, "__self__", None), DrivenOptimizer) for it in hooks):
                raise ModelMismatchError(
                    "the optimizer has a hook on its step, which would never run: register it on the run's optimizer, "
                    "which is `swarm` once training has begun"
                )
            theirs.register_step_pre_hook(self._refuse_their_step)

    def _refuse_their_step(self, *_: object) -> None:
        if self._node.is_open():
            raise ModelMismatchError(
                "the run's optimizer has taken this one's place, which would train alone: use the one that the "
                "framework gives you, as in `model, optimizer, loader = accelerator.prepare(model, optimizer, loader)`"
            )

    def sampler(self, *arguments: Any, **keywords: Any) -> Sampler:
        sampler = super().sampler(*arguments, **keywords)
        self._tokens.on_pass = weakref.WeakMethod(cast(DrivenOptimizer, self._unwrapped())._note_pass)
        return sampler

    def _note_pass(self) -> int:
        if (one := passes.current()) is not None and not one.is_look:
            self._passes += (self._given,)
        return cast(Sampler, self._sampler).note_backward()

    def weigh(self, count: torch.Tensor | float) -> None:
        """Takes the place of `step(weight=...)`: says how many things this batch's loss is the mean of."""
        # The same code may make the loss of an evaluation.
        if torch.is_grad_enabled():
            self._tokens.stated = checked_weight(float(count))

    def note_backward(self, loss: torch.Tensor, divisor: int) -> None:
        """The gradient of `loss`, which is a batch's mean over `divisor`, has been added to the parameters'."""
        self._divisor = divisor
        self._backwards += ((self._given, loss.detach().float().sum()),)

    def step(self, closure: Callable[[], Any] | None = None) -> Any:  # type: ignore[override]
        with torch.enable_grad():
            result = None if closure is None else closure()
        self.last_rate = self.param_groups[0]["lr"]
        # A batch may have several backward passes. If one has none, the sampler raises.
        given, losses = [at for at, _ in self._backwards] or self._passes, [it for _, it in self._backwards]
        batches = self._batches_with_passes(given) or self._given
        if 0 < (cleared := self._tokens.cleared_passes - self._cleared_passes) < len(given):
            # The loop has thrown gradients away. Their batches go too, but for one that has had another pass.
            losses, lost = losses[cleared:], min(cleared, given[cleared] - 1)
            if self._sampler is not None and lost > 0:
                self._sampler.forget(lost)
                batches -= lost
        loss = sum(losses) if losses else None
        # A loop that calls `backward()` itself may have divided by more batches than are left.
        is_cut_short = self._has_skipped and loss is None and 0 < batches < self.full_step
        self._has_skipped, self.full_step = False, max(self.full_step, batches)
        self._forget_batches()
        if is_cut_short:
            warnings.warn(
                "a step that skip() has cut short is left out, since the loop calls backward() itself and its divisor "
                "is not known: use accelerator.backward(loss) to have such steps count",
                stacklevel=2,
            )
            self._clear_gradients()
            super().skip(batches)
        elif batches or loss is not None:
            super().step(loss=loss, batches=batches)
        return result

    # Or PyTorch would run the step's hooks twice.
    vars(step)["hooked"] = True

    def _batches_with_passes(self, given: Sequence[int]) -> int:
        """A loop that fetches several batches first makes all their passes after the last, and so more than usual."""
        passes_after = Counter(given)
        self._passes_of_a_batch |= {it for at, it in passes_after.items() if at == 1 or at - 1 in passes_after}
        are_usual = all(it in self._passes_of_a_batch for it in passes_after.values())
        return min(len(passes_after) if are_usual else len(given), self._given)

    def skip(self, batches: int | None = None) -> None:
        """Leaves out all batches since the last step."""
        batches, self._has_skipped = max(self._given, batches or 0), True
        self._clear_gradients()
        self._forget_batches()
        if self._sampler is not None and self.is_mid_step():
            self._sampler.forget(batches)
        else:
            super().skip(batches)

    def skip_unless_complete(self) -> None:
        """If a batch has had no backward pass, the gradient is not the mean over them all."""
        if len(self._backwards) < self._given:
            self.skip()

    def is_done(self, until_epoch: int | None) -> bool:
        """Whether the framework should stop training."""
        return self.ended or (until_epoch is not None and self.epoch >= until_epoch)

    def restore(self) -> None:
        """Puts the swarm's state back, after a framework has loaded a checkpoint over it."""
        self._hand_in([], 1.0, [])
        self._take_turn(reload=True)

    def _note_batch(self) -> None:
        if not self._given:
            self._cleared_passes = self._tokens.cleared_passes
        self._given += 1

    def _forget_batches(self) -> None:
        self._given, self._backwards, self._passes = 0, (), ()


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


class _DrivenRank(DrivenOptimizer, DistributedOptimizer):
    """The same, in a job of several processes."""


@dataclass
class Joiner:
    """Joins once the framework has the model ready."""

    invitation: Invitation
    settings: Settings | None
    _joined: tuple[nn.Module, DrivenOptimizer] | None = field(default=None, init=False)

    @property
    def optimizer(self) -> DrivenOptimizer:
        if self._joined is None:
            raise AttributeError("the run is joined only when training begins")
        return self._joined[1]

    def has(self, model: nn.Module) -> bool:
        """Whether this model is in the run now."""
        return self._joined is not None and self._joined[0] is model and self.optimizer._node.is_open()

    def join(self, model: nn.Module, processes: int) -> DrivenOptimizer:
        if self.has(model):
            self.optimizer.restore()
            return self.optimizer
        if self._joined is not None:
            self.optimizer.close()
        kind = DrivenOptimizer if processes == 1 else _DrivenRank
        self._joined = model, kind(model, self.invitation, **self.settings or {})
        return self.optimizer


class RunsSchedule(torch.optim.lr_scheduler.LRScheduler):
    """Stands in for the user's scheduler. It changes nothing, and reports the run's learning rates."""

    def __init__(self, optimizer: Optimizer) -> None:
        self.optimizer = optimizer

    def step(self, *_: object, **__: object) -> None:
        pass

    def get_last_lr(self) -> list[Any]:
        return [group["lr"] for group in self.optimizer.param_groups]

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        pass
