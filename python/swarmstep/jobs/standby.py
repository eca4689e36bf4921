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


def until_amended(invitation: str | None, **settings: Any) -> bool:
    """The same until the run allows other losses (true), is over (false), or raises `JobChangedError`."""
    with Peer(invitation, **settings) as peer:
        peer._node.set_resting(True)
        terms = _terms(peer)
        while not peer.ended and _terms(peer) == terms:
            time.sleep(_POLL_S)
            peer.skip()
            peer.stay()
        return not peer.ended


def _terms(peer: Peer) -> tuple[int | None, float | None]:
    return peer._last_turn.batch_size, peer._last_turn.loss_tolerance
