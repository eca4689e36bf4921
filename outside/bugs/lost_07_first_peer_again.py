"""LOST 7. The first peer's machine is lost, and is set up again from the folder that `init` made, which `scp` had
left behind.

The rest of the swarm is paused for its first 20 s, as if its port were not yet open. The first peer must catch
up, and nothing saved may be deleted.
"""

import shutil
import signal
import sys
import time

from rig_history import Run

with Run() as run:
    (run.dir / "first").rename(run.dir / "copy")
    shutil.copytree(run.dir / "copy", run.dir / "first")
    run.command("claim", "--dir", "first")
    others = ["ben", "cy", "dan", "eve"]
    run.join("first", *others)
    run.train("ada")
    run.wait(lambda: (run.status("ben").get("saved") or 0) >= 40, 180)
    run.stop("first", how=signal.SIGKILL)
    shutil.rmtree(run.dir / "first")
    time.sleep(30)
    (run.dir / "copy").rename(run.dir / "first")
    paused = list(run.running.values())
    [process.send_signal(signal.SIGSTOP) for process in paused]
    run.join("first")
    time.sleep(20)
    [process.send_signal(signal.SIGCONT) for process in paused]
    time.sleep(30)
    run.train("newcomer", pause=2)
    time.sleep(45)
    faults, saved = [], run.status("ben")["saved"]
    for name in ["ben", "first", "newcomer"]:
        status = run.status(name)
        run.say(f"{name}: " + str({key: status.get(key) for key in ("epoch", "backed", "saved", "warnings")}))
        if status.get("backed") and status["epoch"] < 40:
            faults.append(f"{name} calls epoch {status['epoch']} backed, though {saved} is saved")
    if faults:
        run.stop("ada")
        time.sleep(5)
        saved = run.status("ben")["saved"]
        answer = run.command("recover", "--force", "--yes", "--dir", "run")
        run.say(f"epoch {saved} is saved; recover --force says:\n{answer.stderr}{answer.stdout}")
        time.sleep(60)
        run.say(f"states on the disks: { {name: run.stored(name) for name in run.running} }")
        if not any(saved in run.stored(name) for name in run.running):
            faults.append(f"the saved checkpoint of epoch {saved} was deleted from every disk")
    sys.exit("FAILED: " + "; ".join(faults) if faults else 0)
