"""The first peer goes back to a snapshot from an evening with two voters. It is in doubt, but export calls an old
checkpoint the newest saved one, with no caution. --control keeps the disk."""

import time

from rig_votes import CONTROL, TERM, Run, main


def play():
    with Run(5) as run:
        run.start(range(3)), run.until(lambda: run.least("saved", range(3)) >= 5, 60, "a save")
        run.kill([2], TERM), time.sleep(3), run.kill([1], TERM), run.kill([0], TERM), run.snapshot(0)
        run.start([0, 1]), run.until(lambda: run.last(1).get("backed"), 60, "two"), run.kill([1])
        old = run.last(0)["saved"]
        run.start([3, 4]), run.until(lambda: run.least("saved", [0, 3, 4]) > old, 120, "a later save"), run.blackout()
        saved = run.last(3)["saved"]
        if not CONTROL:
            run.go_back(0)
        run.start([0, 1]), run.until(lambda: run.last(1), 60), time.sleep(5)
        run.say(run.brief(0), run.last(1))
        said = run.command("export", "x.safetensors", "--dir=disk-0").stdout.replace("\n", " ")
        return f"epoch {old} of" in said and "No quorum" not in said, f"{saved} is saved. {said}"


main(play)
