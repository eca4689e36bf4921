"""LOST 4. Training has ended, and 24 peers that do not train stay. The five holders leave, 30 s apart. The saved
checkpoint must be copied to others.
"""

import sys
import time

from rig_history import Run

with Run() as run:
    peers = ["first", *(f"peer-{number}" for number in range(23))]
    run.join(*peers)
    time.sleep(15)
    run.train("ada", until_saved=20)
    run.running.pop("ada").wait(180)
    time.sleep(20)
    saved = run.status("first")["saved"]
    holders = lambda: [name for name in run.running if saved in run.stored(name)]
    run.say(f"epoch {saved} is saved, on {holders()}")
    for name in holders():
        run.stop(name)
        time.sleep(30)
        run.say(f"{name} has left; it is on {holders()}")
    enough = run.wait(lambda: len(holders()) >= 3, 90, must=False)
    status = run.status(next(iter(run.running)))
    run.say(f"{len(run.running)} peers are online, and it is on {holders()}")
    run.say(str({key: status[key] for key in ("saved", "backed", "peers_online", "warnings")}))
    sys.exit(0 if enough else "FAILED: the saved checkpoint is on fewer than three of the peers that are online")
