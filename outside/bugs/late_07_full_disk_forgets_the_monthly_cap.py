"""LATE 7. A capped peer's disk is full while it uses up its month. It leaves, its volunteer makes room, and it
starts again.

volunteer.md: at the cap it "does not start again until the next month or a higher cap. ... The count outlives
restarts and kills". With the argument `control` the disk does not fill.
"""

import json
import signal
import sys
import time

from rig_commands import Run, own_mounts, say, until, verdict

WAITS = "comes back by itself"

own_mounts()
with Run(2, values=500_000, on_small_disk=(1,)) as run:
    run.trainer(0, pause=0.02)
    # On its month's last day a peer may move all of its cap.
    capped = run.helper(1, "--max-monthly", "100MB", "--month-starts", time.gmtime(time.time() + 86400).tm_mday)
    until(lambda: run.number(1, "epoch") > 0, 60, "the peer to follow")
    if "control" not in sys.argv:
        run.fill()
    until(lambda: capped.poll() is not None or WAITS in run.log(1), 120, "the cap to be reached")
    run.kill(1, how=signal.SIGTERM)
    say(run.log(1).splitlines()[-1])
    run.make_room()
    say(
        "on record:", json.loads(run.command("status", "--json", "--dir", run.disk(1)).stdout)["traffic"]["month_bytes"]
    )
    waits_before, moved = run.log(1).count(WAITS), 0
    again = run.helper(1)

    def is_out():
        return again.poll() is not None or run.log(1).count(WAITS) > waits_before

    while not is_out() and moved < 50e6:
        traffic = until(lambda: run.status(1).get("traffic") or is_out(), 60, "the second start")
        moved = moved if traffic is True else traffic["sent_bytes"] + traffic["received_bytes"]
    verdict(moved < 1e6, f"it has moved {moved / 1e6:.0f} MB more in the same month, and goes on")
