"""Makes SIGTERM and SIGHUP as orderly an exit as Ctrl-C.

systemd, Docker and Slurm stop a program with the first. A closed terminal or a lost ssh connection sends the second.
"""

import _thread
import math
import os
import signal
import sys
import threading
import time
import weakref
from contextlib import suppress
from types import FrameType

from .. import _core

_ENDINGS = [signal.SIGTERM] if sys.platform == "win32" else [signal.SIGTERM, signal.SIGHUP]
_POLL_S = 0.1
_LEAVING_S = 8.0
"""The most that a peer takes to leave after one of the signals."""
_THREADS_GRACE_S = 5.0
"""Once the peers have left, the program's other threads have so long to end."""

_peers: "list[weakref.ref[_core.Node]]" = []
_terminated: "list[weakref.ref[_core.Node]]" = []
"""Those that were open when one of the signals came."""
_watched: list[signal.Signals] = []
"""The signals that are caught outside Python, where only the main thread can set a handler."""
_exit_code = 0
_terminated_at = 0.0
interrupted_at = -math.inf
"""When Ctrl-C was last raised, since `note_interrupts`."""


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


def open_peers() -> list[_core.Node]:
    """All of this process's."""
    return _open(_peers)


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


def note_interrupts() -> None:
    """From now on Ctrl-C sets `interrupted_at`. A handler of the program's own is left alone."""
    is_default = signal.getsignal(signal.SIGINT) is signal.default_int_handler
    if threading.current_thread() is threading.main_thread() and is_default:
        signal.signal(signal.SIGINT, _note_interrupt)


def _note_interrupt(_number: int, _frame: FrameType | None) -> None:
    global interrupted_at
    interrupted_at = time.monotonic()
    raise KeyboardInterrupt


def is_terminated() -> bool:
    """Whether a peer that a signal told to leave is still open."""
    return bool(_open(_terminated))


def exit_if_terminated() -> None:
    """Python ignores what a handler raises during a fork or a `__del__`, so the loop is told again."""
    if is_terminated():
        raise SystemExit(_exit_code)


def _exit(number: int, _frame: FrameType | None) -> None:
    global _exit_code, _terminated_at
    # One stop may bring two signals: from systemd and from a launcher, or from the shell and from the kernel.
    if (is_repeated := is_terminated()) and (
        number != signal.SIGTERM or time.monotonic() < _terminated_at + _LEAVING_S
    ):
        return
    _exit_code, _terminated[:], _terminated_at = 128 + number, _peers, time.monotonic()
    if is_repeated or not is_terminated():
        signal.signal(number, signal.SIG_DFL)
        signal.raise_signal(number)
    # It raises if the interpreter is waiting for threads already. The exception below ends that wait.
    with suppress(RuntimeError):
        threading._register_atexit(_leave_before_other_threads)  # type: ignore[attr-defined]
    raise SystemExit(_exit_code)


def _leave_before_other_threads() -> None:
    """The interpreter's exit closes the peers only once all threads have ended, which the signal would not await."""
    if _has_other_threads():
        for node in _open(_terminated):
            node.close(True)
        _thread.start_new_thread(_end_other_threads, ())


def _has_other_threads() -> bool:
    return any(not it.daemon and it is not threading.main_thread() for it in threading.enumerate())


def _end_other_threads() -> None:
    time.sleep(_THREADS_GRACE_S)
    if _has_other_threads():
        os._exit(_exit_code)


def _let_go() -> None:
    for number in _ENDINGS:
        if signal.getsignal(number) is _exit or (number in _watched and signal.getsignal(number) == signal.SIG_DFL):
            signal.signal(number, signal.SIG_DFL)
    _watched.clear()


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_let_go)
    os.register_at_fork(after_in_child=_terminated.clear)
