"""Checks of what went into each step: under Muon, where it cannot be recomputed, and during a cut."""

import itertools
from collections.abc import Iterator

import numpy as np

from . import ledger
from .checker import Check, History

LEAST_COSINE = 0.5
"""A coded step follows its gradient only roughly. One that was made of other batches would have about 0."""
LEAST_DISTINCT = 0.98


def owners_steps_follow_their_own_branchs_gradients(history: History) -> Iterator[str]:
    """A step moves only the columns of its own epoch and of its ancestors', and its own against the mean gradient."""
    cosines, has_ledger = [], not history.is_real and not history.of("run")[0].get("is_dense")
    for seal in history.updates if history.is_muon and has_ledger else []:
        if history.matrix is None or history.change(seal) is None:
            continue
        step = history.matrix(history.seals[seal["parent"]]["state"]) - history.matrix(seal["state"])
        tags = {seal["epoch"], *(epoch for epoch, _ in history.state(seal["state"]).updates)}
        if not np.isfinite(step).all():
            yield f"the step of epoch {seal['epoch']} is not finite"
        elif strays := set(np.flatnonzero(step.any(axis=0))) - {it % ledger.COLUMNS for it in tags}:
            yield f"the step of epoch {seal['epoch']} has a trace of tag {min(strays)}, which its branch never sealed"
        batches = [batches[-1] for _, batches in history.counted(seal) if batches]
        weights = [1 if it.get("weight") is None else it["weight"] / len(it["ids"]) for it in batches]
        if any(weights):
            mean = np.dot(weights, [ledger.column(it["seed"], len(step)) for it in batches])
            own = step[:, seal["epoch"] % ledger.COLUMNS]
            cosines.append(own @ mean / (np.linalg.norm(own) * np.linalg.norm(mean) or 1))
    if cosines and not np.median(cosines) > LEAST_COSINE:
        yield f"the median cosine between a step and its batches' mean is {np.median(cosines):.2f}"


def answers_are_sealed_states(history: History) -> Iterator[str]:
    """A step spreads before it is sealed, and a trainer may take steps of its own. No user may be given either."""
    sealed = {(it["epoch"], it["state_hash"]) for it in history.of("seal")}
    for it in history.answers:
        if it["epoch"] and (it["epoch"], it["state_hash"]) not in sealed:
            yield f"peer {it['peer']} told epoch {it['epoch']} with a state that no seal of that epoch names"


def cuts_really_cut(history: History) -> Iterator[str]:
    """This checks the rig. In a cut no peer sees a batch counted that was handed in on another side since it began."""
    for cut, end in itertools.pairwise(history.of("cut") + history.events[-1:]):
        side = {peer: number for number, peers in enumerate(cut["sides"]) for peer in peers}
        # A change is made first, and recorded afterwards.
        for seal in [it for it in history.of("seal") if side and cut["t"] < it["t"] < end["t"] - 1]:
            for _, batches in history.counted(seal):
                if batches and all(
                    it["t"] > cut["t"] and side.get(it["peer"]) != side.get(seal["peer"]) for it in batches
                ):
                    yield f"peer {batches[0]['peer']}'s batch crossed the cut of {cut['t']:.1f} s"


def a_restart_costs_no_download(history: History) -> Iterator[str]:
    for it in history.of("restarted"):
        if it["received"] >= it["state"]:
            yield f"at {it['t']:.1f} s peer {it['peer']} had received {it['received'] / 1e6:.0f} MB since its restart"


def a_pass_repeats_hardly_a_row(history: History) -> Iterator[str]:
    """In the final history's first pass, or as much as there was, if the data set has a hundred targets of rows."""
    run, final = history.of("run")[0], history.final[1]
    if run.get("rows", 0) < 100 * run["target"] or history.rolled_back:
        return
    rows: list[int] = []
    for seal in sorted(history.updates, key=lambda it: it["epoch"]):
        if seal["state"] and not final.lacks(history.state(seal["state"])):
            rows += [row for span in seal.get("rows", ()) for row in span]
            rows += [it[0]["rows"][it[0]["ids"].index(sample)] for sample, it in history.counted(seal) if it]
    if (distinct := len(set(first := rows[: run["rows"]]))) < LEAST_DISTINCT * len(first):
        yield f"only {distinct} of the first {len(first)} rows are distinct"


STEP_CHECKS: list[Check] = [
    a_pass_repeats_hardly_a_row,
    a_restart_costs_no_download,
    owners_steps_follow_their_own_branchs_gradients,
    answers_are_sealed_states,
    cuts_really_cut,
]
