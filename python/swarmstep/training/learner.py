"""Trains with one loss function: checks it, and turns each batch into a contribution to the run."""

import operator
import time
from collections.abc import Generator, Iterator, Sized
from contextlib import closing, contextmanager, nullcontext
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from torch import Tensor
from torch.utils.data import default_collate

from ..errors import LossError, ModelMismatchError
from ..peer.records import Batch
from .agreement import Agreement
from .experiments import Experiments
from .feeds import DataSet, Loading, Stream, is_data_set
from .feeds import Drawn as Drawn
from .loader import check_loading
from .objective import Loss, Mean, Objective
from .probe import Probe
from .soundness import Soundness
from .source import Collate
from .verdict import Proof

if TYPE_CHECKING:
    from typing_extensions import Unpack

    from .optimizer import Optimizer

FIRST_TRIALS = 3
BATCHES_TO_FIT_SCALE = 3
SCANNED_ROWS, SCAN_S = 512, 2.0
LENIENCY = 4.0
"""For a loss that has passed a stricter check: the organiser's, or the one at the start."""
TIME_PER_TRIAL = 400
"""The next trial, or test of the machine, comes after so many times as long as the last one took."""


@dataclass
class Passed:
    """The last loss that has passed a peer's first checks."""

    data: object
    given: tuple[object, ...]
    next_trial_at: float
    odd_rows: list[int]
    agreement: Agreement
    soundness: Soundness


