"""The optimizer and the schedule that a framework steps in place of the user's own. Their steps change nothing."""

import math
import warnings
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, SupportsFloat

import torch
from torch import nn

from .. import _core
from ..errors import ModelMismatchError
from ..peer.member import Invitation, Settings
from ..peer.records import Run
from ..training.distributed import DistributedOptimizer
from ..training.feeds import Drawn
from ..training.objective import Mean
from ..training.optimizer import Optimizer
from ..training.verdict import Proof
from .shown_gradient import ShownGradient


class FrameworkOptimizer(Optimizer):
    """Each batch has been handed in by the time that the framework calls `step`."""

    last_rate = 0.0
    """The first group's learning rate in the epoch that the last batch counted toward."""
    _has_checkpoint = False

    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        with torch.enable_grad():
            loss = None if closure is None else closure()
        self.shown_gradient.take_back(is_step=True)
        return loss

    def _check(self, run: Run) -> None:
        super()._check(run)
        self.shown_gradient = ShownGradient(self._model.named_parameters())

    def _finish(self, drawn: Drawn, mean: Mean | None, scale: float, proof: Proof = False) -> bool:
        self.shown_gradient.keep(scale)
        return super()._finish(drawn, mean, scale, proof)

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
        self._has_checkpoint = self._is_edited()

    def _refuse_checkpoint(self) -> None:
        if self._has_checkpoint:
            raise ModelMismatchError(
                "load_best_model_at_end or ckpt_path has put an older checkpoint in the model, so it is not the "
                "swarm's state: save it, and then call swarm.restore()"
            )

    def restore(self) -> None:
        super().restore()
        self._has_checkpoint = False

    def _load(self, parameters: _core.Plane, fixed: _core.Plane) -> None:
        super()._load(parameters, fixed)
        self._has_checkpoint = False

    def is_done(self, until_epoch: int | None) -> bool:
        """Whether the framework should stop training."""
        return self.ended or (until_epoch is not None and self.epoch >= until_epoch)

    def tell_of_clipping(self, limit: float, is_norm: bool = True) -> None:
        """Warns, unless the run clips just as the program wanted to."""
        clip_norm = self._last_turn.clip_norm
        if not (is_norm and math.isclose(limit, clip_norm or 0.0, rel_tol=1e-6)):
            clipped = "each batch's gradient" if self.run.local_steps else "each epoch's mean"
            rule = f"clips {clipped} at {clip_norm:g}" if clip_norm else "does not clip"
            warnings.warn(
                f"clipping one volunteer's batch would bias the result, so it has no effect: the run {rule}, which "
                "its organiser sets with clip_norm in the TOML file",
                stacklevel=2,
            )


class _Rank(FrameworkOptimizer, DistributedOptimizer):
    """The same, in a job of several processes."""


@dataclass
class Joiner:
    """Joins once the framework has the model ready."""

    invitation: Invitation
    settings: Settings | None
    _joined: tuple[nn.Module, FrameworkOptimizer] | None = field(default=None, init=False)

    @property
    def optimizer(self) -> FrameworkOptimizer:
        if self._joined is None:
            raise AttributeError("the run is joined only when training begins")
        return self._joined[1]

    def has(self, model: nn.Module) -> bool:
        """Whether this model is in the run now."""
        return self._joined is not None and self._joined[0] is model and self.optimizer._node.is_open()

    def join(self, model: nn.Module, processes: int) -> FrameworkOptimizer:
        if self.has(model):
            self.optimizer.restore()
            return self.optimizer
        if self._joined is not None:
            self.optimizer.close()
        kind = FrameworkOptimizer if processes == 1 else _Rank
        self._joined = model, kind(model, self.invitation, **self.settings or {})
        return self.optimizer


class RunsSchedule(torch.optim.lr_scheduler.LRScheduler):
    """Stands in for the user's scheduler, and reports the run's learning rates."""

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
