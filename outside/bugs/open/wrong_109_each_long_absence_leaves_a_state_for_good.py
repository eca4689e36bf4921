"""A holder with `--history 0B` leaves in good order. The others are restarted 55 times, and save on along the one history.
When it is back it warns that the run went on without its saved checkpoint, which is false, and keeps that file for good:
one more state at each such absence. It should delete it, and not warn. It takes ten minutes. Control: 10 restarts."""

import signal
import sys

from rig_disks import Run, say, until, verdict

with Run(5, every=1, target=8) as run:

    def start_the_others():
        [run.helper(it, "--history", "0B") for it in (0, 1, 3)], run.trainer(2, 0.02)

    start_the_others(), run.helper(4, "--history", "0B")
    until(lambda: run.number(4, "saved") > 10, 90, "epoch 10 to be saved")
    run.kill(4, how=signal.SIGTERM)
    left = list(run.states(4))
    until(lambda: run.number(0, "saved") > left[-1] + 5, 90, "the others to save on")
    for _ in range(10 if "--control" in sys.argv else 55):
        saved = run.number(0, "epoch")
        run.kill(0, 1, 2, 3), start_the_others()
        until(lambda: run.number(0, "saved") > saved + 1, 100, "a checkpoint after a restart")
    saved = run.number(0, "saved")
    run.helper(4)
    until(lambda: run.number(4, "saved") > saved + 30, 100, "the holder to be in step again")
    last = run.answers(2)[-1]
    say("it left with", left, "and the run is at epoch", last["epoch"], "with", last["updates"], "updates")
    old = [it for it in run.states(4) if it < saved]
    warned = [it.strip() for it in run.log(4).splitlines() if "aside" in it or "went on without" in it]
    verdict(
        not old, f"with epoch {run.number(4, 'saved')} saved and --history 0B it keeps {old}, and said {warned[-1:]}"
    )
