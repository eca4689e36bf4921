"""Takes a peer out of the run outside its hours, in a long pause and at its cap, and says when it is to return."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from .. import _core
from ..errors import MonthlyCapError
from ..peer import signals
from .pauses import Pauses
from .terminal import say

LONG_PAUSE_S = 300
"""At 400M parameters, following the run for so long moves about as much as one download of the state."""
_POLL_S = 0.5


class AwayError(Exception):
    """The peer has left the run, and is to come back."""


class Absence(NamedTuple):
    pauses: Pauses
    cap: int | None
    """The monthly cap, if the folder does not have it. Otherwise another command may change it meanwhile."""

    def reason(self, least_pause_s: float = 0) -> str | None:
        if until := self.pauses.until(least_pause_s):
            return f"Paused until {until}. This peer is out of the run, and comes back by itself."
        match _core.cap_renews(str(self.pauses.folder), self.cap):
            case day, True:
                return f"Today's share of the monthly cap is spent. This peer comes back by itself on {day} (UTC)."
            case day, False:
                waiting = f"Waiting for the next month, on {day} (UTC)"
                return f"This month's data is used up. {waiting}; or start again with a higher --max-monthly."
        return None

    def wait(self) -> None:
        told = None
        while reason := self.reason():
            if reason != told:
                _core.note_absence(str(self.pauses.folder), told := reason)
                say(reason)
            time.sleep(_POLL_S)

    @contextmanager
    def watch(self, least_pause_s: float) -> Iterator[None]:
        """Ends the block with `AwayError` when it is time to leave.

        A thread closes the peer, since the loop may be waiting for others, or be the organiser's own.
        """
        is_over, has_closed = threading.Event(), threading.Event()

        def close_when_due() -> None:
            while not is_over.wait(_POLL_S):
                for node in signals.open_peers() if self.pauses.until(least_pause_s) else []:
                    has_closed.set()
                    if json.loads(node.status())["is_sole_server"]:
                        say("Nobody else can be dialled, so the others cannot work together until this peer is back.")
                    node.close(False)

        (thread := threading.Thread(target=close_when_due, daemon=True)).start()
        try:
            yield
        except Exception as error:
            if not (has_closed.is_set() or isinstance(error, MonthlyCapError)):
                raise
            has_closed.set()
        finally:
            is_over.set()
        thread.join()
        if has_closed.is_set():
            raise AwayError
