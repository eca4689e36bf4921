"""HANG 2. With a state over 512 MB owners put parts on their disks. One helper's disk stalls in such a write, and
its network works.

The two trainers must go on. Takes 4 GB of memory, and as much disk.
"""

import time

from rig_disks import Run, say, until, verdict

with Run(3, values=16_000_000, frozen=114_000_000, every=1000, staleness=1) as run:
    run.helper(0), run.trainer(1, pause=2), run.trainer(2, pause=2)
    epoch = lambda: max(run.number(it, "epoch") for it in (1, 2))
    until(lambda: epoch() >= 2 and all(run.number(it, "epoch") >= 2 for it in run.peers), 300, "epoch 2")
    before = epoch()
    time.sleep(30)
    say("epochs in 30 s before:", epoch() - before)
    # The shelf's files have no names, and show as #inode. The write of the fourth part does not return.
    run.faults(0, "write disk-0/# hang 0 3 -1")
    seen = []
    for _ in range(18):
        time.sleep(10)
        seen.append(epoch())
    say("the trainers' epoch, every 10 s:", seen)
    say("the hung peer:", {it: run.status(0).get(it) for it in ("phase", "epoch", "warnings")})
    run.faults(0)
    say("goes on once the disk does:", until(lambda: epoch() > seen[-1] + 1, 90))
    verdict(seen[-1] > seen[-10], "no epoch closed in the last 90 s of the hang")
