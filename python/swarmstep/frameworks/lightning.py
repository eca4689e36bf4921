"""Lightning's `Trainer`, as a peer of a run."""

import functools
from collections.abc import Sized
from typing import Any

import lightning
import torch

from ..errors import DataSetError
from ..peer.member import Invitation, Settings
from .driven import DrivenOptimizer, Joiner, RunsSchedule
from .loaders import Loader, plain_pass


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
        super().__init__(callbacks=[_Peer(self._joiner, rows, until_epoch), *theirs], **keywords)

    @property
    def swarm(self) -> DrivenOptimizer:
        """The `swarmstep.Optimizer`, once `fit` has begun."""
        return self._joiner.optimizer


class _Peer(lightning.Callback):
    """Puts the run's optimizer, schedule and rows in the place of the module's own."""

    def __init__(self, joiner: Joiner, rows: Sized | None, until_epoch: int | None) -> None:
        self._joiner, self._rows, self._until_epoch = joiner, rows, until_epoch

    def setup(self, trainer: Any, *_: Any, **__: Any) -> None:
        """Until a `fit` has joined, whatever asks for the loader gets the user's own."""
        vars(trainer.fit_loop._data_source).pop("dataloader", None)

    def on_fit_start(self, trainer: Any, pl_module: lightning.LightningModule) -> None:
        """The module is on its device by now, and has any checkpoint's weights."""
        if not pl_module.automatic_optimization:
            raise TypeError("a run has one optimizer and one loss, so the module must use automatic optimization")
        # A share of 1.0 is all of them, and a count of 1 is not.
        if trainer.overfit_batches and str(trainer.overfit_batches) != "1.0":
            raise DataSetError("the swarm chooses new rows for each pass, so leave overfit_batches out")
        self._joiner.join(pl_module, trainer.world_size)
        self._use_runs_optimizer(trainer)
        trainer.fit_loop._data_source.dataloader = functools.partial(self._make_loader, trainer)
        # Lightning may have the user's loader already, as after `estimated_stepping_batches`.
        trainer.fit_loop._combined_loader = None
        connector = trainer._data_connector
        connector._requires_distributed_sampler = functools.partial(_requires_distributed_sampler, connector)
        trainer._signal_connector._sigterm_notifier_fn = functools.partial(_note_sigterm, trainer)

    def _make_loader(self, trainer: Any) -> Loader:
        source = trainer.fit_loop._data_source
        size = plain_pass(theirs := type(source).dataloader(source), trainer.world_size)
        return Loader(self._joiner.optimizer, theirs, size, trainer.accumulate_grad_batches, self._rows)

    def _use_runs_optimizer(self, trainer: Any) -> None:
        swarm = self._joiner.optimizer
        for theirs in trainer.optimizers:
            swarm.take_place_of(theirs)
        trainer.optimizers = [swarm]
        for config in trainer.lr_scheduler_configs:
            config.scheduler, config.reduce_on_plateau = RunsSchedule(swarm), False
        if trainer.gradient_clip_val:
            # It would have no effect, and in mixed precision Lightning would refuse it.
            swarm._exemption.tell_of(trainer.gradient_clip_val, is_norm=trainer.gradient_clip_algorithm != "value")
            trainer.gradient_clip_val = None

    def on_train_start(self, trainer: Any, *_: Any, **__: Any) -> None:
        self._stop_if_done(trainer)

    def on_train_batch_start(self, trainer: Any, *_: Any, **__: Any) -> None:
        """A callback may have had the module's optimizer made again."""
        if trainer.optimizers != [self._joiner.optimizer]:
            self._use_runs_optimizer(trainer)

    def on_before_backward(self, trainer: Any, pl_module: lightning.LightningModule, loss: torch.Tensor) -> None:
        scale = getattr(trainer.scaler, "_scale", None)
        unscaled = loss if scale is None else loss.detach() / scale
        self._joiner.optimizer.note_backward(unscaled, trainer.accumulate_grad_batches)

    def on_before_optimizer_step(self, *_: Any, **__: Any) -> None:
        """`training_step` may have returned `None`."""
        self._joiner.optimizer.skip_unless_complete()

    def on_train_batch_end(self, trainer: Any, *_: Any, **__: Any) -> None:
        self._stop_if_done(trainer)

    def on_validation_start(self, trainer: Any, *_: Any, **__: Any) -> None:
        """An evaluation after `fit` may have loaded a checkpoint."""
        if trainer.ckpt_path is not None and trainer.state.fn != "fit" and self._joiner.has(trainer.lightning_module):
            self._joiner.optimizer.note_checkpoint()

    on_test_start = on_predict_start = on_validation_start

    def _stop_if_done(self, trainer: Any) -> None:
        if self._joiner.optimizer.is_done(self._until_epoch):
            trainer.should_stop = True
            # Lightning would go on until it has reached these.
            trainer.fit_loop.min_epochs = trainer.fit_loop.epoch_loop.min_steps = None


def _note_sigterm(trainer: Any, number: int, _frame: object) -> None:
    """Lightning's own handler also makes a collective call, which never ends if another rank is in one of ours.

    Its loop tells the other ranks before each batch anyway.
    """
    if not trainer.received_sigterm and trainer.strategy.launcher is not None:
        trainer.strategy.launcher.kill(number)
    trainer._signal_connector.received_sigterm = True


def _requires_distributed_sampler(connector: Any, loader: object) -> bool:
    """The swarm gives each rank its training rows, and Lightning shares out all others."""
    return not isinstance(loader, Loader) and bool(type(connector)._requires_distributed_sampler(connector, loader))
