"""HANG 9. A holder whose disk writes checkpoints more slowly than the run makes them, while its journal keeps up, as
updates are far smaller than states (by the codec, as at 400M).

history.md: a holder "whose disk fails or falls behind is replaced", and one stores eight beyond the floor at
most. Its memory must stay bounded.

    python hang_09_slow_holder_fills_its_memory.py [PEERS] [SECONDS]
"""

import sys
import time

import psutil
from rig_disks import Run, say, until, verdict

peers, seconds = map(int, sys.argv[1:] + ["7", "120"][len(sys.argv) - 1 :])
STATE_MB = 4
with Run(peers, values=1_000_000, codec="rot2-4", every=2) as run:
    run.helper(0)
    [run.helper(it) for it in run.peers[1:-1]]
    run.trainer(peers - 1, pause=0.05)
    until(lambda: run.number(0, "saved") >= 20, 180, "a saved checkpoint")
    rss = lambda peer: psutil.Process(run.running[peer].pid).memory_info().rss // 10**6
    # Only five of the peers are holders, and any other would pass.
    slow = max(run.peers[:-1], key=lambda it: max(run.states(it), default=-1))
    run.faults(slow, f"write disk-{slow}/ rate 2000000 0 -1")
    before = rss(slow)
    for _ in range(seconds // 20):
        time.sleep(20)
        say(
            f"saved {run.number(peers - 1, 'saved')}; the slow holder has {rss(slow)} MB, another {rss(peers - 1)} MB;",
            f"its newest file is of epoch {max(run.states(slow), default=None)}, "
            f"and its warnings are {run.status(slow).get('warnings')}",
        )
    verdict(rss(slow) - before < 30 * STATE_MB, f"{(rss(slow) - before) // STATE_MB} states are waiting in its memory")
