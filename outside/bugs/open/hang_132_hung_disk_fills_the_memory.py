"""A helper's disk hangs while the run goes on. Every five seconds the peer queues one more whole copy of its history of
epochs for the hung thread, and one more seal each epoch, so its memory grows until 65,536 tasks wait.
Only the newest history is worth writing, so its memory should stay level. It takes seven minutes. Control: a slow disk."""

import sys
import time

import psutil
from rig_disks import Run, say, until, verdict

with Run(6, every=50, target=24, staleness=1) as run:
    [run.helper(it) for it in (0, 1)], [run.trainer(it, 0) for it in (2, 3, 4, 5)]
    until(lambda: run.number(1, "epoch") >= 450, 400, "450 epochs")
    memory = lambda peer: psutil.Process(run.running[peer].pid).memory_info().rss / 1e6
    run.faults(1, "sync disk-1 slow 300 0 -1" if "--control" in sys.argv else "write,sync,create disk-1 hang 0 0 -1")
    time.sleep(10)
    first, growth = (memory(0), memory(1)), []
    for _ in range(8):
        time.sleep(30)
        growth.append(round(memory(1) - first[1] - (memory(0) - first[0]), 1))
        say("epoch", run.number(0, "epoch"), "MB beyond the sound helper's growth:", growth[-1])
    verdict(
        growth[-1] < 5,
        f"the hung peer's memory grew by {growth} MB more than a sound one's, at steps of 30 s; "
        f"the file `history` has {(run.disk(0) / 'history').stat().st_size} bytes",
    )
