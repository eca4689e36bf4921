"""HANG 18. Nobody reads the peer's standard error: a full pipe, Ctrl-S, or text selected in a Windows console.

The code says "A peer goes on even if nobody reads what it says", and volunteer.md that SIGTERM leaves "in 8 s at
most".
"""

import fcntl
import os
import signal
import time

from rig_disks import Run, say, until, verdict

with Run(3) as run:
    unread, pipe = os.pipe()
    size = fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 4096)
    run.helper(0, stderr=pipe), run.trainer(1), run.trainer(2)
    until(lambda: run.number(0, "saved") >= 10, 120, "a saved checkpoint")
    # Its own lines would fill the pipe in about a thousand epochs.
    os.read(unread, size)
    filler = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
    while until(lambda: True, 0):
        try:
            os.write(filler, b"\n")
        except BlockingIOError:
            break
    # Any warning will do. This one is for a file that it can do without.
    run.faults(0, "create history.unfinished fail 5 0 1")
    time.sleep(10)
    run.kill(1, 2)
    run.trainer(1), run.trainer(2)
    saved = run.number(0, "saved")
    saves = until(lambda: run.number(0, "saved") > saved + 5, 40)
    seals = (run.disk(0) / "seals.log").stat().st_size
    logs = until(lambda: (run.disk(0) / "seals.log").stat().st_size > seals, 5)
    say(
        "it goes on saving:",
        saves,
        "| and writing its disk:",
        logs,
        "|",
        {it: run.status(0).get(it) for it in ("phase", "epoch", "saved")},
    )
    run.running[0].send_signal(signal.SIGTERM)
    leaves = until(lambda: run.running[0].poll() is not None, 30)
    say("it leaves within 30 s of SIGTERM:", leaves)
    verdict(saves and leaves, "a peer whose standard error is not read hangs")
