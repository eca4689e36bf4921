"""Makes SIGTERM and SIGHUP as orderly an exit as Ctrl-C.

systemd, Docker and Slurm stop a program with the first. A closed terminal or a lost ssh connection sends the second.
"""

import _thread
import os
import signal
import sys
import threading
import time
import weakref
from collections.abc import Callable
from types import FrameType

from . import _core

_ENDINGS = [signal.SIGTERM] if sys.platform == "win32" else [signal.SIGTERM, signal.SIGHUP]
_POLL_S = 0.1

_peers: "list[weakref.ref[_core.Node]]" = []
_terminated: "list[weakref.ref[_core.Node]]" = []
"""Those that were open when one of the signals came."""
_watched: list[signal.Signals] = []
"""The signals that are caught outside Python, where only the main thread can set a handler."""
_exit_code = 0
last_acts: list[Callable[[], None]] = []
"""What a handler must do itself, since nothing will run after its exception."""


def leave_on_signals(node: _core.Node) -> None:
    """For as long as it is open, both raise `SystemExit`. The program's own handlers, and `nohup`, are left alone.

    If this is not the main thread, the peer leaves and the signal then ends the program, as it would have at once.
    """
    _peers[:] = map(weakref.ref, [*_open(_peers), node])
    unhandled = [number for number in _ENDINGS if signal.getsignal(number) == signal.SIG_DFL]
    if threading.current_thread() is threading.main_thread():
        for number in unhandled:
            signal.signal(number, _exit)
    elif unhandled and not _watched:
        _watched[:] = unhandled
        # A program that counts or joins its threads does not see this one.
        _thread.start_new_thread(_watch, (_core.SignalWatch(unhandled),))


def _open(peers: "list[weakref.ref[_core.Node]]") -> list[_core.Node]:
    return [node for it in peers if (node := it()) is not None and node.is_open()]


def _watch(watch: _core.SignalWatch) -> None:
    global _exit_code
    while (number := watch.caught()) is None:
        time.sleep(_POLL_S)
    _exit_code, _terminated[:] = 128 + number, _peers
    try:
        for node in _open(_peers):
            node.close(True)
    finally:
        watch.end_process(number)


def act_on_ctrl_c() -> None:
    """From now on Ctrl-C does the last acts too. A handler of the program's own is left alone."""
    is_default = signal.getsignal(signal.SIGINT) is signal.default_int_handler
    if threading.current_thread() is threading.main_thread() and is_default:
        signal.signal(signal.SIGINT, _interrupt)


def is_terminated() -> bool:
    """Whether a peer that a signal told to leave is still open."""
    return bool(_open(_terminated))


def exit_if_terminated() -> None:
    """Python ignores what a handler raises during a fork or a `__del__`, so the loop is told again."""
    if is_terminated():
        raise SystemExit(_exit_code)


def _exit(number: int, _frame: FrameType | None) -> None:
    global _exit_code
    # A second SIGTERM ends the process at once. A second SIGHUP must not: the shell and the kernel each send one.
    if number == signal.SIGTERM:
        signal.signal(number, signal.SIG_DFL)
    if is_terminated():
        return
    _exit_code, _terminated[:] = 128 + number, _peers
    if not is_terminated():
        signal.signal(number, signal.SIG_DFL)
        signal.raise_signal(number)
    for act in last_acts:
        act()
    raise SystemExit(_exit_code)


def _interrupt(_number: int, _frame: FrameType | None) -> None:
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        raise KeyboardInterrupt
    finally:
        # They see the exception, and so do not wait for ever for a disk.
        for act in last_acts:
            act()


def _let_go() -> None:
    for number in _ENDINGS:
        if signal.getsignal(number) is _exit or (number in _watched and signal.getsignal(number) == signal.SIG_DFL):
            signal.signal(number, signal.SIG_DFL)
    _watched.clear()


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_let_go)
    os.register_at_fork(after_in_child=_terminated.clear)
    os.register_at_fork(after_in_child=last_acts.clear)
