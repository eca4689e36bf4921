"""Holds each seal of a run with local steps against the documents. The trainers' Adam is linear there, and a column is
taller than an epoch has batches, so least squares gives exactly how far each batch has moved the model."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from . import ledger
from .checker import Check, History
from .record import Event

ROUNDING = 1e-4
"""A batch moves the model by about 0.05."""


@dataclass(frozen=True)
class Movement:
    """One contribution, or several that follow each other on one path."""

    weight: float
    named: list[Event]
    path: list[Event]
    """All that its trainer learnt from, in this life and from this state, in order."""

    @property
    def taken(self) -> list[Event]:
        return self.path[: max(map(self.path.index, self.named)) + 1]

    @property
    def before(self) -> list[Event]:
        """The batches of earlier contributions."""
        return self.path[: min(map(self.path.index, self.named))]

    def bounds(self) -> Iterator[tuple[int, float, float]]:
        """The least and the most of each batch in the weighted movement, and then of what was sent `before`."""
        so_far, sent = (sum(len(it["ids"]) for it in batches) for batches in (self.taken, self.before))
        yield from ((seed, so_far * low, so_far * high) for seed, low, high in self._shares(self.taken))
        yield from ((seed, -sent * high, -sent * low) for seed, low, high in self._shares(self.before))

    def _shares(self, taken: list[Event]) -> Iterator[tuple[int, float, float]]:
        """A step that is cut short may be any part of a step."""
        rows = Counter(it["local_step"] for it in taken for _ in it["ids"])
        following = self.path[len(taken) :][:1]
        for it in taken:
            is_whole = it["local_step"] < (following or taken)[-1]["local_step"]
            most = len(it["ids"]) / rows[it["local_step"]]
            yield it["seed"], most * is_whole, most


def movements(history: History, seal: Event) -> list[Movement] | None:
    """`None` if that cannot be told, as when two lives of a peer have handed in the same ids."""
    found = []
    for contribution in seal["contributions"]:
        counted = [batches for _, batches in history.counted(seal | {"contributions": [contribution]})]
        lives = set.intersection(*({it["life"] for it in batches} for batches in counted))
        if len(lives) != 1:
            return None
        named = list({it["seed"]: it for batches in counted for it in batches if it["life"] in lives}.values())
        path = [it for it in history.of("batch") if all(it[k] == named[0][k] for k in ("life", "tag", "state_hash"))]
        found.append(Movement(contribution["weight"], named, path))
    return found


def joined(moves: list[Movement]) -> list[Movement]:
    found: list[Movement] = []
    for move in sorted(moves, key=lambda it: (it.path[0]["seed"], len(it.before))):
        if found and found[-1].taken == move.before:
            last = found.pop()
            move = Movement(last.weight + move.weight, last.named + move.named, move.path)
        found.append(move)
    return found


def amounts(column: ledger.Values, seeds: list[int]) -> dict[int, float] | None:
    """How much of each of these batches is in the column. `None` if it has anything else."""
    batches = np.array([ledger.column(it, len(column)) for it in seeds], float).reshape(-1, len(column)).T
    found = np.linalg.lstsq(batches, column, rcond=None)[0]
    return dict(zip(seeds, found, strict=True)) if np.allclose(batches @ found, column, 0, ROUNDING) else None


def flaws(step: ledger.Values, tag: int, moves: dict[int, list[Movement] | None], local: Event) -> Iterator[str]:
    """`moves` has those of this seal and of its ancestors, by tag."""
    for other in {int(it) for it in np.flatnonzero(abs(step).max(axis=0) > ROUNDING)} - {tag}:
        earlier = moves.get(other, []) if local["beta1"] else []
        if earlier is not None and amounts(step[:, other], [it["seed"] for m in earlier for it in m.named]) is None:
            yield f"is moved by a batch of tag {other} that was not sealed, or that no moment should keep"
    own = moves[tag] or []
    least, most, total = defaultdict[int, float](float), defaultdict[int, float](float), sum(it.weight for it in own)
    for move in own:
        if move.weight != (rows := sum(len(it["ids"]) for it in move.named)):
            yield f"weighs a movement of {rows} rows as {move.weight}"
    for seed, low, high in (bound for move in joined(own) for bound in move.bounds()):
        least[seed] += local["outer_lr"] / total * low
        most[seed] += local["outer_lr"] / total * high
    corrected = {it["seed"] for move in joined(own) for it in move.before}
    if (found := amounts(step[:, tag], list(most))) is None:
        yield "is moved by a batch that is in none of its contributions"
        return
    for seed, amount in found.items():
        if amount < ROUNDING and seed not in corrected:
            yield "lacks a batch of one of its contributions"
        elif not local["beta1"] and not least[seed] - ROUNDING < amount < most[seed] + ROUNDING:
            yield f"has {amount:.4f} of a batch, and not {least[seed]:.4f} to {most[seed]:.4f}"


def local_steps_are_the_mean_of_their_movements(history: History) -> Iterator[str]:
    if history.matrix is None or not (local := history.of("run")[0].get("local")):
        return
    checked, moves = 0, {it["hash"]: movements(history, it) for it in history.updates}
    for seal in history.updates:
        if moves[seal["hash"]] is not None and history.change(seal) is not None:
            line, ancestor = {}, seal
            while ancestor:
                line[ancestor["epoch"]] = moves.get(ancestor["hash"], [])
                ancestor = history.seals.get(ancestor["parent"], {})
            step = history.matrix(history.seals[seal["parent"]]["state"]) - history.matrix(seal["state"])
            yield from (f"epoch {seal['epoch']} {it}" for it in flaws(step, seal["epoch"], line, local))
            checked += 1
    if checked < len(history.updates) / 2:
        yield f"only {checked} of {len(history.updates)} updates could be checked"


LOCAL_CHECKS: list[Check] = [local_steps_are_the_mean_of_their_movements]
