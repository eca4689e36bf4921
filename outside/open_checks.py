"""Checks of an open run. An update is recomputed chunk by chunk, with how far each stranger's part was shrunk."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from . import ledger
from .checker import Check, History, covers
from .record import Event

ROUNDING = 1e-5
RECENT = 8
"""A stranger's ration follows from what the trusted did in so many seals."""


@dataclass(frozen=True)
class Part:
    """A contribution's weighted sum, in the rows of one chunk."""

    values: ledger.Values
    weight: float
    is_trusted: bool


def limits(part: Part, trusted: list[Part]) -> tuple[float, float]:
    """The least and the most that may be left of a part: twice the median trusted one, "allowing for weights". That may
    be by the weight or by its root, and the median of an even number may be either of the middle two."""
    if part.is_trusted:
        return 1, 1
    medians = []
    for power in (0.5, 1):
        norms = sorted(float(np.linalg.norm(it.values)) * (part.weight / it.weight) ** power for it in trusted)
        medians += [norms[(len(norms) - 1) // 2], norms[len(norms) // 2]]
    shares = np.minimum(1, 2 * np.array(medians) / np.linalg.norm(part.values))
    return shares.min(), shares.max()


def chunk_flaw(mean: ledger.Values, parts: list[Part]) -> str | None:
    least, most = np.transpose([limits(it, [it for it in parts if it.is_trusted]) for it in parts])
    columns, is_free = np.transpose([it.values for it in parts]) / sum(it.weight for it in parts), least < 1
    rest, inverse = mean - columns[:, ~is_free].sum(1), np.linalg.pinv(columns[:, is_free])
    shares, slack = inverse @ rest, ROUNDING * abs(inverse).sum(1)
    if not np.allclose(columns[:, is_free] @ shares, rest, 0, ROUNDING):
        return "is not the mean of its contributions, with only strangers' parts shrunk"
    # With more unknown shares than rows, they cannot be told apart.
    if is_free.sum() <= len(mean):
        if (shares > most[is_free] * 1.001 + slack).any():
            return "has more of a stranger's part than twice the median trusted one"
        if (shares < least[is_free] * 0.999 - slack).any():
            return "has shrunk a stranger's part to less than twice the median trusted one"
    return None


def _sums(history: History, seal: Event, height: int) -> list[Part] | None:
    """`None` if that cannot be told, as when two lives of a peer have handed in the same ids."""
    parts, strangers = [], history.of("run")[0]["strangers"]
    for contribution, peer in zip(seal["contributions"], history.contributors(seal), strict=True):
        ways = list(covers(history.counted(seal | {"contributions": [contribution]})))
        if len(ways) != 1:
            return None
        weights = [it["weight"] or len(it["ids"]) for it in ways[0]]
        values = np.dot(weights, [ledger.column(it["seed"], height).astype(float) * it["scale"] for it in ways[0]])
        parts.append(Part(values, sum(weights), peer not in strangers))
    return parts


def updates_are_the_mean_of_the_shrunk_parts(history: History) -> Iterator[str]:
    checked = 0
    for chunks in history.of("chunks"):
        for seal in history.updates:
            if seal.get("moved_ballast"):
                yield f"by epoch {seal['epoch']} a stranger has moved a chunk that all the trusted leave at zero"
            if (change := history.change(seal)) is None:
                continue
            if change[1] or list(change[0]) != [column := seal["epoch"] % ledger.COLUMNS]:
                yield f"epoch {seal['epoch']} has changed other columns than its own"
                continue
            mean = -change[0][column]
            parts = _sums(history, seal, len(mean)) or []
            chunk_of = (np.arange(len(mean)) * ledger.COLUMNS + column) // chunks["values"]
            for rows in [chunk_of == it for it in set(chunk_of) if any(it.is_trusted for it in parts)]:
                if flaw := chunk_flaw(mean[rows], [Part(it.values[rows], it.weight, it.is_trusted) for it in parts]):
                    yield f"epoch {seal['epoch']} {flaw}"
            checked += bool(parts)
        if checked < len(history.updates) / 2:
            yield f"only {checked} of {len(history.updates)} updates could be checked"


def strangers_only_train(history: History) -> Iterator[str]:
    """They own no chunk, close no epoch alone and hold no checkpoint that counts, and an invitation has one seat."""
    if not (strangers := set(history.of("run")[0].get("strangers", ()))):
        return
    keys = {key for key, peer in history.peer_of_key.items() if peer in strangers}
    for seal in history.updates:
        contributors = set(history.contributors(seal))
        if keys.intersection(seal["owners"]):
            yield f"a stranger owned a chunk of epoch {seal['epoch']}"
        if contributors <= strangers:
            yield f"epoch {seal['epoch']} has no trusted gradient"
        if any(len(contributors.intersection(it["peers"])) > 1 for it in history.of("one_invitation")):
            yield f"two machines of one stranger's invitation count in epoch {seal['epoch']}"
    for it in history.of("copies"):
        replaced = {disk["peer"] for disk in history.of("disk") if it["told_at"] - 1 < disk["t"] < it["t"] + 1}
        if len(({peer for peer, _ in it["copies"]} | replaced) - strangers) < 3:
            yield f"checkpoint {it['epoch']} was called saved, and was not on three trusted disks"


def _amounts(history: History, seal: Event) -> dict[int | None, NDArray[np.float64]]:
    """The rows and the weight of each peer in a seal."""
    amounts = defaultdict[int | None, NDArray[np.float64]](lambda: np.zeros(2))
    for peer, it in zip(history.contributors(seal), seal["contributions"], strict=True):
        amounts[peer] += sum(stop - start for start, stop, _ in it["spans"]), it["weight"]
    return amounts


def strangers_keep_to_their_rations(history: History) -> Iterator[str]:
    """Twice the rows of a usual trusted peer, here the busiest of late, and twice the usual weight for each."""
    strangers = history.of("run")[0].get("strangers", ())
    for seal in history.updates if strangers else []:
        line = [seal]
        while len(line) < RECENT and line[-1]["parent"] in history.seals:
            line.append(history.seals[line[-1]["parent"]])
        trusted = [own for it in line for peer, own in _amounts(history, it).items() if peer not in strangers]
        for peer, own in _amounts(history, seal).items() if len(line) == RECENT else ():
            if peer in strangers and (own > (most := np.max(trusted, 0)) * [2, 4]).any():
                yield f"in epoch {seal['epoch']} stranger {peer} has the rows and weight {own}, and the trusted {most}"


OPEN_CHECKS: list[Check] = [
    updates_are_the_mean_of_the_shrunk_parts,
    strangers_only_train,
    strangers_keep_to_their_rations,
]
