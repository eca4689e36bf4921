"""HANG 3. One trainer's syncs do not return, while its network works. The others, whose disks are sound, must go on.

python hang_03_one_hung_disk_stops_the_swarm.py [PEERS] [SECONDS] [STALENESS]
"""

import sys
import time

from rig_disks import Run, say, until, verdict

peers, seconds, staleness = map(int, sys.argv[1:] + ["8", "120", "1"][len(sys.argv) - 1 :])
with Run(peers, staleness=staleness, target=128 * peers) as run:
    run.helper(0)
    [run.trainer(it, pause=0.2) for it in run.peers[1:]]
    victim = peers - 1
    epoch = lambda: max(run.number(it, "epoch") for it in run.peers[:victim])
    until(
        lambda: epoch() >= 6 and run.number(0, "peers_online") == peers and run.number(victim, "epoch") >= 6,
        180,
        "epoch 6",
    )
    before = epoch()
    time.sleep(20)
    say("epochs in 20 s before:", epoch() - before)
    run.faults(victim, f"sync disk-{victim} hang 0 0 -1")
    seen = []
    for _ in range(seconds // 10):
        time.sleep(10)
        seen.append(epoch())
    say("the others' epoch, every 10 s:", seen)
    say("the hung peer:", {it: run.status(victim).get(it) for it in ("phase", "epoch", "warnings")})
    run.faults(victim)
    say("goes on once the disk does:", until(lambda: epoch() > seen[-1] + 1, 60))
    verdict(seen[-1] > seen[-7], "no epoch closed in the last minute of the hang")
