"""The PyTorch optimizer whose steps are the swarm's epochs."""

import math
import warnings
import weakref
from collections.abc import Callable, Iterator, Sequence, Sized
from contextlib import ExitStack, contextmanager
from typing import TYPE_CHECKING, Any, NoReturn, SupportsFloat

import torch
from torch import nn

from .. import _core
from ..data import checks
from ..errors import LossError, ModelMismatchError
from ..model.local_model import LocalModel
from ..model.own_weights import OwnWeights
from ..peer.member import Invitation, Member, Settings, call_without_handlers, count_samples
from ..peer.records import Batch, Run
from .examples import hash_of
from .experiments import Terms
from .feeds import Drawn, Loading, ReadAhead
from .learner import Learner, Passed
from .local_steps import LocalSteps
from .objective import Loss, Mean, checked_count, told_epoch
from .pace import fitted
from .setup import MOST_COUNT_RATIO
from .source import Collate
from .sums import Sums
from .verdict import NO_GRADIENT, Gradient, Proof, Verdict, known, number

if TYPE_CHECKING:
    from typing_extensions import Unpack

MOST_EDITS_IN_A_ROW = 5
"""A loop that changes parameters before every batch would never have one count."""
SAMPLES_TO_COMPARE_COUNTS = 256


class Optimizer(Member, torch.optim.Optimizer):
    """Joins a run with a PyTorch model.

        def loss(model, batch):
            return cross_entropy(model(batch[0]), batch[1]), len(batch[1])

        optimizer = swarmstep.Optimizer(model, invitation)
        for mean in optimizer.minimize(loss, data, batch_size=8, num_workers=2):
            if optimizer.epoch >= 1000:
                break

    The constructor returns once `model` has the swarm's state. From then on its parameters change only in `minimize`
    and `restore`. The rule, its settings and the schedule are the run's: `param_groups` only shows them.

    In a run with local steps the model has this peer's own weights while the loss and its gradient are computed.
    Between batches it has the swarm's state.
    """

    _STEP_DEPTH = 3
    _is_peer = True
    """Whether this process has the node."""
    _passed: Passed | None = None
    _own: OwnWeights | None = None
    """In a run with local steps."""
    _steps: LocalSteps | None = None
    """The same, in the process that has the node."""
    _is_known_edited = _has_overflowed = False
    _edits_in_a_row = 0
    _counted: tuple[Any, int] | None = (0.0, 0)
    """The counts so far, maybe on the device, and their rows. `None` once they need no comparing with others'."""

    def __init__(self, model: nn.Module, invitation: Invitation = None, **settings: "Unpack[Settings]") -> None:
        if not isinstance(model, nn.Module):
            raise TypeError("pass the model itself, not its parameters: their groups are in the run's TOML file")
        self._itself = weakref.ref(self)
        self._read_ahead: ReadAhead = {}
        # The wrapper would average gradients that the run must have apart.
        self._model = model.module if isinstance(model, nn.parallel.DistributedDataParallel) else model
        self._join(invitation, False, **settings)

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
        A model in `eval()` mode is put in training mode first, also inside a wrapper. Single layers and frozen parts
        are left in theirs.

        `data` is a data set with a length, the same on every peer, of which the swarm gives this peer rows that no
        other is using. They are compared with the run's. For a `Dataset` of your own, `rows` is the plain data that it
        is made from. Any other iterable of rows is a stream of this peer's own: seed it with `seed`. It may end.

        `collate` makes a batch of a list of rows, and may return `None` too. The other keywords are a `DataLoader`'s,
        such as `num_workers`. With float16, give `loss_scale=65536`, which is then adapted as by a `GradScaler`.
        """
        learner = Learner(self, loss, data, batch_size, collate=collate, rows=rows, loss_scale=loss_scale, **loading)
        return learner.train()

    def restore(self) -> None:
        """Loads the swarm's newest state, over any changes to the model. Waits while the swarm wants no batch.

        A program that only evaluates calls this in place of `minimize`.
        """
        with self._guarded():
            self._local.check_members()
            self._hand_in([])
            self._take_turn(reload=self._is_edited())
            self._take_out_own_weights()

    @property
    def epoch(self) -> int:
        """The epoch whose parameters the model has. A loss that is being compared with the run's finds another."""
        return super().epoch if (told := told_epoch.get()) is None else told

    @property
    def local_steps_taken(self) -> int:
        """How many steps of its own this peer has taken in the open epoch. Only rank 0 knows."""
        return 0 if self._steps is None else self._steps.pace.steps

    def report_held_out_loss(self, loss: SupportsFloat) -> None:
        if self._own is None or not self._own.are_in_model:
            return super().report_held_out_loss(loss)
        message = "a held-out loss is not reported, as the model has this peer's own weights: report between batches"
        warnings.warn(message, stacklevel=2)

    def _put_in_own_weights(self) -> bool:
        """False if the model has an edit in their place."""
        return self._own is None or self._own.put_in()

    def _take_out_own_weights(self) -> None:
        if self._own is not None and not self._own.may_stay:
            self._own.take_out()

    def _rows_for(self, batch_size: int) -> int:
        """The size of the next batch. Under local steps it is no larger than a step, if its size changes nothing."""
        if self._own is None or self._terms.batch_size is not None or self._has_batch_norm:
            return batch_size
        return fitted(batch_size, self._step_rows())

    def _step_rows(self) -> float:
        """This process's rows in a local step."""
        return math.inf if self._steps is None else self._steps.pace.each

    def close(self) -> None:
        """Leaves as `Peer.close` does, and takes its hooks off the model."""
        try:
            super().close()
        finally:
            # Only now, as another thread may be in mid-batch.
            if hasattr(self, "_unhook"):
                self._unhook()

    def step(self, *_: Any, **__: Any) -> Any:
        """Gone, as are `sampler`, `skip` and `weigh`. Use `minimize`."""
        _refuse_old_loop("move the lines before backward() into a function, and delete the rest of the step")

    def sampler(self, *_: Any, **__: Any) -> NoReturn:
        _refuse_old_loop("give it the data set, and the DataLoader's other settings")

    def skip(self, *_: Any, **__: Any) -> NoReturn:
        _refuse_old_loop("return None to leave a batch out, and call restore() to follow the run without training")

    def weigh(self, *_: Any, **__: Any) -> NoReturn:
        _refuse_old_loop("`return loss, N` takes the place of weigh(N), in compute_loss and training_step too")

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

    @property
    def _last_turn(self) -> _core.Turn:
        """Lightning's wrappers are subclasses that copy what they wrap, and so would keep the first turn."""
        return (self._itself() or self)._own_last_turn

    @_last_turn.setter
    def _last_turn(self, turn: _core.Turn) -> None:
        self._own_last_turn = turn

    @property
    def _terms(self) -> Terms:
        return Terms((turn := self._last_turn).batch_size, turn.loss_tolerance)

    def _check(self, run: Run) -> None:
        self._local = LocalModel(self._model, run)
        groups = [{"params": self._local.parameters_of(index), **group} for index, group in enumerate(run.groups)]
        torch.optim.Optimizer.__init__(self, groups, {})
        # Schedulers that cycle the momentum look for this key.
        self.defaults = {"momentum": None}
        self._shown_groups: list[dict[str, object]] = []
        if run.local_steps:
            self._own, self._has_batch_norm = OwnWeights(self._local), self._local.has_batch_norm
            self._steps = LocalSteps(self._node, run, self._own) if self._is_peer else None
        self._sums = self._steps or Sums(self._node)
        self._unhook = weakref.finalize(self, _close_all, self._sums, self._own, self._local)

    def _prepare_load(self) -> None:
        # The load may run on another thread, and must take its turn with the loop's work on a card.
        self._loops_streams = [device.this_threads_stream() for device in self._local.devices]

    @contextmanager
    def _on_loops_streams(self) -> Iterator[None]:
        with ExitStack() as stack:
            for enter in self._loops_streams:
                stack.enter_context(enter())
            yield

    def _adopt(self, turn: _core.Turn, planes: tuple[_core.Plane, _core.Plane], tries: int) -> None:
        # An edit of the model leaves the own weights as they are, unless the model is their only place.
        if self._own is not None and (turn.state != self._loaded_state or self._own.may_stay):
            if self._steps is not None:
                self._steps.give_up("parameters_changed")
            self._own.forget()
        super()._adopt(turn, planes, tries)

    def _load(self, parameters: _core.Plane, fixed: _core.Plane) -> None:
        with self._on_loops_streams():
            self._local.load(parameters, fixed)
            if self._own is not None:
                self._own.note_load(parameters)

    def _take_turn(self, reload: bool = False) -> None:
        state, self._is_known_edited = self._loaded_state, False
        try:
            super()._take_turn(reload)
        finally:
            # A loop inside an autocast region would otherwise go on computing on casts of the old parameters.
            # The cache may be this thread's own, and `_load` may run on another.
            torch.clear_autocast_cache()
            self._local.restore_buffers()
        if self._steps is not None:
            self._steps.begin_turn(self._last_turn)
        self._show_groups()
        if state != self._loaded_state:
            self._compare_counts()

    @contextmanager
    def _guarded(self, has_batch: bool = False) -> Iterator[None]:
        """What a batch that raises has made of the buffers never reaches the run."""
        try:
            yield
        except BaseException as error:
            try:
                if self._own is not None and self._own.are_in_model:
                    self._prepare_load()
                    call_without_handlers(self._on_loops_streams()(self._take_out_own_weights))
            finally:
                self._on_failure(error)
            if has_batch and self._turn is not None and self._node.is_open():
                self._node.count_dropped("interrupted")
            self._local.restore_buffers()
            raise

    def _on_failure(self, error: BaseException) -> None:
        """Other ranks must hear of it."""

    def _on_every_rank(self, work: Callable[[], None]) -> None:
        work()

    def _all_ranks(self, is_so: bool) -> bool:
        return is_so

    def _use_rows(self, data: Sized) -> checks.RowCheck:
        self._node.use_rows(len(data))
        return checks.of(self._node, self.run.fingerprint, self._reference)

    def _is_edited(self) -> bool:
        """Whether the model differs from the swarm's state. This waits for its devices."""
        return self._local.is_edited()

    def _begin(self) -> None:
        """As `restore`, but a buffer that the loop has set is handed in later, and an edit is told of."""
        self._local.check()
        if self._is_edited():
            # Buffers that came with other parameters, as from a checkpoint, are restored with them.
            self._local.forget_buffers()
            if not self._local.is_cast():
                _tell_of_edit()
        self.restore()

    def _finish(self, drawn: Drawn, mean: Mean | None, scale: float, proof: Proof = False) -> bool:
        """Ends the turn with the gradient that is in the model, over `scale`. Gives whether that scale is too large."""
        used = drawn.ids if isinstance(drawn.ids, int) else [drawn.ids]
        # A stream's sample ids follow from a hash, and the gradient's would have to be waited for.
        is_stream, is_on_card = isinstance(used, int), self._local.devices[0].is_asynchronous
        fingerprint = hash_of(drawn.batch) if is_stream and is_on_card else None
        card = self._card_to_run_ahead_of(needs_results=is_stream and fingerprint is None)
        self._local.check(card)
        is_edited = self._is_known_edited or self._local.finds_edits(card)
        self._take_out_own_weights()
        if is_edited is True:
            self._drop("parameters_changed")
            self._note_edit()
        elif mean is None:
            self._hand_in([])
        else:
            self._edits_in_a_row = self._edits_in_a_row if card else 0
            loss, count = number(mean.loss, card), number(mean.count, card)
            count = count if isinstance(count, torch.Tensor) else checked_count(count or 0.0)
            flag = is_edited if isinstance(is_edited, torch.Tensor) else None
            gradient = Gradient(self._local.gradient(), 1 / scale, loss, count, flag, fingerprint=fingerprint)
            self._hand_in_batch(used, gradient._replace(proof=proof), card)
        has_overflowed, self._has_overflowed = self._has_overflowed, False
        return has_overflowed

    def _go_on(self) -> None:
        """Takes the turn after a batch."""
        if self._steps is not None:
            self._steps.go_back_if_unsound()
        self._take_turn(reload=self._is_known_edited)
        if self._edits_in_a_row >= MOST_EDITS_IN_A_ROW:
            self._edits_in_a_row = 0
            raise ModelMismatchError(
                f"the run's parameters were changed before each of the last {MOST_EDITS_IN_A_ROW} batches, so none has "
                "counted: only the run may change them. Evaluate other weights in a copy, or put these back afterwards"
            )

    def _hand_in_batch(self, used: Sequence[Batch] | int, gradient: Gradient, card: torch.device | None) -> None:
        # A mean over no tokens is NaN. Such a batch adds its rows and nothing else.
        if known(gradient.weight) != 0 and not gradient.parts:
            self._drop("no_gradient")
            return self._tell_of_drop("no_gradient")
        if known(gradient.weight) != 0 and not math.isfinite(known(gradient.loss) or 0.0):
            return self._drop_not_finite()
        samples = count_samples(used)
        if self._counted is not None:
            self._counted = self._counted[0] + gradient.weight, self._counted[1] + samples
        if card is not None:
            unread = self._local.unread_buffers(card, samples, self._last_turn)
            return self._hand_in(used, gradient._replace(unread=unread), waits=False)
        buffers = self._local.changed_buffers(gradient.scale, samples, self._last_turn)
        parts = [*gradient.parts, *((offset, torch.from_numpy(values)) for offset, values in buffers.parts)]
        self._hand_in(used, gradient._replace(parts=parts, buffer_growth=buffers.growth))

    def _card_to_run_ahead_of(self, needs_results: bool) -> torch.device | None:
        """The model's device, if this batch can do without its results."""
        device, *others = self._local.devices
        may_run_ahead = self._sums.may_run_ahead()
        while self._sums.late_drops:
            if (reason := self._sums.late_drops.popleft()) == "parameters_changed":
                self._is_known_edited = self._is_edited()
                _tell_of_edit()
            else:
                self._tell_of_drop(reason)
        needs_results = needs_results or self._local.reads_buffers or bool(others) or self._own is not None
        return device.place if device.is_asynchronous and may_run_ahead and not needs_results else None

    def _hand_in(self, batches: Sequence[Batch] | int, gradient: Gradient = NO_GRADIENT, waits: bool = True) -> None:
        """Ends the turn."""
        if (ids := self._end_turn(batches)) is None:
            return
        verdict = Verdict(gradient, count_samples(batches), self.run.gradient_limit, is_hashed=isinstance(batches, int))
        if not waits or not (reason := verdict.wait().drop_reason):
            return self._sums.add(ids, verdict)
        if reason == "scaler":
            # An overflow says nothing against the device.
            self._sums.add([], Verdict(NO_GRADIENT, 0, math.inf, is_hashed=False))
            self._node.count_dropped(reason)
        else:
            self._node.drop_unsound(reason == "too_large")
        self._tell_of_drop(reason)

    def _drop(self, reason: str) -> None:
        """Ends the turn with nothing, and counts a dropped batch."""
        self._hand_in([])
        self._node.count_dropped(reason)

    def _drop_not_finite(self) -> None:
        """Ends the turn with a batch whose loss is not finite."""
        turn, self._turn = self._turn, None
        if turn is None:
            return self._drop("not_finite")
        self._node.drop_unsound(False)
        self._tell_of_drop("not_finite")

    def _tell_of_drop(self, reason: str) -> None:
        self._local.forget_buffers()
        if reason == "scaler":
            self._has_overflowed = True
        else:
            if self._steps is not None:
                self._steps.unsound_batches += reason != "no_gradient"
            super()._tell_of_drop(reason)

    def _note_edit(self) -> None:
        self._local.forget_buffers()
        self._is_known_edited = self._is_edited()
        self._edits_in_a_row += 1
        _tell_of_edit()

    def _compare_counts(self) -> None:
        """In a run with no reference, only the seals show that others count tokens where this peer counts rows."""
        if self._counted is None or self._counted[1] < SAMPLES_TO_COMPARE_COUNTS or not self._weight_per_sample:
            return
        ours, theirs = float(self._counted[0]) / self._counted[1], self._weight_per_sample
        self._counted = 0.0, 0
        if max(ours, theirs) > MOST_COUNT_RATIO * min(ours, theirs):
            self._counted = None
            warnings.warn(
                f"this peer's loss counts {ours:.3g} for each row, and the run's {theirs:.3g}: unless its rows are "
                "that much shorter or longer, its batches have the wrong weight. Every peer must count the same thing",
                stacklevel=self._STEP_DEPTH + 3,
            )

    def _show_groups(self) -> None:
        """Writes the settings of the step that `tag` names into `param_groups`, over any of the loop's own."""
        for group, shown in zip(self.param_groups, self._shown_groups, strict=False):
            if any(group.get(name) != value for name, value in shown.items()):
                warnings.warn("the run's schedule applies: an LR scheduler or param_groups has no effect", stacklevel=6)
        rate = self._last_turn.rate
        self._shown_groups = [{**group, "lr": rate * group["rate_scale"]} for group in self.run.groups]
        for group, shown in zip(self.param_groups, self._shown_groups, strict=True):
            group.update(shown)


def _close_all(*hooks: Sums | OwnWeights | LocalModel | None) -> None:
    for one in filter(None, hooks):
        one.close()


def _tell_of_edit() -> None:
    message = "the loop changed the run's parameters: they are restored, and any batch computed on them is dropped"
    warnings.warn(message, stacklevel=6)


def _refuse_old_loop(advice: str) -> NoReturn:
    raise LossError(
        "a loop no longer runs its own backward pass: write `def loss(model, batch): return mean, count`, and loop "
        f"over `optimizer.minimize(loss, data, batch_size)`; {advice}. CHANGELOG.md shows programs before and after"
    )
