"""The PyTorch optimizer whose steps are the swarm's epochs."""

import functools
import inspect
import math
import operator
import sys
import warnings
import weakref
from collections.abc import Callable, Iterator, Sequence, Sized
from contextlib import ExitStack, contextmanager
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar, cast

import torch
from torch import distributed, nn

from .. import _core, clipping
from ..data import checks
from ..errors import DataSetError, RunEndedError
from ..gradients import Gradients
from ..model import devices
from ..model.local_model import LocalModel
from ..peer.member import Invitation, Member, Settings, checked_weight, count_samples
from ..peer.records import Batch, Run
from ..ranks import Ranks
from ..sampler import Sampler
from ..tokens import Tokens, Weighing
from ..weighing import Step
from .experiments import Terms
from .feeds import Loading
from .learner import Learner
from .objective import Loss, Mean
from .probe import Collate
from .sums import Sums
from .verdict import Number, Verdict, known, number

if TYPE_CHECKING:
    from typing_extensions import Unpack

DROPS_BEFORE_WARNING = 5
# A GradScaler halves its scale at each overflow, and may need a few dozen to find one that fits.
OVERFLOWS_BEFORE_WARNING = 50
# So seldom does a step wait for a card just to see how the loop scales its loss and its gradients.
STEPS_BETWEEN_CHECKS = 64

_Method = TypeVar("_Method", bound=Callable[..., Any])


class _Flaw(NamedTuple):
    """Why a batch cannot be handed in."""

    reason: str
    """As `status()` counts it."""
    advice: str


def _leaving_nothing_behind(method: _Method) -> _Method:
    """If `method` raises, its gradients are cleared: it may have taken their batch, and the next has other rows."""

    @functools.wraps(method)
    def guarded(self: "Optimizer", *arguments: Any, **keywords: Any) -> Any:
        self = self._unwrapped()
        try:
            return method(self, *arguments, **keywords)
        except BaseException as error:
            self._on_failure(error)
            if method.__name__ == "step" and self._turn is not None and self._node.is_open():
                self._node.count_dropped("interrupted")
            # GradScaler removes these only after a step that returns.
            del self.grad_scale
            vars(self).pop("found_inf", None)
            if call := _scalers_call():
                # Or it would take the next batch's gradients to be unscaled already.
                call["optimizer_state"]["stage"] = type(call["optimizer_state"]["stage"]).READY
            self._clear_gradients()
            if self._sampler is not None:
                self._sampler.spoil()
            raise

    # Or PyTorch would wrap `step` once more, and an interrupt in its wrapper would pass the guard by.
    vars(guarded)["hooked"] = True
    return cast(_Method, guarded)


