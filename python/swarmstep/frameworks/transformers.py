"""transformers' `Trainer`, as a peer of a run."""

from collections.abc import Sized
from typing import Any, cast

import torch
import transformers

from .. import labels
from ..member import Invitation, Settings
from .driven import DrivenOptimizer, Joiner, Loader, RunsSchedule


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

    def get_train_dataloader(self) -> Loader:
        # `train` asks for this first, once it has loaded any checkpoint.
        swarm = self._joiner.join(cast(torch.nn.Module, self.model), self.args.world_size)
        theirs = super().get_train_dataloader()
        return Loader(
            swarm, theirs, self._train_batch_size, self.args.gradient_accumulation_steps, self._checked_rows()
        )

    def _checked_rows(self) -> Any:
        """The loader's own data set lacks the columns that the model does not take."""
        return self.train_dataset if self._rows is None else self._rows

    def create_optimizer(self, *_: Any, **__: Any) -> torch.optim.Optimizer:
        self.optimizer = self.swarm
        return self.swarm

    def create_scheduler(self, *_: Any, **__: Any) -> Any:
        self.lr_scheduler = cast(Any, RunsSchedule(self.swarm))
        return self.lr_scheduler

    def _get_learning_rate(self) -> float:
        return self.swarm.last_rate

    def training_step(self, model: Any, inputs: Any, num_items_in_batch: Any = None) -> torch.Tensor:
        """Each batch's loss is its own mean, over the number of batches. Many models ignore `num_items_in_batch`."""
        batches, before = self.current_gradient_accumulation_steps, self.accelerator.gradient_accumulation_steps
        self.current_gradient_accumulation_steps, self.accelerator.gradient_accumulation_steps = 1, batches
        try:
            loss = super().training_step(model, inputs, self._items_in(inputs)) / batches
        finally:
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


class _Stopper(transformers.TrainerCallback):
    def __init__(self, joiner: Joiner, epoch: int | None) -> None:
        self._joiner, self._epoch = joiner, epoch

    def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        control.should_training_stop |= self._joiner.optimizer.is_done(self._epoch)
