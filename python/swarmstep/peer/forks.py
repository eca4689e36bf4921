"""Makes a forked child, such as a DataLoader's worker, let go of its parent's peer.

A child has copies of all descriptors. If the parent were killed, these would keep its folder locked, its port taken
and its connections open, so that neither could it start again nor the swarm notice at once that it had gone.
A worker would also keep a second copy of the peer's memory.
"""

import os
import socket
import stat
import sys
import threading
import traceback
import weakref
from contextlib import suppress
from ipaddress import ip_address

from .. import _core

_LOADERS_MODULE = "torch.utils.data.dataloader"

_nodes: "weakref.WeakSet[_core.Node]" = weakref.WeakSet()


class _Claims(threading.local):
    """What the nodes have open. A child cannot ask them, so the thread that forks does just before."""

    def gather(self) -> None:
        self.locks: list[os.stat_result] = []
        self.ports: set[int] = set()
        self.dialled: set[tuple[object, int]] = set()
        for node in list(_nodes):
            if sockets := node.sockets():
                self.ports.update(sockets[0])
                self.dialled.update(sockets[1])
                for locked in (node.folder, node.folder / "lock"):
                    with suppress(OSError):
                        self.locks.append(locked.stat())

    def include(self, descriptor: int) -> bool:
        facts = os.fstat(descriptor)
        if not stat.S_ISSOCK(facts.st_mode):
            return any(os.path.samestat(facts, lock) for lock in self.locks)
        borrowed = socket.SocketType(fileno=descriptor)
        try:
            if borrowed.family not in (socket.AF_INET, socket.AF_INET6):
                return False
            if borrowed.getsockname()[1] in self.ports:
                return True
            host, port, *_ = borrowed.getpeername()
            return borrowed.type == socket.SOCK_STREAM and (ip_address(host), port) in self.dialled
        finally:
            borrowed.detach()

    def release(self) -> None:
        if not self.ports:
            return
        # With a default timeout, looking at a socket would make it non-blocking, in the parent too.
        timeout = socket.getdefaulttimeout()
        socket.setdefaulttimeout(None)
        # Replaced and not closed, lest a number that something still holds be given to another file.
        with open(os.devnull) as nothing:
            for descriptor in map(int, os.listdir("/proc/self/fd" if sys.platform == "linux" else "/dev/fd")):
                with suppress(OSError):
                    if self.include(descriptor):
                        os.dup2(nothing.fileno(), descriptor, inheritable=False)
        socket.setdefaulttimeout(timeout)
        # Any other child may make a peer of its own.
        if any(frame.f_globals.get("__name__") == _LOADERS_MODULE for frame, _ in traceback.walk_stack(None)):
            _core.shed_values()


def guard(node: _core.Node) -> None:
    _nodes.add(node)


if sys.platform != "win32":
    _claims = _Claims()
    os.register_at_fork(before=_claims.gather, after_in_child=_claims.release)