class Learner:
    """The two halves of `Optimizer.minimize`, for a framework's own loop: `batches`, and `learn` for each.

    Making it puts the swarm's state in the model, and checks the loss. A `LossError` leaves the peer as it was, and is
    raised on all ranks alike. Without `experiments` the loss is believed, which is for the package's own.
    With `beside`, it learns from that learner's batches, and checks the loss through its loader.
    """

    def __init__(
        self,
        optimizer: "Optimizer",
        loss: Loss,
        data: Any,
        batch_size: int,
        *,
        collate: Collate | None = None,
        rows: Sized | None = None,
        loss_scale: float = 1.0,
        experiments: bool = True,
        beside: "Learner | None" = None,
        **loading: "Unpack[Loading]",
    ) -> None:
        self._optimizer, self._collate, self._loading = optimizer, collate or default_collate, loading
        self.batch_size = operator.index(batch_size)
        if self.batch_size < 1:
            raise ValueError("a batch has at least one row")
        check_loading(loading)
        self._objective, self._experiments = Objective(optimizer._model, loss, loss_scale), experiments
        self._next_trial_at = time.monotonic()
        with optimizer._guarded(), nullcontext() if beside else optimizer._reference.withdrawn_if_refused():
            optimizer._check_count(self.batch_size)
            self._feed: DataSet | Stream
            if beside is not None:
                self._feed = beside._feed
            elif is_data_set(data):
                self._feed = DataSet(optimizer, data, rows, self._collate, loading)
            else:
                self._feed = Stream(data, self.batch_size, self._collate, loading, optimizer._read_ahead)
            optimizer._begin()
            self._hooks, self._terms = optimizer._local.count_hooks(), optimizer._terms
            self._agreement = Agreement(optimizer._reference, optimizer.run.fingerprint, self._feed, optimizer._local)
            self._soundness = Soundness(optimizer._local, TIME_PER_TRIAL)
            # A loop may call `minimize` anew for each pass.
            given, passed = (loss, self._collate, self.batch_size, self._hooks, self._terms), optimizer._passed
            if passed is not None and passed.data is data and passed.given == given:
                self._next_trial_at, self._feed.examples.odd = passed.next_trial_at, passed.odd_rows
                self._agreement, self._soundness = passed.agreement, passed.soundness
            elif experiments and not optimizer.ended:
                with self._feed.ready_for_checks():
                    optimizer._on_every_rank(self._check_first)
                optimizer._passed = Passed(
                    data, given, self._next_trial_at, self._feed.examples.odd, self._agreement, self._soundness
                )
                # The swarm may have moved on meanwhile.
                optimizer.restore()

    @property
    def loss_scale(self) -> float:
        return self._objective.scale

    def train(self) -> Iterator[Tensor | None]:
        with closing(self.batches()) as batches:
            for drawn in batches:
                yield self.learn(drawn)

    def batches(self, limit: int | None = None, **loading: "Unpack[Loading]") -> Generator[Drawn, None, None]:
        """Until the run or the stream ends, or `limit` batches. It replaces any earlier one."""
        check_loading(loading)
        optimizer, is_stream = self._optimizer, isinstance(self._feed, Stream)
        with closing(self._feed.batches(self._next_size, limit, self._loading | loading)) as batches:
            while not optimizer.ended:
                with optimizer._guarded():
                    drawn = next(batches, None)
                    # Ranks' streams may differ in length.
                    if (is_stream and not optimizer._all_ranks(drawn is not None)) or drawn is None:
                        return
                yield drawn

    def draw(self) -> Batch | None:
        """Rows for a caller that fetches them itself. `None` once the run has ended."""
        assert isinstance(self._feed, DataSet), "a stream has no rows to draw"
        return self._feed.draw(self._next_size())

    def _next_size(self) -> int:
        return self._optimizer._rows_for(self.batch_size)

    def learn(self, drawn: Drawn) -> Tensor | None:
        """Hands in the batch's gradient, and waits for the next turn. Gives its mean loss, unless it was left out."""
        optimizer, objective = self._optimizer, self._objective
        if optimizer.ended:
            return None
        with optimizer._guarded(has_batch=True):
            try:
                objective.epoch = optimizer.epoch
                self._refuse_other_size()
                if self._experiments:
                    self._check_again()
                mean, proof = self._compute(drawn)
                if mean is not None and (factor := self._agreement.count_factor(optimizer._weight_per_sample)) != 1:
                    mean = mean._replace(count=mean.count * factor)
                optimizer._reference.note_batch(not self._agreement.is_outdated)
                objective.adapt_scale(optimizer._finish(drawn, mean, objective.scale, proof))
            finally:
                objective.clear()
            optimizer._go_on()
        return None if mean is None else mean.loss

    def _compute(self, drawn: Drawn) -> tuple[Mean | None, Proof]:
        """Leaves the gradient in the model, and says whether that is proved. A faulty machine leaves the batch out."""
        objective, soundness, source = self._objective, self._soundness, self._feed.examples.source
        is_left_out = soundness.is_faulty(objective, source) or not self._has_the_runs_size(drawn)
        if not self._optimizer._put_in_own_weights() and self._experiments and self._undoes_edit():
            self._optimizer._put_in_own_weights()
        soundness.note_start(drawn.batch, self._agreement.bears_out_the_machine)
        mean = objective.backward(None if is_left_out else drawn.batch)
        proof = mean is not None and soundness.prove(objective, source, mean)
        if mean is not None and soundness.has_found_fault:
            self._optimizer._local.restore_buffers()
            return None, False
        return mean, proof

    def skip(self) -> None:
        """Takes a turn with no batch, and so loads the newest state."""
        self._optimizer.restore()

    def _undoes_edit(self) -> bool:
        """Whether a call of the loss takes an edit back, as RWKV doubles weights that an evaluation halved."""
        with self._feed.ready_for_checks(), self._bare_probe() as probe:
            probe.find_moved(self._feed.examples.pick(self.batch_size))
        if is_edited := self._optimizer._is_edited():
            self._optimizer._local.forget_buffers()
        return not is_edited

    def _has_the_runs_size(self, drawn: Drawn) -> bool:
        """A stream's last batch may be short."""
        return self._optimizer._terms.batch_size in (None, drawn.ids if isinstance(drawn.ids, int) else len(drawn.ids))

    def _refuse_other_size(self) -> None:
        if (size := self._optimizer._terms.batch_size) not in (None, self.batch_size):
            raise LossError(f"this run's loss relates a batch's rows to each other, so batch_size must be {size}")

    def _check_first(self) -> None:
        optimizer, examples, terms = self._optimizer, self._feed.examples, self._terms
        self._refuse_other_size()
        if terms.allows_anything or not len(examples.source):
            return
        self._objective.epoch, agreement = optimizer.epoch, self._agreement
        with self._probe() as probe:
            agreement.meet_organisers(probe, examples, self.batch_size, terms)
            probe.find_moved(examples.pick(self.batch_size))
            probe.fit_scale(examples.pick(self.batch_size) for _ in range(BATCHES_TO_FIT_SCALE))
            if agreement.organisers is not None and isinstance(self._feed, DataSet):
                examples.odd = agreement.organisers["odd_rows"]
            else:
                examples.find_odd(probe, SCANNED_ROWS, SCAN_S)
        trials, leniency = (1, LENIENCY) if agreement.is_vouched_for else (FIRST_TRIALS, 1.0)
        with self._timed(trials), self._probe() as probe:
            Experiments(probe, examples, terms, leniency).run(self.batch_size, trials)
        with self._probe() as probe:
            self._soundness.learn_answers(probe, examples, terms.batch_size or min(self.batch_size, 2))
        agreement.own_norm = None if (known := self._soundness.known) is None else known.norm
        # The other ranks have yet to hear what rank 0 offers, and compare before their first batch.
        if optimizer._is_peer:
            with self._probe() as probe:
                agreement.meet_others(probe, examples, self.batch_size, terms)

    def _check_again(self) -> None:
        """Now and then, and as soon as a hook, an amendment or a new reference may have changed the answer."""
        optimizer, examples = self._optimizer, self._feed.examples
        hooks, terms = optimizer._local.count_hooks(), optimizer._terms
        is_due = optimizer._is_peer and time.monotonic() > self._next_trial_at
        is_due = is_due or (hooks, terms) != (self._hooks, self._terms)
        # An edit is found after the batch, and would be blamed on the loss here.
        if not (is_due or self._agreement.is_outdated) or terms.allows_anything or optimizer._is_edited():
            return
        with self._feed.ready_for_checks(), optimizer._reference.withdrawn_if_refused():
            if is_due:
                with self._timed(1), self._probe() as probe:
                    Experiments(probe, examples, terms, LENIENCY).run_again(self.batch_size)
                self._hooks, self._terms = hooks, terms
            if self._agreement.is_outdated:
                with self._probe() as probe:
                    self._agreement.meet_others(probe, examples, self.batch_size, terms)

    @contextmanager
    def _timed(self, trials: int) -> Iterator[None]:
        began = time.monotonic()
        yield
        self._next_trial_at = (now := time.monotonic()) + TIME_PER_TRIAL * (now - began) / trials
        if self._optimizer._passed is not None:
            self._optimizer._passed.next_trial_at = self._next_trial_at

    @contextmanager
    def _bare_probe(self) -> Iterator[Probe]:
        local = self._optimizer._local
        local.check()
        try:
            with Probe(self._objective, self._feed.examples.source, local.moving(), self.batch_size) as probe:
                yield probe
        finally:
            local.restore_buffers()

    @contextmanager
    def _probe(self) -> Iterator[Probe]:
        with self._bare_probe() as probe:
            yield probe
        if self._optimizer._is_edited():
            raise ModelMismatchError(
                "the loss function changes the run's parameters, as Embedding(max_norm=...) does, and only the run "
                "may. If a layer sets itself from its first batch, the organiser must run one before save_weights"
            )
