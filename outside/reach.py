"""How much a case has tested. Promises are easily kept by a swarm that only waits, or that no fault has struck."""

from dataclasses import dataclass

import numpy as np

from .checker import History
from .record import Event

LEAST_SHARE = 0.25


def _is_fault(event: Event) -> bool:
    """A cut with no sides and a block with no pairs are healings."""
    return event["kind"] in ("kill", "pause", "full", "move") or bool(event.get("sides") or event.get("pairs"))


@dataclass(frozen=True)
class Reach:
    share: float
    """Of the time from the first answer on, in which the swarm trained."""
    faults: int
    struck: int
    """The faults that came while it trained."""
    is_stuck: bool = False

    @classmethod
    def of(cls, history: History) -> "Reach":
        """A swarm trains for three usual epochs after each update that a client sees, or until the next."""
        faults = [it.get("sent", it["t"]) for it in history.events if _is_fault(it)]
        faults = [t for t in faults if all(t < it["t"] for it in history.of("finish"))]
        seen = sorted({it["hash"]: it["t"] for it in reversed(history.of("seal")) if it["contributions"]}.values())
        if not seen or not history.answers:
            return cls(0, len(faults), 0)
        starts, end = np.sort([history.answers[0]["t"], *seen]), history.events[-1]["t"]
        lengths = np.minimum(np.diff(starts, append=end), 3 * np.median(np.diff(starts)))
        struck = sum(bool(np.any((starts <= t) & (t < starts + lengths))) for t in faults)
        return cls(float(lengths.sum() / (end - starts[0])), len(faults), struck, bool(history.of("stuck")))

    def doubt(self) -> str | None:
        """Why it would mean little that the promises held."""
        if not self.share:
            return "IT TESTED NOTHING, as no client saw an update"
        if self.is_stuck and not self.faults:
            return "IT TESTED NO FAULT, as it got stuck first"
        if self.faults and not self.struck:
            return "IT TESTED NO FAULT IN A SWARM THAT TRAINS"
        return "IT TESTED LITTLE BUT WAITING" if self.share < LEAST_SHARE else None

    def __str__(self) -> str:
        told = f"it trained for {self.share:.0%} of its time, in which {self.struck} of its {self.faults} faults came"
        return f"{told}, SO {self.doubt()}" if self.doubt() else told
