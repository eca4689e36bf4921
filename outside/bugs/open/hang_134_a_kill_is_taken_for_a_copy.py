"""The only voter is killed just after it has replaced its vote file, on a file system whose times of birth are whole
seconds, as on HFS+ (faults.c rounds them). At its next start it says that its folder "has been copied or
restored", and waits for `claim`. A kill is no copy: it should train on. Control: it is killed just before."""

import os
import sys

from rig_disks import Run, until, verdict

os.environ.setdefault("BIRTH_TICK_NS", "1000000000")
moment = "votes.unfinished" if "--control" in sys.argv else "votes.place"
with Run(1, every=3, target=16) as run:
    for kills in range(1, 21):
        run.faults(0, f"create {moment} kill 0 {1 + kills % 7} 1")
        peer = run.trainer(0, 0)
        until(lambda: peer.poll() is not None or "copied" in run.log(0), 60, "the kill")
        if "copied" in run.log(0):
            break
        run.kill(0)
    run.faults(0)
    if "copied" not in run.log(0):
        verdict(True, "")
    run.kill(0), run.trainer(0, 0)
    verdict(
        until(lambda: run.status(0).get("backed_epoch"), 75),
        f"after {kills - 1} kills it has no vote, and 75 s later: {run.status(0).get('waiting')}",
    )
