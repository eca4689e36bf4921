"""KNOWN (LOST 19). After a blackout the five holders are cut off for over a minute, with whole disks. The others give up
epochs that were told as backed, for good. A cut may cost time, "but never a right answer". --control does not cut."""

import signal

from rig_record import CONTROL, NoSetUp, Run, main


def play():
    with Run(16, target=128, every=30) as run:
        run.start(run.peers, batch_s=0.6)
        run.until(lambda: run.least("saved", run.peers) >= 30, 100, "a save")
        floor = run.least("saved", run.peers)
        holders = [it for it in run.peers if list(run.disk(it).glob(f"states/{floor:012}-*"))]
        others = [it for it in run.peers if it not in holders]
        # It stores its state as it leaves, so the others have what is saved.
        run.kill(others[-1:], signal.SIGTERM), run.start(others[-1:], batch_s=0.6)
        is_late = lambda it: it["backed"] and it["epoch"] >= floor + 20
        told = run.until(lambda: [it for it in run.of("answer") if is_late(it)], 60, "a backed epoch")[0]
        run.until(lambda: run.last(holders[0])["epoch"] >= told["epoch"] + 2, 20, "two epochs more")
        run.blackout()
        if max(it["saved"] or 0 for it in run.of("answer")) > floor:
            raise NoSetUp("the next checkpoint came too soon")
        CONTROL or run.cut(holders)
        run.start(run.peers, batch_s=0.6)
        run.until(lambda: any(it["backed"] for it in run.of("answer", others, run.started[0])), 90)
        run.cut()
        run.until(lambda: run.least("saved", run.peers) > told["epoch"], 90, "all to save again")
        final = run.history(run.last(holders[0])["state"])
        lost = run.history(told["state"]) - final
        epochs = sorted({it["epoch"] for it in run.of("seal") if it["state"] in lost})
        return told[
            "state"
        ] in lost, f"epoch {told['epoch']} was told as backed; the saved history now lacks epochs {epochs}"


main(play)
