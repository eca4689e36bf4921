"""Lightning's `Trainer`, as a peer of a run."""

from collections.abc import Sized
from typing import Any

import lightning
import torch

from ..member import Invitation, Settings
from .driven import DrivenOptimizer, Joiner, Loader, RunsSchedule, plain_batch_size


class Trainer(lightning.Trainer):
    """Takes `lightning.Trainer`'s arguments, and those that docs/frameworks.md lists."""

    def __init__(
        self,
        *,
        invitation: Invitation = None,
        peer: Settings | None = None,
        rows: Sized | None = None,
        until_epoch: int | None = None,
        callbacks: list[lightning.Callback] | lightning.Callback | None = None,
        **keywords: Any,
    ) -> None:
        self._joiner = Joiner(invitation, peer)
        theirs = [callbacks] if isinstance(callbacks, lightning.Callback) else callbacks or []
        # The swarm gives each rank its rows.
        keywords["use_distributed_sampler"] = False
        super().__init__(callbacks=[_Peer(self._joiner, rows, until_epoch), *theirs], **keywords)

    @property
    def swarm(self) -> DrivenOptimizer:
        """The `swarmstep.Optimizer`, once `fit` has begun."""
        return self._joiner.optimizer


class _Peer(lightning.Callback):
    """Puts the run's optimizer, schedule and rows in the place of the module's own."""

    def __init__(self, joiner: Joiner, rows: Sized | None, until_epoch: int | None) -> None:
        self._joiner, self._rows, self._until_epoch = joiner, rows, until_epoch

    def on_fit_start(self, trainer: Any, pl_module: lightning.LightningModule) -> None:
        """The module is on its device by now, and has any checkpoint's weights."""
        if not pl_module.automatic_optimization:
            raise TypeError("a run has one optimizer and one loss, so the module must use automatic optimization")
        source = trainer.fit_loop._data_source
        batch_size = plain_batch_size(theirs := source.dataloader())
        swarm = self._joiner.join(pl_module, trainer.world_size)
        source.instance = Loader(
            swarm, theirs, batch_size, trainer.accumulate_grad_batches, self._rows, trainer.world_size
        )
        trainer.optimizers = [swarm]
        for config in trainer.lr_scheduler_configs:
            config.scheduler, config.reduce_on_plateau = RunsSchedule(swarm), False
        if trainer.gradient_clip_val:
            # It would have no effect, and in mixed precision Lightning would refuse it.
            swarm._exemption.tell_of(trainer.gradient_clip_val, is_norm=trainer.gradient_clip_algorithm != "value")
            trainer.gradient_clip_val = None

    def on_before_backward(self, trainer: Any, pl_module: lightning.LightningModule, loss: torch.Tensor) -> None:
        scale = getattr(trainer.scaler, "_scale", None)
        unscaled = loss if scale is None else loss.detach() / scale
        self._joiner.optimizer.note_backward(unscaled, trainer.accumulate_grad_batches)

    def on_before_optimizer_step(self, *_: Any, **__: Any) -> None:
        """`training_step` may have returned `None`."""
        self._joiner.optimizer.skip_unless_complete()

    def on_train_batch_end(self, trainer: Any, *_: Any, **__: Any) -> None:
        if self._joiner.optimizer.is_done(self._until_epoch):
            trainer.should_stop = True
