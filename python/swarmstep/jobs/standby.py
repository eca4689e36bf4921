"""Keeps a volunteer's peer in the swarm while it has no script to run. It may be a voter, whom an amendment needs."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from .. import _core
from ..peer.peer import Peer

_POLL_S = 1


@contextmanager
def meanwhile(invitation: str | None, **settings: Any) -> Iterator[None]:
    """Has the peer follow the run, vote and hold checkpoints until the block ends. It does not wait for the swarm."""
    node = _core.Node(invitation, False, **settings, show_progress=False)
    try:
        node.set_resting(True)
        yield
    finally:
        node.close(False)


def until_replaced(invitation: str | None, **settings: Any) -> None:
    """The same until the run is over, or `JobChangedError`."""
    with Peer(invitation, **settings) as peer:
        peer._node.set_resting(True)
        while not peer.ended:
            time.sleep(_POLL_S)
            peer.skip()
            peer.stay()