class Optimizer(Member, torch.optim.Optimizer):
    """Joins a run from a PyTorch loop.

        optimizer = swarmstep.Optimizer(model, invitation)
        for batch in DataLoader(data, batch_sampler=optimizer.sampler(data, batch_size=8), num_workers=2):
            loss = model.loss(batch)
            loss.backward()
            optimizer.step(loss=loss)

    The constructor returns once `model` has the swarm's state. From then on its parameters change only inside `step`
    and `skip`. The rule, its settings and the schedule are the run's: `param_groups` shows them, and cannot set them.
    """

    # GradScaler then calls `step` even after an overflow, so that the batch can be struck off.
    _step_supports_amp_scaling = True
    # `step` has two wrappers.
    _STEP_DEPTH = 3
    _WEIGHT_ADVICE = "call step(weight=N), where N is how many tokens or rows the gradient is the mean of"
    _grad_scale: torch.Tensor | None = None
    # The GradScalers that have stepped, the latest last, and what they had on record when the gradients were cleared.
    _scalers: Sequence[weakref.ref[torch.amp.GradScaler]] = ()
    _cleared_records: Sequence[object] = ()
    # Since a scaler's last step.
    _was_interrupted = False
    # What a framework has divided each batch's loss by. A step may have fewer batches.
    _divisor = 1
    _steps = 0

    def __init__(self, model: nn.Module, invitation: Invitation = None, **settings: "Unpack[Settings]") -> None:
        if not isinstance(model, nn.Module):
            raise TypeError("pass the model itself, not its parameters: their groups are in the run's TOML file")
        self._itself = weakref.ref(self)
        self._model = model
        self._dropped = 0
        self._sampler: Sampler | None = None
        self._ranks = self._watch_ranks(model)
        self._join(invitation, False, **settings)

    def _watch_ranks(self, model: nn.Module) -> Ranks:
        return Ranks(model)

    def _on_failure(self, error: BaseException) -> None:
        """`step` or `skip` is about to raise."""

    def _unwrapped(self) -> "Optimizer":
        """Lightning's wrappers are subclasses that forward reads. What we wrote on one would hide the true value."""
        return cast("Optimizer", self._itself())

    @property
    def _last_turn(self) -> _core.Turn:
        """Older ones copy what they wrap, and so would keep the first turn."""
        return self._unwrapped()._own_last_turn

    @_last_turn.setter
    def _last_turn(self, turn: _core.Turn) -> None:
        self._own_last_turn = turn

    def _check(self, run: Run) -> None:
        self._local = LocalModel(self._model, run)
        groups = [{"params": self._local.parameters_of(index), **group} for index, group in enumerate(run.groups)]
        torch.optim.Optimizer.__init__(self, groups, {})
        # Schedulers that cycle the momentum look for this key.
        self.defaults = {"momentum": None}
        self._shown_groups: list[dict[str, object]] = []
        trained = [parameter for group in self.param_groups for parameter in group["params"]]
        self._gradients = Gradients(trained)
        self._tokens = Tokens(self._model, trained, self._gradients.were_discarded, self._WEIGHT_ADVICE)
        self._exemption = clipping.Exemption(self._model.parameters())
        self._sums = Sums(self._node, self._local.edits)
        self._unhook = weakref.finalize(
            self, _close_all, self._gradients, self._tokens, self._exemption, self._sums, self._local
        )

    def close(self) -> None:
        """Leaves as `Peer.close` does, and takes its hooks off the model."""
        try:
            super().close()
        finally:
            # Only now, as another thread may be in mid-batch.
            if hasattr(self, "_unhook"):
                self._unhook()

    def _prepare_load(self) -> None:
        # A sum may outlast its state, and the load would hide that its batches were computed on edited parameters.
        if self._loaded_state is not None:
            self._sums.finds_edits(insists=True)
        # The load may run on another thread, and must take its turn with the loop's work on a card.
        self._loops_streams = [device.this_threads_stream() for device in self._local.edits.devices]

    def _load(self, parameters: _core.Plane, fixed: _core.Plane) -> None:
        with ExitStack() as stack:
            for enter in self._loops_streams:
                stack.enter_context(enter())
            with self._sums.lock:
                self._local.load(parameters, fixed)
            self._clear_gradients()

    def _take_turn(self, reload: bool = False) -> None:
        try:
            super()._take_turn(reload)
        finally:
            # A step inside an autocast region would otherwise leave it computing on casts of the old parameters.
            # The cache may be this thread's own, and `_load` may run on another.
            torch.clear_autocast_cache()
            self._local.restore_buffers()
        self._exemption.follow(self._last_turn.clip_norm)
        self._show_groups()

    def minimize(
        self,
        loss: Loss,
        data: Any,
        batch_size: int,
        *,
        collate: Collate | None = None,
        rows: Sized | None = None,
        loss_scale: float = 1.0,
        **loading: "Unpack[Loading]",
    ) -> Iterator[torch.Tensor | None]:
        """Trains until the run ends, and yields after each batch: its mean loss, or `None` if it was left out.

        `loss(model, batch)` returns the batch's **mean** loss and what that is the mean of, such as `len(batch)` or
        `mask.sum()`. It returns `None` to leave the batch out. If it has a parameter `epoch`, it is given that too.
        It is also called for checks, here and now and then, which raise `LossError` unless batches' gradients add up to
        one large batch's. So it must keep no state, and should log nothing. The count and the loss may stay on a card.

        `data` is a data set with a length, the same on every peer, of which the swarm gives this peer rows that no
        other is using. They are compared with the run's. For a `Dataset` of your own, `rows` is the plain data that it
        is made from. Any other iterable of rows is a stream of this peer's own: seed it with `seed`. It may end.

        `collate` makes a batch of a list of rows, and may return `None` too. The other keywords are a `DataLoader`'s,
        such as `num_workers`. With float16, give `loss_scale=65536`, which is then adapted as by a `GradScaler`.
        """
        learner = Learner(self, loss, data, batch_size, collate=collate, rows=rows, loss_scale=loss_scale, **loading)
        return learner.train()

    def restore(self) -> None:
        """Loads the swarm's newest state, over any changes to the model. Waits while the swarm wants no batch."""
        with self._guarded():
            self._local.check()
            self._hand_in([], 1.0, [])
            self._take_turn(reload=self._is_edited())

    _is_peer = True
    _checked: tuple[Any, ...] = (None,)
    _was_edited = False

    @contextmanager
    def _guarded(self) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            self._on_failure(error)
            self._local.restore_buffers()
            raise

    def _on_every_rank(self, work: Callable[[], None]) -> None:
        work()

    def _all_ranks(self, is_so: bool) -> bool:
        return is_so

    @property
    def _terms(self) -> Terms:
        return Terms(self._last_turn.batch_size, self._last_turn.loss_tolerance)

    def _is_edited(self) -> bool:
        return self._sums.finds_edits(insists=True)

    def _begin(self) -> None:
        _close_all(self._gradients, self._tokens, self._exemption)
        self.restore()

    def _finish(self, ids: Batch | int, mean: Mean | None, scale: float) -> bool:
        self._local.check()
        self._local.refuse_unlisted_buffers()
        used = ids if isinstance(ids, int) else [ids]
        card = self._card_to_run_ahead_of(ids if isinstance(ids, int) else None)
        self._was_edited = self._sums.finds_edits()
        if self._was_edited:
            _tell_of_edit("the batch", 4)
            self._drop("parameters_changed")
        elif mean is None:
            self._hand_in([], 1.0, [])
        else:
            parts, loss, weight = self._local.gradient(), number(mean.loss, card), number(mean.count, card)
            if scale > 1 and not all(it.isfinite().all() for _, it in parts):
                self._drop("scaler")
                return True
            if known(weight) != 0 and not math.isfinite(known(loss) or 0.0):
                self._drop_not_finite()
                return False
            buffers = self._local.changed_buffers(1 / scale, count_samples(used), self._last_turn)
            parts += [(offset, torch.from_numpy(values)) for offset, values in buffers.parts]
            self._hand_in(parts, 1 / scale, used, loss, weight, buffers.growth, None, card is None)
        return False

    def _go_on(self) -> None:
        self._take_turn(reload=self._was_edited)

    def sampler(
        self, data: Sized, batch_size: int | Sequence[int], *, batches: int | None = None, ahead: int = 0
    ) -> Sampler:
        """A `batch_sampler` for a DataLoader over `data`, which gives this peer rows that no other is using.

        Every peer must have the same data in the same order. A sequence of sizes is gone through over and over. The
        sampler ends with the run, or after `batches` if that is given. It replaces any made before. If a prefetcher
        stands between the DataLoader and the loop, `ahead` is the number of batches that it holds at each step.

        `data` is checked against the run's fingerprint, or else against the other trainers' rows. That takes an array,
        a tensor, a list or a `datasets.Dataset`: in place of a `Dataset` of your own, give what its rows are made from.
        """
        self = self._unwrapped()
        check = self._use_rows(data)
        sampler = Sampler(
            self._draw_unless_ended,
            self._node.give_back,
            self._clear_gradients,
            check,
            data,
            batch_size,
            batches,
            ahead,
        )
        self._tokens.on_pass = weakref.WeakMethod(sampler.note_backward)
        replaced, self._sampler = self._sampler, sampler
        if replaced is not None:
            replaced.is_replaced = True
            replaced.abandon()
        return self._sampler

    def _draw_unless_ended(self, count: int) -> Batch | None:
        return None if self.ended else self._draw(count)

    def _pass_over(self, batches: int) -> None:
        """Takes a step after the run's end. A loader may still have batches that it drew before."""
        if self._sampler is None or not self._sampler.forget(batches):
            raise RunEndedError
        self._clear_gradients()
        self._local.restore_buffers()

    def _use_rows(self, data: Sized) -> checks.RowCheck:
        self._node.use_rows(len(data))
        return checks.of(self._node, self.run.fingerprint)

    @property
    def grad_scale(self) -> torch.Tensor | None:
        """GradScaler multiplies its scale by what it finds here. It must not find one that an interrupt left behind."""
        raise AttributeError("grad_scale can only be set")

    @grad_scale.setter
    def grad_scale(self, scale: torch.Tensor | None) -> None:
        self._grad_scale = scale

    @grad_scale.deleter
    def grad_scale(self) -> None:
        self._grad_scale = None

    @_leaving_nothing_behind
    @torch.optim.Optimizer.profile_hook_step
    def step(  # type: ignore[override]
        self,
        closure: Callable[[], torch.Tensor | float] | None = None,
        *,
        loss: torch.Tensor | float | None = None,
        batches: int = 1,
        samples: int | None = None,
        weight: torch.Tensor | float | None = None,
    ) -> torch.Tensor | float | None:
        """Hands in the gradients and clears them, waits while the swarm wants no batch, and loads any new state.

        The gradients must be of the *mean* loss over the rows since the last step: one of the sampler's batches, or
        `batches` of them if they were accumulated. A loop without the sampler gives their number as `samples`.
        `loss` is that mean, for the run's loss curve.

        If the loss is a mean over something else than rows, such as tokens, `weight` is how many of those there are.
        Without it they are counted here, and `WeightError` is raised if the loss does not show them.
        """
        if closure is not None:
            if not callable(closure):
                raise TypeError("step() takes a closure first, as in PyTorch: to report a loss, call step(loss=loss)")
            with torch.enable_grad():
                loss = closure()
        if self.ended:
            self._pass_over(batches)
            return loss
        self._ranks.check()
        self._local.check()
        card = self._card_to_run_ahead_of(samples)
        batch_weight, mean_loss = number(weight, card), number(loss, card)
        if not isinstance(batch_weight, torch.Tensor):
            batch_weight = checked_weight(batch_weight)
        used = self._used(batches, samples)
        overflowed, loss_scale = (number(it, card) for it in self._scaling())
        scale: Number = 1.0 if loss_scale is None else 1.0 / loss_scale
        has_lost = self._sampler is not None and self._tokens.has_lost(self._sampler.first_taken)
        self._steps += 1
        may_wait = card is None or self._steps % STEPS_BETWEEN_CHECKS == 0
        if used and may_wait and not self._ranks.may_add_gradients():
            self._tokens.refuse_clipping(weight, _loss_scale())
        weighing = self._weigh(used, batches, mean_loss, may_wait) if weight is None and used and not has_lost else None
        self._tokens.will_wait = card is None or (self._steps + 1) % STEPS_BETWEEN_CHECKS == 0
        if weighing:
            scale *= weighing.scale
            batch_weight, mean_loss = number(weighing.weight, card), weighing.loss
            if batch_weight is not None:
                self._note_weight(batch_weight, count_samples(used))
        parts = self._local.gradient() if self._gradients.collect() else []
        edited = self._sums.finds_edits()
        if edited:
            _tell_of_edit("the batch", 4)
        flaw = _flaw(bool(parts), known(mean_loss), bool(known(overflowed)))
        # A mean over no tokens is NaN. Such a batch adds its rows and nothing else.
        if flaw and (batch_weight := number(batch_weight, None)) == 0:
            flaw = None
        flaw = self._doubt_the_scaler() or flaw
        if has_lost:
            flaw = flaw or _Flaw("no_gradient", "zero_grad() came between the batches of a step")
        if weighing and weighing.is_in_doubt:
            flaw = flaw or _Flaw(
                "mixed_losses", "the loss adds a changing number of means over different counts, or of batches"
            )
        if self._ranks.may_be_mixed(parts):
            flaw = flaw or _Flaw("repeated", "another rank of the process group had the same gradient")
        self._dropped = self._dropped + 1 if flaw else 0
        if flaw and self._dropped == (OVERFLOWS_BEFORE_WARNING if overflowed else DROPS_BEFORE_WARNING):
            message = f"the last {self._dropped} batches, up to epoch {self.tag}, were dropped, as {flaw.advice}"
            warnings.warn(message, stacklevel=4)
        try:
            if known(batch_weight) != 0 and not math.isfinite(known(mean_loss) or 0.0):
                self._drop_not_finite()
            elif edited or flaw or not used:
                self._drop("parameters_changed" if edited else flaw.reason if flaw else "rows_unknown")
            else:
                buffers = self._local.changed_buffers(known(scale), count_samples(used), self._last_turn)
                parts += [(offset, torch.from_numpy(values)) for offset, values in buffers.parts]
                self._hand_in(parts, scale, used, mean_loss, batch_weight, buffers.growth, overflowed, card is None)
        finally:
            del parts
            self._clear_gradients()
        self._take_turn(reload=edited)
        return loss

    @_leaving_nothing_behind
    def skip(self, batches: int = 1) -> None:
        """Takes the place of `step` for batches that the loop leaves out. Their rows are not counted.

        In the middle of an accumulation it leaves out the latest, and the earlier ones wait for their step.
        """
        if self.ended:
            return self._pass_over(batches)
        self._local.check()
        if self._sampler is not None:
            if self._sampler.strike_latest(batches):
                return None
            self._sampler.take(batches)
        self._clear_gradients()
        self._hand_in([], 1.0, [])
        self._take_turn(reload=self._sums.finds_edits())

    def _weigh(self, used: Sequence[Batch] | int, batches: int, loss: Number | None, may_wait: bool) -> Weighing:
        is_stream = isinstance(used, int)
        step = Step(
            rows=[used] if isinstance(used, int) else [len(batch.rows) for batch in used],
            batches=batches,
            is_stream=is_stream,
            has_others_rows=is_stream and self._ranks.may_stand_for_others(),
            loss_scale=_loss_scale(),
            shortfall=max(self._divisor / max(batches, 1), 1.0),
            may_wait=may_wait,
            may_be_mixed=self._ranks.may_add_gradients(),
            ranks=distributed.get_world_size() if distributed.is_available() and distributed.is_initialized() else 1,
        )
        return self._tokens.weigh(step, loss, self._gradients)

    def _card_to_run_ahead_of(self, samples: int | None) -> torch.device | None:
        """The model's device, if this step can do without its results.

        A stream's sample ids follow from its gradient, and the host works out what averaged buffers hand in.
        """
        device, *others = self._local.edits.devices
        may_run_ahead = self._sums.may_run_ahead()
        while self._sums.late_drops:
            if (reason := self._sums.late_drops.popleft()) == "parameters_changed":
                _tell_of_edit("the batches that had not been sent yet", 5)
            elif reason != "scaler":
                self._tell_of_drop(reason)
        needs_results = samples is not None or self.run.averaged or others
        return device.place if device.is_asynchronous and may_run_ahead and not needs_results else None

    def _hand_in(
        self,
        parts: Sequence[devices.Part],
        scale: Number,
        batches: Sequence[Batch] | int,
        loss: Number | None = None,
        weight: Number | None = None,
        buffer_growth: float = 1.0,
        overflowed: Number | None = None,
        waits: bool = True,
    ) -> None:
        """Ends the turn with a mean gradient: `scale` times the parts."""
        if (ids := self._end_turn(batches)) is None:
            return
        if (samples := count_samples(batches)) and weight is None:
            weight = self._estimate_weight(samples)
        limit, is_stream = self.run.gradient_limit, isinstance(batches, int)
        verdict = Verdict(parts, scale, samples, loss, weight, overflowed, limit, is_hashed=is_stream)
        if waits and (reason := verdict.wait().drop_reason):
            self._node.drop_unsound(reason == "too_large")
            self._tell_of_drop(reason)
        else:
            self._sums.add(ids, verdict, buffer_growth)

    def _drop(self, reason: str) -> None:
        """Ends the turn with nothing, and counts a dropped batch."""
        self._hand_in([], 1.0, [])
        self._node.count_dropped(reason)

    def _forget_unsound_batch(self) -> None:
        self._local.forget_buffers()

    def _drop_not_finite(self) -> None:
        """Ends the turn with a batch whose loss is not finite."""
        turn, self._turn = self._turn, None
        if turn is None:
            return self._drop("not_finite")
        self._node.drop_unsound(False)
        self._tell_of_drop("not_finite")

    def zero_grad(self, set_to_none: bool = True) -> None:
        self = self._unwrapped()
        if set_to_none:
            super().zero_grad()
        else:
            self._gradients.zero_the_loops()
        self._clear_gradients()

    def _clear_gradients(self) -> None:
        """Unlike `zero_grad`, this leaves the values in a tensor that the loop has assigned."""
        states = [state for it in self._scalers if (scaler := it()) for state in scaler._per_optimizer_states.values()]
        self._cleared_records = [state["found_inf_per_device"] for state in states]
        # A loop may go on for long inside its handler, so each interrupt counts once.
        interrupt = sys.exc_info()[1]
        if isinstance(interrupt, KeyboardInterrupt) and not hasattr(interrupt, "_heeded"):
            self._was_interrupted = True
            if self._sampler is not None:
                self._sampler.spoil()
            vars(interrupt)["_heeded"] = True
        self._tokens.clear()
        self._gradients.clear()
        self._local.clear_frozen_gradients()

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        if hasattr(self, "_shown_groups"):
            raise TypeError("the parameter groups are the run's, and are set by its organiser")
        super().add_param_group(param_group)

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Changes nothing of the training: the optimizer's state is the swarm's."""
        # A scheduler that is resumed raises unless it finds its own notes in every group.
        saved = state_dict.get("param_groups") or [{}]
        for index, group in enumerate(self.param_groups):
            notes = saved[min(index, len(saved) - 1)]
            for key in ("initial_lr", "max_lr", "min_lr", "swa_lr", "base_momentum", "max_momentum"):
                if key in notes:
                    group.setdefault(key, notes[key])

    def _scaling(self) -> tuple[torch.Tensor | None, torch.Tensor | float | None]:
        """Whether a GradScaler has found an overflow, and the scale that it has left for `step` to divide by.

        It writes both on what it was given, which may be a wrapper that forwards only reads.
        """
        overflowed = getattr(self, "found_inf", None)
        call = _scalers_call()
        if call is None or call["optimizer"] is self:
            return overflowed, self._grad_scale
        # The scale on a wrapper cannot be believed, as an interrupt may have left one there.
        is_scaled = call["optimizer_state"]["stage"].name == "READY"
        return getattr(call["optimizer"], "found_inf", overflowed), call["self"]._scale if is_scaled else None

    def _doubt_the_scaler(self) -> _Flaw | None:
        """Why the gradients may still be scaled, though a GradScaler believes that it has unscaled them.

        If a batch is given up after it was unscaled, as on an interrupt, the scaler takes the next to be unscaled too.
        Each unscaling leaves a new record there, so one that is older than the last `zero_grad` gives that away.
        """
        call = _scalers_call()
        if call is None:
            return None
        scaler, state, known = call["self"], call["optimizer_state"], [it() for it in self._scalers]
        # Nothing was noted of a new one. It is believed only as heir to the last, as where each batch has its own.
        is_heir = bool(known) and known[-1] is None and not self._was_interrupted
        self._scalers = [weakref.ref(it) for it in known if it and it is not scaler] + [weakref.ref(scaler)]
        self._was_interrupted = False
        if state["stage"].name == "READY":
            return None
        if scaler not in known and not is_heir:
            return _Flaw("scaler", "the GradScaler is new: make one before the loop, and keep it")
        if any(state["found_inf_per_device"] is record for record in self._cleared_records):
            return _Flaw("scaler", "zero_grad() came between the GradScaler's unscaling and the step")
        return None

    def _used(self, batches: int, samples: int | None) -> list[Batch] | int:
        if self._sampler is not None and samples is None:
            return self._sampler.take(batches)
        if self._sampler is None and samples is not None and samples > 0:
            return operator.index(samples)
        raise DataSetError("step() must know the rows: either use optimizer.sampler(), or call step(samples=N)")

    def _show_groups(self) -> None:
        """Writes the settings of the step that `tag` names into `param_groups`, over any of the loop's own."""
        for group, shown in zip(self.param_groups, self._shown_groups, strict=False):
            if any(group.get(name) != value for name, value in shown.items()):
                warnings.warn("the run's schedule applies: an LR scheduler or param_groups has no effect", stacklevel=6)
        rate = self._last_turn.rate
        self._shown_groups = [{**group, "lr": rate * group["rate_scale"]} for group in self.run.groups]
        for group, shown in zip(self.param_groups, self._shown_groups, strict=True):
            group.update(shown)


