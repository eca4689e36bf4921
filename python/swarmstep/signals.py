"""Makes SIGTERM and SIGHUP as orderly an exit as Ctrl-C.

systemd, Docker and Slurm stop a program with the first. A closed terminal or a lost ssh connection sends the second.
"""

import os
import signal
import sys
import threading
from collections.abc import Callable
from types import FrameType

_ENDINGS = [signal.SIGTERM] if sys.platform == "win32" else [signal.SIGTERM, signal.SIGHUP]

_open_peers: list[Callable[[], bool]] = []
_terminated: list[Callable[[], bool]] = []
"""Those that were open when one of the signals came."""
_exit_code = 0
last_acts: list[Callable[[], None]] = []
"""What a handler must do itself, since nothing will run after its exception."""


def leave_on_signals(is_open: Callable[[], bool]) -> None:
    """For as long as `is_open`, both raise `SystemExit`. The program's own handlers, and `nohup`, are left alone."""
    _open_peers[:] = [*(other for other in _open_peers if other()), is_open]
    if threading.current_thread() is threading.main_thread():
        for number in _ENDINGS:
            if signal.getsignal(number) == signal.SIG_DFL:
                signal.signal(number, _exit)


def act_on_ctrl_c() -> None:
    """From now on Ctrl-C does the last acts too. A handler of the program's own is left alone."""
    is_default = signal.getsignal(signal.SIGINT) is signal.default_int_handler
    if threading.current_thread() is threading.main_thread() and is_default:
        signal.signal(signal.SIGINT, _interrupt)


def is_terminated() -> bool:
    """Whether a peer that a signal told to leave is still open."""
    return any(is_open() for is_open in _terminated)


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
    _exit_code, _terminated[:] = 128 + number, _open_peers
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
        if signal.getsignal(number) is _exit:
            signal.signal(number, signal.SIG_DFL)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_let_go)
    os.register_at_fork(after_in_child=_terminated.clear)
    os.register_at_fork(after_in_child=last_acts.clear)
