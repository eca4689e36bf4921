"""transformers' `Trainer`, as a peer of a run."""

import functools
import math
import re
import secrets
from collections.abc import Callable, Iterator, Sized
from contextlib import contextmanager
from typing import Any, cast

import torch
import transformers
from transformers.trainer_pt_utils import LengthGroupedSampler

from ..errors import LossError, ModelMismatchError
from ..peer.member import Invitation, Settings
from ..training.objective import is_comparing
from . import replaced
from .counts import has_factor
from .feed import Collated, Feed, Look
from .joining import FrameworkOptimizer, Joiner, RunsSchedule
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
    def swarm(self) -> FrameworkOptimizer:
        """The `swarmstep.Optimizer`, once `train` has begun."""
        return self._joiner.optimizer

    def _inner_training_loop(self, *arguments: Any, **keywords: Any) -> Any:
        if replaced.is_users(self, "training_step", "transformers"):
            raise LossError(
                "swarmstep now runs the backward pass, so a Trainer cannot have a training_step of its own: move "
                "what it does to the batch or the loss into compute_loss. CHANGELOG.md shows the steps"
            )
        if self.is_fsdp_enabled or self.is_deepspeed_enabled:
            raise ModelMismatchError("a peer needs whole parameters: leave FSDP and DeepSpeed out, and use torchrun")
        if self.accelerator.scaler is not None:
            # The swarm scales the loss itself.
            self.accelerator.scaler = torch.amp.GradScaler(enabled=False)
        # That keeps autocast and compilation, and leaves out the wrapper that would average the ranks' gradients.
        prepare_model = functools.partial(self.accelerator.prepare_model, evaluation_mode=True)
        # Plain overrides would give way to those of a user's subclass.
        with (
            _replacing(self.accelerator, prepare_model=prepare_model),
            _replacing(self.callback_handler, on_train_begin=self._begin_callbacks),
            _replacing(
                self,
                get_train_dataloader=functools.partial(self._join, self.get_train_dataloader),
                create_optimizer=functools.partial(self._use_runs_optimizer, self.create_optimizer),
                create_scheduler=self._use_runs_schedule,
            ),
        ):
            return super()._inner_training_loop(*arguments, **keywords)

    def _join(self, get_theirs: Callable[[], Any]) -> Feed:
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
        if self.args.max_grad_norm > 0:
            swarm.tell_of_clipping(self.args.max_grad_norm)
        # transformers has given every volunteer the same seed, and so the same dropout and masks.
        transformers.set_seed(secrets.randbits(32))
        # The loader's own data set lacks the columns that the model does not take.
        rows: Any = self.train_dataset if self._rows is None else self._rows
        self._feed = _Feed(swarm, theirs, size, self.args.gradient_accumulation_steps, rows)
        return self._feed

    def _begin_callbacks(self, *arguments: Any) -> Any:
        handler: Any = self.callback_handler
        handler.train_dataloader = Look(self._feed)
        return type(handler).on_train_begin(handler, *arguments)

    def _use_runs_optimizer(self, create_theirs: Callable[..., object], *arguments: Any) -> torch.optim.Optimizer:
        is_stock = getattr(create_theirs, "__func__", None) is transformers.Trainer.create_optimizer
        if not is_stock or self.optimizer_cls_and_kwargs is not None:
            create_theirs(*arguments)
        replaced.check_optimizer(self.optimizer, self.swarm, cast(torch.nn.Module, self.model))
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

    def _get_grad_norm(self, *_: Any, **__: Any) -> None:
        """The model has only the last batch's gradient, whose norm is not the step's."""

    def _clip_grad_norm(self, *_: Any, **__: Any) -> None:
        """The run clips in its own way."""

    def training_step(self, model: Any, inputs: Any, num_items_in_batch: Any = None) -> torch.Tensor:
        """Hands in the batch. Gives its share of the step's mean loss, for the log, which passes over NaN."""
        model.train()
        batches, drawn = self.current_gradient_accumulation_steps, self._feed.take(inputs)
        # A loss of the user's may divide by any of these, and each batch's must be its own mean.
        before = self.args.gradient_accumulation_steps
        self.args.gradient_accumulation_steps = self.current_gradient_accumulation_steps = 1
        try:
            step = functools.partial(self._loss_of, model)
            mean = self._feed.learn(drawn, inputs, step, is_scaled=self.accelerator.scaler is not None)
        finally:
            self.args.gradient_accumulation_steps, self.current_gradient_accumulation_steps = before, batches
        self.swarm.shown_gradient.show()
        return (
            torch.full((), math.nan, device=self.args.device) if mean is None else mean.to(self.args.device) / batches
        )

    def _loss_of(self, model: torch.nn.Module, collated: Collated) -> tuple[Any, Any]:
        inputs, ranks = self._prepare_inputs(collated.batch), self.args.world_size
        items = self._items_in(inputs)
        # A loss may take a schedule from these, and trainers compare their losses at different times.
        clocks = {"global_step": 0, "epoch": 0} if is_comparing() else {}
        with self.compute_loss_context_manager(), _replacing(self.state, **clocks):
            loss = self.compute_loss(model, inputs, num_items_in_batch=items)
        if not isinstance(loss, torch.Tensor):
            return loss, collated.batch
        # No experiment could show this factor in a run that has no reference.
        if ranks > 1 and items is not None and not collated.is_prepared and has_factor(loss, ranks):
            raise LossError(
                f"the loss is multiplied by the {ranks} processes, but num_items_in_batch counts only this batch's "
                "labels: leave that factor out"
            )
        # DataParallel gives one for each card.
        return loss.mean() if self.args.n_gpu > 1 else loss, collated.batch

    def _items_in(self, inputs: Any) -> Any:
        """What a loss of the user's may divide by. A stock one is left to count for itself."""
        is_stock = getattr(self.compute_loss, "__func__", None) is transformers.Trainer.compute_loss
        if is_stock and self.compute_loss_func is None and self.args.n_gpu <= 1:
            return None
        if "labels" in inputs and self._skips_first_label:
            inputs = {"shift_labels": inputs["labels"][..., 1:], **inputs}
        items = self._get_num_items_in_batch([inputs], self.args.device)
        return items.long() if isinstance(items, torch.Tensor) else items

    @functools.cached_property
    def _skips_first_label(self) -> bool:
        """transformers counts the first label too for some models that never predict it, such as GPT-2."""
        modules = cast(torch.nn.Module, self.model).modules()
        model = next((it for it in modules if isinstance(it, transformers.PreTrainedModel)), None)
        if model is None or model.config.is_encoder_decoder:
            return False
        # The decoder of an encoder-decoder shifts its inputs instead, also when it is used alone.
        names = " ".join(it.__name__ for it in [*type(model).__mro__, *map(type, model.children())])
        is_causal = re.search("CausalLM|LMHeadModel|ForConditionalGeneration|CausalImage|GenerationDecoder", names)
        return bool(is_causal) and not re.search("DecoderWrapper|XLNet|WithLMHead|CpmAnt", names)


class _Feed(Feed):
    def set_epoch(self, epoch: int) -> None:
        """accelerate's own loader tells the data set of each pass."""
        if hasattr(self.dataset, "set_epoch"):
            self.dataset.set_epoch(epoch)


@contextmanager
def _replacing(owner: object, **methods: object) -> Iterator[None]:
    """Gives one object other methods or values for a while."""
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
