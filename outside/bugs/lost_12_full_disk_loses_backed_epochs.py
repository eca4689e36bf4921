"""LOST 12. Three peers share a disk, as in the README. It fills; 12 s later all are killed; room is made, and all
start again.

promises.md 1b: "With a full disk a peer announces nothing and offers no gradients". 8b: "A blackout loses one
epoch at most". With the argument `control` the disk does not fill. With `leave` the peers get SIGTERM.
"""

import signal
import sys
import time

from rig_commands import Run, own_mounts, say, until, verdict

own_mounts()
with Run(3, on_small_disk=(0, 1, 2)) as run:
    start = lambda: (run.helper(0), run.trainer(1), run.helper(2))
    start()
    until(lambda: run.number(1, "saved") >= 10, 90, "a save")
    if "control" not in sys.argv:
        run.fill()
    say("the disk is full at", run.answers(1)[-1])
    time.sleep(12)
    say("warnings in the trainer's status:", run.status(1)["warnings"])
    run.kill(*run.peers, how=signal.SIGTERM if "leave" in sys.argv else signal.SIGKILL)
    before = run.answers(1)
    backed = [it for it in before if it["backed"]][-1]
    say("the last backed answer:", backed)
    run.make_room()
    start()
    after = until(lambda: run.answers(1)[len(before) :], 150, "an answer")[0]
    say("the first answer afterwards:", after)
    lost = backed["updates"] - after["updates"]
    verdict(lost <= 1, f"{lost} backed epochs are lost, though every holder came back with its disk")
