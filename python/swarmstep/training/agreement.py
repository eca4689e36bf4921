"""Holds one loss function to the run's: the organiser's, or else that of the first trainer whose work was sealed."""

import json
import statistics
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from ..errors import LossError
from ..model.inventory import Slot
from ..model.local_model import LocalModel
from ..peer.reference import WAY_OUT, Part, RunsReference
from . import reference, setup
from .examples import Examples
from .experiments import Terms
from .feeds import DataSet, Stream
from .probe import Probe
from .setup import Setup

_ORGANISERS, _RUNS = "the organiser's", "the run's"
MOST_NORM_RATIO = 10.0
"""On made-up weights. Beyond that a stream's rows or its loss have another scale than the run's, and are not harder."""


class _Matched(NamedTuple):
    """Figures that the function has given."""

    edition: int | None = None
    text: str | None = None
    count_factor: float = 1.0
    is_compared: bool = False
    """Whether they are another trainer's, and could be compared."""


class Agreement:
    """What a loss function has been compared with, and what that has shown of its count."""

    def __init__(self, runs: RunsReference, fingerprint: str | None, feed: DataSet | Stream, local: LocalModel) -> None:
        self._runs, self._local, self._shares_rows = runs, local, isinstance(feed, DataSet)
        self._has_compared_rows = isinstance(feed, DataSet) and feed.has_compared_rows
        self.organisers: reference.Reference | None = json.loads(fingerprint).get("loss") if fingerprint else None
        self.is_vouched_for = False
        """Whether it has given the organiser's figures."""
        self._setup: Setup | None = None
        self._count_factor = 1.0
        self._matched = _Matched()
        self._standing: object = None
        self.own_norm: float | None = None
        """Of its gradients on made-up weights and rows of its own choice."""
        norms = [it[2] for it in self.organisers["figures"]] if self.organisers else []
        self._runs_norm: float | None = statistics.median(norms) if norms else None

    @property
    def is_outdated(self) -> bool:
        return self._standing != self._runs.standing()

    @property
    def bears_out_the_machine(self) -> bool:
        """Whether it has given the run's figures, or with a stream of its own, gradients of about their size."""
        if self.is_vouched_for or self._matched.text is not None:
            return True
        ours, theirs = self.own_norm, self._runs_norm
        return bool(ours and theirs and max(ours, theirs) <= MOST_NORM_RATIO * min(ours, theirs))

    def count_factor(self, others_weight_per_sample: float | None) -> float:
        """A run with no reference has only its seals to show that others count tokens, where rows were guessed here."""
        is_unsure = self._runs.edition is None and not self.is_vouched_for
        if is_unsure and self._setup and self._setup["is_count_guessed"] and self._setup["counts_rows"]:
            return others_weight_per_sample or self._count_factor
        return self._count_factor

    def meet_organisers(self, probe: Probe, examples: Examples, size: int, terms: Terms) -> None:
        """Comes before any other call of the function. Raises `LossError` if the fingerprint has another loss."""
        self._setup = setup.measure(probe, examples, terms.batch_size or min(size, 2))
        if (theirs := self.organisers) is None:
            return
        reference.compare_layers(theirs, self._setup, probe.objective.model, _ORGANISERS)
        if self._shares_rows and (factor := reference.compare(theirs, probe, terms, _ORGANISERS)):
            self.is_vouched_for, self._count_factor = True, factor
        elif "setup" in theirs:
            self._count_factor = setup.count_factor(self._setup, theirs["setup"], _ORGANISERS)

    def meet_others(self, probe: Probe, examples: Examples, size: int, terms: Terms) -> None:
        """For what the fingerprint does not say. Comes after the experiments, so that only a sound loss is offered."""
        if self._setup is None:
            self.meet_organisers(probe, examples, size, terms)
        try:
            self._meet_others(probe, examples, terms.batch_size or min(size, 2), terms)
        except LossError as error:
            raise LossError(f"{error}. {WAY_OUT}") from None
        self._standing = self._runs.standing()

    def _meet_others(self, probe: Probe, examples: Examples, size: int, terms: Terms) -> None:
        assert self._setup is not None
        ours, factor = self._setup, self._count_factor
        has_organisers_setup = self.organisers is not None and "setup" in self.organisers
        per_row = factor * (ours["count_per_row"] or 0)
        scaled = ours | {"count_per_row": per_row, "counts_rows": False, "ever_counts_rows": False}
        offer = json.dumps({**(ours if factor == 1 else scaled), "norm": self.own_norm})
        runs_setup = None if has_organisers_setup else self._runs.settle(Part.SETUP, lambda: offer)
        other_unit: LossError | None = None
        if runs_setup is not None:
            theirs = json.loads(runs_setup)
            with self._unless_a_phase(Part.SETUP):
                setup.compare_layers(ours, theirs, _RUNS)
            try:
                factor = factor if self.is_vouched_for else setup.count_factor(ours, theirs, _RUNS)
            except LossError as error:
                other_unit = error
            self._runs_norm = theirs.get("norm")

        def describe() -> str | None:
            if other_unit is not None:
                return None
            if self._matched.edition != self._runs.edition or self._matched.text is None:
                described = _described(probe, examples, size, factor, self._local.listed_state())
                self._matched = _Matched(self._runs.edition, described, factor)
            return self._matched.text

        is_open = self._shares_rows and not self.is_vouched_for
        if is_open and (runs_loss := self._runs.settle(Part.LOSS, describe)) is not None:
            if runs_loss != self._matched.text:
                self._matched = _Matched(count_factor=factor)
                with self._unless_a_phase(Part.LOSS):
                    found = reference.compare(json.loads(runs_loss), probe, terms, _RUNS, self._has_compared_rows)
                    self._matched = _Matched(self._runs.edition, runs_loss, found or factor, found is not None)
            factor = self._matched.count_factor
        # Counts of the very same rows say more than each side's counts of its own.
        if other_unit is not None and not self._matched.is_compared:
            with self._unless_a_phase(Part.SETUP):
                raise other_unit
        self._count_factor = factor

    @contextmanager
    def _unless_a_phase(self, part: Part) -> Iterator[None]:
        try:
            yield
        except LossError as error:
            # An organiser who puts the loss in the fingerprint has said that there is only one.
            is_fixed = part == Part.LOSS and self.organisers is not None
            if is_fixed or not self._runs.allows_phase(part, self._runs.has_just_trained_with(part), error):
                raise


def _described(probe: Probe, examples: Examples, size: int, count_factor: float, state: list[Slot]) -> str | None:
    try:
        described = reference.describe_trainers(probe, examples, size, count_factor, state)
    except Exception as error:
        # The function has passed on the run's own weights, so this is no cause to refuse it.
        warnings.warn(
            f"others' losses cannot be compared with this one, as it fails on made-up weights: {error}", stacklevel=2
        )
        return None
    return json.dumps(described, separators=(",", ":"))
