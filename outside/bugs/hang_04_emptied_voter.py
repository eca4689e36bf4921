"""HANG 4. One of three voters comes back with an empty disk, and so with a new key. Checkpoints must be saved again."""

import shutil
import signal
import sys

from rig_history import Run

with Run() as run:
    run.join("first", "ben")
    run.train("ada")
    run.wait(lambda: (run.status("first").get("saved") or 0) >= 20, 180)
    run.stop("ben", how=signal.SIGKILL)
    shutil.rmtree(run.dir / "ben")
    run.join("ben", "cy", "dan")
    epoch = run.status("first")["epoch"]
    saves = run.wait(lambda: run.status("first")["saved"] > epoch + 5, 150, must=False)
    status = run.status("first")
    run.say(str({key: status[key] for key in ("epoch", "saved", "backed", "peers_online", "warnings")}))
    sys.exit(0 if saves else "FAILED: five peers are online, and nothing is saved")
