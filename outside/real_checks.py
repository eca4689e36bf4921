"""Redoes each update of a real model in one process, from the rows that its seal names, and counts the mixture."""

import importlib
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from .checker import Check, History
from .ledger import Values
from .record import Event

LR, BETAS, EPS, DECAY, CLIP_NORM = 0.003, (0.5, 0.6), 1e-4, 0.1, 0.5
RECIPE = f"""codec = "f32"
clip_norm = {CLIP_NORM}
schedule = {{ warmup_epochs = 0 }}
optimizer = {{ lr = {LR}, betas = {list(BETAS)}, eps = {EPS}, weight_decay = {DECAY}, lookahead = 0, cautious = false }}
"""
FORGETS_IN = 25
"""If no client saw a seal, the moments after it are not known for so many steps."""
ROUNDING = 0.002
"""Of a step's length. One row of a hundred changes it by several hundredths."""
DATA_SET_BITS = 48
"""A sample's id, shifted by so many, is the number of its data set."""
SHARES = 0.05

Gradient = Callable[[Values, list[tuple[int, int]]], tuple[Values, int]]
"""Of the summed loss at a state, over rows that are each a data set and a place in it. And how many tokens count."""


@dataclass(frozen=True)
class Moments:
    first: Values | float = 0
    second: Values | float = 0
    known_in: int = 0


def adamw(before: Values, mean: Values, moments: Moments, steps: int) -> tuple[Values, Moments]:
    """PyTorch's, after `clip_grad_norm_`."""
    mean = mean * min(1, CLIP_NORM / (float(np.linalg.norm(mean)) + 1e-6))
    first = BETAS[0] * moments.first + (1 - BETAS[0]) * mean
    second = BETAS[1] * moments.second + (1 - BETAS[1]) * mean**2
    step = first / (1 - BETAS[0] ** steps) / (np.sqrt(second / (1 - BETAS[1] ** steps)) + EPS)
    return before * (1 - LR * DECAY) - LR * step, Moments(first, second, max(0, moments.known_in - 1))


def spans(seal: Event) -> Iterator[tuple[str, list[tuple[int, int]]]]:
    """The state on which each span of samples was computed, and its rows."""
    listed = (span for it in seal["contributions"] for span in it["spans"])
    for (start, _, state), rows in zip(listed, seal["rows"], strict=True):
        yield state, [(start >> DATA_SET_BITS, it % (1 << DATA_SET_BITS)) for it in rows]


def redo(seals: dict[str, Event], states: dict[str, Values], gradient: Gradient) -> Iterator[tuple[Event, float]]:
    """Each update that can be redone, and how far it is off as a share of its step. Only the moments are carried on
    from this process's steps, so that rounding does not add up. `states` has those that clients got, by hash."""
    moments, states = dict[str, Moments](), dict(states)
    for seal in sorted(seals.values(), key=lambda it: it["epoch"]):
        unknown = Moments(known_in=FORGETS_IN * bool(seal["steps"]))
        moments[seal["hash"]] = moments.get(seal["parent"], unknown)
        if not seal["contributions"]:
            continue
        before = seals.get(seal["parent"], {}).get("state_hash", "")
        used = defaultdict[str, list[tuple[int, int]]](list)
        for state, rows in spans(seal):
            used[state] += rows
        if not {before, *used} <= states.keys():
            moments[seal["hash"]] = unknown
            continue
        sums, counts = zip(*(gradient(states[state], rows) for state, rows in used.items()), strict=True)
        after, own = adamw(states[before], np.sum(sums, 0) / sum(counts), moments[seal["hash"]], seal["steps"])
        moments[seal["hash"]] = own
        if not own.known_in and (got := states.setdefault(seal["state_hash"], after)) is not after:
            yield seal, float(np.linalg.norm(got - after) / np.linalg.norm(after - states[before]))


def _gradient(folder: Path) -> Gradient:
    real_model = importlib.import_module("outside.real_model")
    files = itertools.takewhile(Path.exists, map(partial(real_model.rows_file, folder), itertools.count()))
    data, model = list(map(np.load, files)), real_model.build()
    return lambda state, rows: real_model.summed_gradient(model, state, np.array([data[k][it] for k, it in rows]))


def a_real_models_updates_are_one_processs(history: History) -> Iterator[str]:
    if not history.is_real or not history.of("run")[0]["is_exact"] or history.matrix is None:
        return
    named = {it["state_hash"]: it["state"] for it in [*history.answers, *history.seals.values()] if it["state"]}
    states = {state_hash: history.matrix(name).reshape(-1) for state_hash, name in named.items()}
    redone = list(redo(history.seals, states, _gradient(Path(history.of("run")[0]["folder"]))))
    for seal, error in redone:
        if not error < ROUNDING:
            yield f"epoch {seal['epoch']} is {error:.1%} of a step away from one process's, on the rows that it names"
    if len(redone) < len(history.updates) / 2:
        yield f"only {len(redone)} of {len(history.updates)} updates could be redone"


def no_row_of_a_real_model_counts_twice(history: History) -> Iterator[str]:
    for seal in history.updates if history.is_real else []:
        if len(set(rows := [row for _, rows in spans(seal) for row in rows])) < len(rows):
            yield f"epoch {seal['epoch']} counts a row twice"


def mixtures_hold_from_their_epoch(history: History) -> Iterator[str]:
    """From the second epoch after the one that `amend` names, on any branch that was backed."""
    mixes = [it for it in history.of("amend") if it.get("mix") and it["onset"] is not None]
    lasting = {
        update for it in history.answers if mixes and it["backed"] for update in history.state(it["state"]).updates
    }
    for mix, following in itertools.pairwise([{"mix": [1], "onset": -2}, *mixes, {"start": np.inf}] if mixes else []):
        counts = Counter(
            data_set
            for seal in history.updates
            if mix["onset"] + 2 <= seal["epoch"] < following["start"]
            and (seal["epoch"], (seal["state"] or seal["state_hash"]).encode()) in lasting
            for _, rows in spans(seal)
            for data_set, _ in rows
        )
        due = Counter(dict(enumerate(mix["mix"])))
        for it in counts | due:
            share, wanted = counts[it] / (counts.total() or 1), due[it] / due.total()
            if abs(share - wanted) > SHARES * bool(wanted):
                yield f"from epoch {mix['onset']} data set {it} has {share:.1%} of the rows, and not {wanted:.0%}"


REAL_CHECKS: list[Check] = [
    a_real_models_updates_are_one_processs,
    no_row_of_a_real_model_counts_twice,
    mixtures_hold_from_their_epoch,
]
