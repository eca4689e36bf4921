"""Makes SIGTERM, with which systemd, Docker and Slurm stop a program, as orderly an exit as Ctrl-C."""

import os
import signal
import sys
import threading
from collections.abc import Callable
from types import FrameType

_open_peers: list[Callable[[], bool]] = []
_terminated: list[Callable[[], bool]] = []
"""Those that were open when a SIGTERM came."""
last_acts: list[Callable[[], None]] = []
"""What a handler must do itself, since nothing will run after its exception."""


def leave_on_sigterm(is_open: Callable[[], bool]) -> None:
    """For as long as `is_open`, SIGTERM raises `SystemExit`. A handler of the program's own is left alone."""
    _open_peers[:] = [*(other for other in _open_peers if other()), is_open]
    if threading.current_thread() is threading.main_thread() and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
        signal.signal(signal.SIGTERM, _exit)


def act_on_ctrl_c() -> None:
    """From now on Ctrl-C does the last acts too. A handler of the program's own is left alone."""
    is_default = signal.getsignal(signal.SIGINT) is signal.default_int_handler
    if threading.current_thread() is threading.main_thread() and is_default:
        signal.signal(signal.SIGINT, _interrupt)


def is_terminated() -> bool:
    """Whether a peer that SIGTERM told to leave is still open."""
    return any(is_open() for is_open in _terminated)


def heed_sigterm() -> None:
    """Python ignores what a handler raises during a fork or a `__del__`, so the loop is told again."""
    if is_terminated():
        raise SystemExit(128 + signal.SIGTERM)


def _exit(number: int, _frame: FrameType | None) -> None:
    # A second one ends the process at once.
    _let_go()
    _terminated[:] = _open_peers
    if not is_terminated():
        signal.raise_signal(number)
    for act in last_acts:
        act()
    raise SystemExit(128 + number)


def _interrupt(_number: int, _frame: FrameType | None) -> None:
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        raise KeyboardInterrupt
    finally:
        # They see the exception, and so do not wait for ever for a disk.
        for act in last_acts:
            act()


def _let_go() -> None:
    if signal.getsignal(signal.SIGTERM) is _exit:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_let_go)
    os.register_at_fork(after_in_child=_terminated.clear)
    os.register_at_fork(after_in_child=last_acts.clear)