def _close_all(*hooks: Gradients | Tokens | clipping.Exemption | Sums | LocalModel) -> None:
    for one in hooks:
        one.close()


def _tell_of_edit(lost: str, stacklevel: int) -> None:
    advice = "if a layer sets itself from its first batch, the organiser must run one before save_weights"
    message = f"the loop changed the run's parameters: they are restored, and {lost} dropped ({advice})"
    warnings.warn(message, stacklevel=stacklevel + 1)


def _scalers_call() -> dict[str, Any] | None:
    """The local variables of a `GradScaler.step` that is under way on this thread."""
    frame, code = inspect.currentframe(), torch.amp.GradScaler.step.__code__
    while frame is not None and frame.f_code is not code:
        frame = frame.f_back
    # One that is disabled only passes the call on.
    return frame.f_locals if frame is not None and "optimizer_state" in frame.f_locals else None


def _loss_scale() -> Number:
    return 1.0 if (call := _scalers_call()) is None else cast(torch.Tensor, call["self"]._scale)


def _flaw(has_gradients: bool, loss: float | None, overflowed: bool) -> _Flaw | None:
    """Why a batch cannot be handed in, if it cannot."""
    if not has_gradients:
        advice = "there are no gradients: call backward() before step(), and zero_grad() only after it"
        return _Flaw("no_gradient", advice)
    if not math.isfinite(loss or 0.0):
        return _Flaw("not_finite", "the loss is not finite: check the data, and whether the run has diverged")
    return _Flaw("scaler", "the gradients overflow at every scale") if overflowed else None
