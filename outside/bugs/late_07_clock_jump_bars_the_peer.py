"""LATE 7. The wall clock is ten years ahead for a few seconds, once. From then on the monthly cap never renews.

volunteer.md: at the cap a peer "does not start again until the next month". promises.md: "whatever the wall
clocks say".
"""

import signal
import time

from rig_disks import Run, say, until, verdict

DAY = 86400
with Run(2, values=100_000) as run:
    run.shift_clocks(1)
    run.trainer(0)
    run.helper(1)
    until(lambda: run.number(1, "epoch") > 2, 60, "the peer to follow")
    run.shift_clocks(1, wall=3653 * DAY)
    time.sleep(3)
    run.shift_clocks(1)
    run.kill(1, how=signal.SIGTERM)
    # On its month's last day a peer may move all of its cap.
    run.helper(1, "--max-monthly", "10MB", "--month-starts", time.gmtime(time.time() + DAY).tm_mday)
    until(lambda: "has moved the 10.0 MB" in run.log(1), 120, "the cap to be reached")
    run.kill(1, how=signal.SIGTERM)
    say(time.strftime("on %Y-%m-%d it says:"), run.log(1).splitlines()[-1])
    run.shift_clocks(1, wall=62 * DAY)
    later = run.helper(1)
    starts = until(lambda: run.status(1) or later.poll() is not None, 30) and later.poll() is None
    say("two months later:", run.log(1).splitlines()[-1])
    verdict(starts, "the peer will not start for ten years")
