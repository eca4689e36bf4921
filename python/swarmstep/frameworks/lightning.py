"""Lightning's `Trainer`, as a peer of a run."""

import functools
import inspect
from collections.abc import Mapping, Sized
from typing import Any

import lightning
import torch
from lightning.pytorch.strategies import DDPStrategy

from ..errors import DataSetError, LossError
from ..peer.member import Invitation, Settings
from ..training.distributed import DistributedOptimizer
from ..training.objective import is_comparing, is_experimenting
from . import replaced
from .feed import Collated, Feed, Look, with_its_keys
from .joining import FrameworkOptimizer, Joiner, RunsSchedule
from .loaders import plain_pass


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
    def swarm(self) -> FrameworkOptimizer:
        """The `swarmstep.Optimizer`, once `fit` has begun."""
        return self._joiner.optimizer

    # A loss may take a schedule from these, and trainers compare their losses at different times.

    @property
    def current_epoch(self) -> int:
        return 0 if is_comparing() else super().current_epoch

    @property
    def global_step(self) -> int:
        return 0 if is_comparing() else super().global_step

    @property
    def train_dataloader(self) -> Any:
        loader = super().train_dataloader
        return Look(loader) if isinstance(loader, Feed) else loader


class _Peer(lightning.Callback):
    """Puts the run's optimizer, schedule, rows and backward pass in the place of the module's own."""

    def __init__(self, joiner: Joiner, rows: Sized | None, until_epoch: int | None) -> None:
        self._joiner, self._rows, self._until_epoch = joiner, rows, until_epoch

    def setup(self, trainer: Any, *_: Any, **__: Any) -> None:
        """Until a `fit` has joined, whatever asks for the loader gets the user's own."""
        vars(trainer.fit_loop._data_source).pop("dataloader", None)
        if isinstance(trainer.strategy, DDPStrategy):
            # The wrapper would average the ranks' gradients.
            vars(trainer.strategy)["configure_ddp"] = _do_nothing

    def on_fit_start(self, trainer: Any, pl_module: lightning.LightningModule) -> None:
        """The module is on its device by now, and has any checkpoint's weights."""
        if not pl_module.automatic_optimization:
            raise TypeError("a run has one optimizer and one loss, so the module must use automatic optimization")
        if replaced.is_users(pl_module, "backward", "lightning"):
            raise LossError("swarmstep runs the backward pass: delete the module's own, and change the loss instead")
        if "dataloader_iter" in inspect.signature(pl_module.training_step).parameters:
            raise DataSetError("the swarm must know each batch's rows: have training_step take a batch")
        # A share of 1.0 is all of them, and a count of 1 is not.
        if trainer.overfit_batches and str(trainer.overfit_batches) != "1.0":
            raise DataSetError("the swarm chooses new rows for each pass, so leave overfit_batches out")
        self._joiner.join(pl_module, trainer.world_size)
        self._use_runs_optimizer(trainer)
        trainer.fit_loop._data_source.dataloader = functools.partial(self._make_loader, trainer)
        # Lightning may have the user's loader already, as after `estimated_stepping_batches`.
        trainer.fit_loop._combined_loader = None
        trainer.strategy.training_step = functools.partial(self._learn, trainer)
        if trainer.scaler is not None:
            # The swarm scales the loss itself.
            trainer.precision_plugin.scaler = torch.amp.GradScaler(enabled=False)
        trainer._signal_connector._sigterm_notifier_fn = functools.partial(_note_sigterm, trainer)
        if isinstance(swarm := self._joiner.optimizer, DistributedOptimizer):
            # Lightning acts on the signal only between batches, and in a pause none comes.
            swarm._meetings.must_end = lambda: trainer.received_sigterm

    def _make_loader(self, trainer: Any) -> Feed:
        source = trainer.fit_loop._data_source
        size = plain_pass(theirs := type(source).dataloader(source), trainer.world_size)
        self._feed = Feed(self._joiner.optimizer, theirs, size, trainer.accumulate_grad_batches, self._rows)
        return self._feed

    def _learn(self, trainer: Any, batch: Any, *index: int) -> Any:
        """Hands in the batch. Lightning gets the module's output, whose backward pass shows the gradient."""
        outputs = []

        def step(collated: Collated) -> tuple[Any, Any]:
            given = collated.batch if collated.is_prepared else _prepare(trainer, collated.batch)
            counted = with_its_keys(given)
            # A large batch is computed a second time, for its proof.
            counts = collated.is_prepared and not is_experimenting()
            result = _training_step(trainer, given, index, logs=counts)
            output, *count = result if isinstance(result, tuple) else (result,)
            if counts:
                outputs.append(output)
            loss = output["loss"] if isinstance(output, Mapping) else output
            return (loss, *count) if count else loss, counted

        self._feed.learn(self._feed.take_latest(), batch, step, is_scaled=trainer.scaler is not None)
        if not outputs:
            # The run has ended. On several ranks Lightning would refuse `None`.
            return torch.zeros((), device=trainer.strategy.root_device, requires_grad=True)
        if isinstance(output := outputs[-1], Mapping):
            return {**output, "loss": self._stand_in_for(output["loss"])}
        return None if output is None else self._stand_in_for(output)

    def _stand_in_for(self, loss: Any) -> Any:
        (stand_in := loss.detach().requires_grad_()).register_hook(
            lambda _: self._joiner.optimizer.shown_gradient.show()
        )
        return stand_in

    def _use_runs_optimizer(self, trainer: Any) -> None:
        swarm = self._joiner.optimizer
        for theirs in trainer.optimizers:
            replaced.check_optimizer(theirs, swarm, trainer.lightning_module)
        trainer.optimizers = [swarm]
        for config in trainer.lr_scheduler_configs:
            config.scheduler, config.reduce_on_plateau = RunsSchedule(swarm), False
        if trainer.gradient_clip_val:
            swarm.tell_of_clipping(trainer.gradient_clip_val, is_norm=trainer.gradient_clip_algorithm != "value")
            trainer.gradient_clip_val = None

    def on_train_start(self, trainer: Any, *_: Any, **__: Any) -> None:
        self._stop_if_done(trainer)

    # The run may end between batches, and then a pass has none.
    on_train_epoch_start = on_train_epoch_end = on_train_start

    def on_train_batch_start(self, trainer: Any, *_: Any, **__: Any) -> None:
        """A callback may have had the module's optimizer made again."""
        if trainer.optimizers != [self._joiner.optimizer]:
            self._use_runs_optimizer(trainer)

    def on_train_batch_end(self, trainer: Any, *_: Any, **__: Any) -> None:
        self._stop_if_done(trainer)

    def on_train_end(self, *_: Any, **__: Any) -> None:
        """It may stop between the batches of a step."""
        self._joiner.optimizer.shown_gradient.take_back(is_step=False)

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


def _prepare(trainer: Any, batch: Any) -> Any:
    """What Lightning does to a batch before `training_step`."""
    batch = trainer.precision_plugin.convert_input(batch)
    batch = trainer.lightning_module._on_before_batch_transfer(batch, dataloader_idx=0)
    return trainer.strategy.batch_to_device(batch, dataloader_idx=0)


def _training_step(trainer: Any, batch: Any, index: tuple[int, ...], logs: bool) -> Any:
    """The batches that only check the loss stay out of the logs."""
    module = trainer.lightning_module
    if not logs:
        vars(module)["log"] = _do_nothing
    try:
        with trainer.precision_plugin.train_step_context():
            return module.training_step(batch, *(0 if is_comparing() else it for it in index))
    finally:
        if not logs:
            del vars(module)["log"]


def _do_nothing(*_: object, **__: object) -> None:
    pass


def _note_sigterm(trainer: Any, number: int, _frame: object) -> None:
    """Lightning's own handler also makes a collective call, which never ends if another rank is in one of ours.

    Its loop tells the other ranks before each batch anyway.
    """
    if not trainer.received_sigterm and trainer.strategy.launcher is not None:
        trainer.strategy.launcher.kill(number)
    trainer._signal_connector.received_sigterm = True
