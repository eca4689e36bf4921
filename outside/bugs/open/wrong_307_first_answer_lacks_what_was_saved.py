"""KNOWN (LIMIT 12). Four of seven voters are off during `recover --force`, and the other three save more. The four come back
alone, and answer and train from a state that lacks what is saved. A node must catch up "before it votes or answers".
--rollback gives a plain `rollback`, with no --force, in its place. --control leaves the three online."""

import sys

from rig_record import CONTROL, NoSetUp, Run, main


def play():
    with Run(7, target=64, more="steward = false") as run:
        away, stay = [0, 1, 2, 3], [4, 5, 6]
        run.start(run.peers, batch_s=0.4)
        run.until(lambda: run.least("saved", run.peers) >= 25, 90, "a save")
        run.pause(away), run.kill(away)
        back = ["rollback", f"--to={run.least('saved', stay)}"]
        order = back if "--rollback" in sys.argv else ["recover", "--force"]
        run.until(lambda: not run.command(*order, "--dir=run", "--yes").returncode, 60)
        if (done := run.of("command")[-1])["code"]:
            raise NoSetUp(done["said"])
        run.say(done["said"])
        goal = run.last(4)["epoch"] + 10
        run.until(lambda: run.least("saved", stay) >= goal, 60, "a save after the recovery")
        saved = run.least("saved", stay)
        CONTROL or run.blackout()
        run.start(away, batch_s=0.4)
        run.until(lambda: all(run.last(it) for it in away), 90)
        firsts = [
            (it["peer"], it["epoch"], it["backed"]) for it in run.of("answer", away, run.started[0]) if it["first"]
        ]
        return any(
            it[1] < saved for it in firsts
        ), f"epoch {saved} was saved; first answers (peer, epoch, backed): {firsts}"


main(play)
