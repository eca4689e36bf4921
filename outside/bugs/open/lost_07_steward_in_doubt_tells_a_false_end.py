"""The first peer's disk is imaged while it is the only voter. Three peers then finish the run, and its last state is saved.
After a blackout the disk goes back to the image. The peer knows that it is in doubt, but a trainer is told `backed` and
`ended` with another model. It should not be. --control keeps the disk."""

import time

from rig_votes import CONTROL, TERM, Run, main


def play():
    with Run(4) as run:
        run.rest([0]), run.start([0])
        run.until(lambda: run.last(0).get("backed"), 60, "the first peer")
        run.rest([0], False)
        run.command("amend", "--dir=run", "--yes", "--end", "--from=31", must=True)
        run.rest([0]), time.sleep(1), run.kill([0], TERM), run.snapshot(0)
        run.start([0, 1, 2], 0.1)
        run.until(lambda: run.last(1).get("ended") and run.last(1)["saved"], 120, "the end")
        run.blackout()
        true = run.last(1)
        if not CONTROL:
            run.go_back(0)
        run.start([0, 3], 0.05)
        run.until(lambda: run.last(3).get("ended"), 70)
        last = run.last(3)
        said = {it: str(last.get(it))[:8] for it in ("epoch", "state", "ended", "backed")}
        shows = last.get("ended") and last["state"] != true["state"]
        return shows, f"the run ended with {true['state'][:8]}, saved at {true['saved']}; a trainer is now told {said}"


main(play)
