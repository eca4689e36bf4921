"""Makes SIGTERM, with which systemd, Docker and Slurm stop a program, as orderly an exit as Ctrl-C."""

import os
import signal
import sys
import threading
from collections.abc import Callable
from types import FrameType

_open_peers: list[Callable[[], bool]] = []


def leave_on_sigterm(is_open: Callable[[], bool]) -> None:
    """For as long as `is_open`, SIGTERM raises `SystemExit`. A handler of the program's own is left alone."""
    _open_peers[:] = [*(other for other in _open_peers if other()), is_open]
    if threading.current_thread() is threading.main_thread() and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
        signal.signal(signal.SIGTERM, _exit)


def _exit(number: int, _frame: FrameType | None) -> None:
    # A second one ends the process at once.
    _let_go()
    if not any(is_open() for is_open in _open_peers):
        signal.raise_signal(number)
    raise SystemExit(128 + number)


def _let_go() -> None:
    if signal.getsignal(signal.SIGTERM) is _exit:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_let_go)
