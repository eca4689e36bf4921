"""The first peer's machine is imaged after `init` and before its first start. The run saves. After a blackout the machine
goes back to that image, and with two newcomers saves a second history. No claim was false. --control keeps the disk."""

from rig_votes import CONTROL, Run, main


def play():
    with Run(5) as run:
        run.snapshot(0)
        run.start([0, 1, 2])
        run.until(lambda: run.least("saved", [0, 1, 2]) >= 10, 90, "a save")
        run.blackout()
        told = run.last(1)
        saved = [it["state"] for it in run.of("seal") if it["epoch"] == told["saved"]][0]
        if not CONTROL:
            run.go_back(0)
        run.start([0, 3, 4])
        run.until(lambda: run.least("saved", [0, 3, 4]) > told["saved"], 60)
        last = run.last(3)
        shows = last.get("saved") and saved not in run.history(last["state"])
        return shows, f"epoch {told['saved']} was saved; a history without it calls {last.get('saved')} saved"


main(play)
