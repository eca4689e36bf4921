"""A peer that comes back with an old disk catches up. The steward of three does not, though the other two are online.

With `--control` another of the three gets the old disk.
"""

from rig_record import CONTROL, Run, main, now


def play():
    with Run(3, target=64) as run:
        restored = 1 if CONTROL else 0
        run.start(range(3), 0.05)
        run.until(lambda: run.least("saved", range(3)) >= 20, 120, "a saved checkpoint")
        run.back_up(restored)
        epoch = run.least("epoch", range(3))
        run.until(lambda: run.least("saved", range(3)) > epoch, 120, "a later checkpoint")
        run.blackout()
        run.replace_disk(restored, old=True)
        began = now()
        run.start(range(3), 0.05)
        if run.until(lambda: run.of("answer", [restored], began), 60):
            return False, f"it answered after {now() - began:.0f} s"
        return True, f"all voters are online, and after a minute it is {run.status(restored)['waiting']}"


main(play)
