"""Works out a swarm's epochs from what its training loops saw, in the same way for both systems."""

from dataclasses import dataclass
from itertools import count
from statistics import mean, median, median_low
from typing import Any

Note = dict[str, Any]


@dataclass(frozen=True)
class Epoch:
    """One step of the optimizer."""

    number: int
    closed_s: float
    """When more than half of the loops had its parameters, or later ones."""
    took_s: float
    samples: int
    """Those that moved the parameters, at the median peer. So are `contributors`."""
    contributors: int
    hashes: int
    """How many different sets of parameters the loops had for it."""


def epochs(notes_by_peer: list[list[Note]], batches: list[int], began_s: float) -> list[Epoch]:
    """All that have closed. `batches` has each peer's samples in a batch."""
    changes_by_peer = [[note for note in notes if "epoch" in note] for notes in notes_by_peer]
    closed: list[Epoch] = []
    for number in count(1):
        firsts = [next((note for note in changes if note["epoch"] >= number), None) for changes in changes_by_peer]
        times_s = sorted(note["at_s"] for note in firsts if note)
        if len(times_s) <= len(firsts) // 2:
            break
        closed_s = times_s[len(firsts) // 2]
        exact = [note for note in firsts if note and note["epoch"] == number]
        # A loop that jumped here sees several epochs' batches at once.
        tallies = [samples_by_peer(note, batches) for note in exact if note["after"] == number - 1] or [[]]
        closed.append(
            Epoch(
                number=number,
                closed_s=closed_s,
                took_s=closed_s - (closed[-1].closed_s if closed else began_s),
                samples=median_low(map(sum, tallies)),
                contributors=median_low(sum(n > 0 for n in tally) for tally in tallies),
                hashes=len({note["digest"] for note in exact}),
            )
        )
    return closed


def samples_by_peer(note: Note, batches: list[int]) -> list[int]:
    """A seal gives samples, and the gauges give batches."""
    return (
        note["samples"] if "samples" in note else [n * size for n, size in zip(note["batches"], batches, strict=True)]
    )


def describe(stretch: list[Epoch]) -> str:
    if not stretch:
        return "no epoch closed"
    times_s = [epoch.took_s for epoch in stretch]

    def each(name: str) -> str:
        return f"{name} " + " ".join(f"{getattr(epoch, name):.0f}" for epoch in stretch)

    return (
        f"{3600 / mean(times_s):.1f} an hour, median {median(times_s):.1f} s, longest {max(times_s):.1f} s; "
        + "; ".join(map(each, ["took_s", "samples", "contributors", "hashes"]))
    )
