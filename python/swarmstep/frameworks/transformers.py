"""transformers' `Trainer`, as a peer of a run."""

import functools
import secrets
from collections.abc import Callable, Iterator, Sized
from contextlib import contextmanager
from typing import Any, cast

import torch
import transformers
from transformers.trainer_pt_utils import LengthGroupedSampler

from .. import labels
from ..peer.member import Invitation, Settings
from .accelerate import PreparedLoader
from .driven import DrivenOptimizer, Joiner, RunsSchedule
from .loaders import PassSize, plain_pass


class Trainer(transformers.Trainer):
    """Takes `transformers.Trainer`'s arguments, and those that docs/frameworks.md lists."""

    def __init__(
        self,
        *arguments: Any,
        invitation: Invitation = None,
        peer: Settings | None = None,
        rows: Sized | None = None,
        until_epoch: int | None = None,
        **keywords: Any,
    ) -> None:
        super().__init__(*arguments, **keywords)
        self._joiner, self._rows = Joiner(invitation, peer), rows
        # The swarm gives a resumed job new rows anyway.
        self.args.ignore_data_skip = True
        # Each rank's batch is weighed by its own tokens.
        self.args.average_tokens_across_devices = False
        self.add_callback(_Stopper(self._joiner, until_epoch))

    @property
    def swarm(self) -> DrivenOptimizer:
        """The `swarmstep.Optimizer`, once `train` has begun."""
        return self._joiner.optimizer

    def _inner_training_loop(self, *arguments: Any, **keywords: Any) -> Any:
        # Plain overrides would give way to those of a user's subclass.
        with _replacing(
            self,
            get_train_dataloader=functools.partial(self._join, self.get_train_dataloader),
            create_optimizer=functools.partial(self._use_runs_optimizer, self.create_optimizer),
            create_scheduler=self._use_runs_schedule,
        ):
            return super()._inner_training_loop(*arguments, **keywords)

    def _join(self, get_theirs: Callable[[], Any]) -> PreparedLoader:
        """`train` asks for its loader first, once it has loaded any checkpoint."""
        # Whoever asks from now on, such as a callback, gets the user's own.
        vars(self)["get_train_dataloader"] = get_theirs
        with _replacing(self.accelerator, prepare_data_loader=lambda loader, *_, **__: loader):
            theirs = get_theirs()
        if type(getattr(theirs, "batch_sampler", None)).__name__ == "BatchRebalanceSampler":
            size = PassSize(self._train_batch_size, len(theirs))
        else:
            size = plain_pass(theirs, self.args.world_size, self.accelerator.split_batches, (LengthGroupedSampler,))
        swarm = self._joiner.join(cast(torch.nn.Module, self.model), self.args.world_size)
        # transformers has given every volunteer the same seed, and so the same dropout and masks.
        transformers.set_seed(secrets.randbits(32))
        # The loader's own data set lacks the columns that the model does not take.
        rows: Any = self.train_dataset if self._rows is None else self._rows
        return PreparedLoader(swarm, theirs, size, self.args.gradient_accumulation_steps, rows)

    def _use_runs_optimizer(self, create_theirs: Callable[..., object], *arguments: Any) -> torch.optim.Optimizer:
        is_stock = getattr(create_theirs, "__func__", None) is transformers.Trainer.create_optimizer
        if not is_stock or self.optimizer_cls_and_kwargs is not None:
            create_theirs(*arguments)
        self.swarm.take_place_of(self.optimizer)
        self.optimizer = self.swarm
        return self.swarm

    def _use_runs_schedule(self, *_: Any, **__: Any) -> Any:
        self.lr_scheduler = cast(Any, RunsSchedule(self.swarm))
        return self.lr_scheduler

    def _load_best_model(self) -> None:
        super()._load_best_model()
        self.swarm.note_checkpoint()

    def _get_learning_rate(self) -> float:
        return self.swarm.last_rate

    def training_step(self, model: Any, inputs: Any, num_items_in_batch: Any = None) -> torch.Tensor:
        """Each batch's loss is its own mean, over the number of batches. Many models ignore `num_items_in_batch`."""
        batches, before = self.current_gradient_accumulation_steps, self.accelerator.gradient_accumulation_steps
        self.current_gradient_accumulation_steps, self.accelerator.gradient_accumulation_steps = 1, batches
        # A loss of the user's may divide by this too.
        setting, self.args.gradient_accumulation_steps = self.args.gradient_accumulation_steps, 1
        try:
            items = self._items_in(inputs)
            self.swarm._tokens.weigher.is_given_own_count = items is not None
            loss = super().training_step(model, inputs, items) / batches
        finally:
            self.args.gradient_accumulation_steps = setting
            self.current_gradient_accumulation_steps, self.accelerator.gradient_accumulation_steps = batches, before
        self.swarm.note_backward(loss, batches)
        return loss

    def _items_in(self, inputs: Any) -> Any:
        """What a loss of the user's may divide by. A stock one is left to count for itself."""
        is_stock = getattr(self.compute_loss, "__func__", None) is transformers.Trainer.compute_loss
        if is_stock and self.compute_loss_func is None and self.args.n_gpu <= 1:
            return None
        # transformers counts the first label too for some models that never predict it, such as GPT-2.
        if "labels" in inputs and labels.skipped_columns(cast(torch.nn.Module, self.model)):
            inputs = {"shift_labels": inputs["labels"][..., 1:], **inputs}
        items = self._get_num_items_in_batch([inputs], self.args.device)
        return items.long() if isinstance(items, torch.Tensor) else items


@contextmanager
def _replacing(owner: object, **methods: object) -> Iterator[None]:
    """Gives one object other methods for a while."""
    before = {name: it for name, it in vars(owner).items() if name in methods}
    vars(owner).update(methods)
    try:
        yield
    finally:
        for name in methods:
            vars(owner).pop(name, None)
        vars(owner).update(before)


class _Stopper(transformers.TrainerCallback):
    def __init__(self, joiner: Joiner, epoch: int | None) -> None:
        self._joiner, self._epoch = joiner, epoch

    def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        control.should_training_stop |= self._joiner.optimizer.is_done(self._epoch)
