"""Runs a user's code in a forked child that is thrown away, so that it changes nothing in this process.

Reading a data set can open a file that later workers would share, move one that is open, or draw random numbers.
"""

import gc
import os
import random
import signal
import stat
import sys
import threading
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe
from typing import Any, TypeVar

PATIENCE_S = 30
"""For each result. A child can wait for ever, since it lacks its parent's other threads."""
_END_WAIT_S = 30

_Result = TypeVar("_Result")


def map_in_child(work: Callable[[int], _Result], items: Sequence[int]) -> list[_Result]:
    """Raises `OSError` if there can be no child, or it fails, ends or is too slow."""
    if not hasattr(os, "fork"):
        raise OSError("this system cannot fork")
    # Python seeds it anew in a child.
    numbers = random.getstate()
    ours, theirs = Pipe(duplex=False)
    with ours, theirs:
        if (child := os.fork()) == 0:
            try:
                random.setstate(numbers)
                _serve(work, items, theirs)
            finally:
                os._exit(0)
        try:
            theirs.close()
            return [_receive(ours) for _ in items]
        finally:
            with suppress(ProcessLookupError):
                os.kill(child, signal.SIGKILL)
            # A child that waits for a hung disk outlasts even that.
            reaper = threading.Thread(target=_reap, args=[child], daemon=True)
            reaper.start()
            reaper.join(_END_WAIT_S)


def _receive(pipe: Connection) -> Any:
    if not pipe.poll(PATIENCE_S):
        raise TimeoutError(f"a forked process gave no answer in {PATIENCE_S} s")
    try:
        result, error = pipe.recv()
    except EOFError:
        raise ChildProcessError("a forked process ended without an answer") from None
    if error:
        raise ChildProcessError(f"a forked process raised {error}")
    return result


def _reap(child: int) -> None:
    # The program may reap its children itself.
    with suppress(ChildProcessError):
        os.waitpid(child, 0)


def _serve(work: Callable[[int], object], items: Sequence[int], pipe: Connection) -> None:
    try:
        # The parent's garbage and its handlers may write or delete files.
        gc.freeze()
        for number in signal.valid_signals():
            if callable(signal.getsignal(number)) or number == signal.SIGALRM:
                signal.signal(number, signal.SIG_DFL)
        _unshare_descriptors(but=pipe.fileno())
        if torch := sys.modules.get("torch"):
            # It would wait for the threads of its parent's pool.
            torch.set_num_threads(1)
        for item in items:
            # This ends the child if its parent has been killed.
            signal.alarm(2 * PATIENCE_S)
            pipe.send((work(item), None))
    except Exception as error:
        place = traceback.extract_tb(error.__traceback__)[-1]
        pipe.send((None, f"{error!r} at {place.filename}:{place.lineno}"))


def _unshare_descriptors(but: int) -> None:
    """Opens files anew for reading, each at its place. The rest, such as connections, cannot be read any more."""
    descriptors = {int(it) for it in os.listdir("/proc/self/fd" if sys.platform == "linux" else "/dev/fd")}
    nothing = os.open(os.devnull, os.O_WRONLY)
    for descriptor in descriptors - {but, nothing}:
        try:
            mode = os.fstat(descriptor).st_mode
        except OSError:
            continue
        if stat.S_ISCHR(mode) and not os.isatty(descriptor):
            continue
        own = nothing
        # The link has the permissions with which the file was opened. Only Linux has such links.
        link = f"/proc/self/fd/{descriptor}"
        with suppress(OSError):
            if descriptor > 2 and (stat.S_ISREG(mode) or stat.S_ISDIR(mode)) and os.lstat(link).st_mode & stat.S_IRUSR:
                own = os.open(link, os.O_RDONLY)
                os.lseek(own, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(own, descriptor)
        if own != nothing:
            os.close(own)
