"""LOST 10. One of two voters is away while the other trains for over 65,536 epochs. Then it returns, and the two
must meet.

That takes five hours here, so the trainer's mark is moved on, and it skips the first 65,400 numbers. It trains
the rest.
"""

import struct
import sys
import time

from blake3 import blake3
from rig_history import Run

with Run() as run:
    run.join("first")
    run.train("ada", pause=0)
    run.wait(lambda: (run.status("ada").get("backed_epoch") or 0) > 20, 180)
    run.stop("first")
    run.stop("ada")
    mark = struct.pack("<Q", 65_400)
    for name in ["mark.0", "mark.1"]:
        (run.dir / "ada" / name).write_bytes(blake3(mark).digest() + mark)
    run.train("ada", pause=0)
    # A peer that tells no epoch without a quorum is fine too.
    run.wait(lambda: (run.status("ada").get("epoch") or 0) > 65_700, 400, must=False)
    run.join("first")
    met = run.wait(lambda: (run.status("first").get("epoch") or 0) > 65_700, 120, must=False)
    for name in ["ada", "first"]:
        run.say(
            f"{name}: " + str({key: run.status(name).get(key) for key in ("epoch", "backed", "waiting", "warnings")})
        )
    if not met:
        for line in [
            "export model.safetensors --dir ada --newest",
            "recover --dir run --yes",
            "recover --dir run --yes --force",
        ]:
            answer = run.command(*line.split())
            run.say(f"{line}:\n{answer.stderr}{answer.stdout}")
        time.sleep(30)
        run.say("ada: " + str({key: run.status("ada").get(key) for key in ("epoch", "epochs_discarded", "waiting")}))
    sys.exit(0 if met else "FAILED: the two peers never meet")
