"""LOST 3. Everybody is switched off. A peer that had left early is started, waits, and the organiser recovers. Then
the holders return.

What they saved before the order must not be deleted without a warning.
"""

import sys
import time

from rig_history import Run

with Run() as run:
    holders = ["ben", "cy", "dan", "eve"]
    run.join("first", *holders)
    run.train("ada")
    run.wait(lambda: (run.status("first").get("saved") or 0) >= 20, 180)
    run.stop("first")
    run.wait(lambda: (run.status("ben").get("saved") or 0) >= 100, 180)
    run.stop("ada")
    time.sleep(5)
    saved = run.status("ben")["saved"]
    keepers = lambda: [name for name in [*holders, "ada"] if saved in run.stored(name)]
    run.stop(*holders)
    run.say(f"everybody is off. Epoch {saved} is saved, on {keepers()}")
    names = {file.name for name in holders for file in (run.dir / name).glob(f"states/{saved:012}-*")}

    run.join("first")
    time.sleep(25)
    answer = run.command("recover", "--yes", "--force", "--dir", "run")
    run.say(f"recover says:\n{answer.stderr}{answer.stdout}")
    if answer.returncode == 0:
        run.train("newcomer")
        time.sleep(15)
    run.join(*holders)
    time.sleep(60)
    left = [str(file.relative_to(run.dir)) for name in holders for it in names for file in (run.dir / name).rglob(it)]
    run.say(f"its files on those four disks: {left}; ben's warnings: {run.status('ben')['warnings']}")
    sys.exit(0 if left else f"FAILED: the saved checkpoint of epoch {saved} was deleted by all four holders")
