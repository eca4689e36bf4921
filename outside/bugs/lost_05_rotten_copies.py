"""LOST 5. Training has ended, and five peers hold the saved checkpoint. One byte flips in three copies. They must be
made good.
"""

import sys
import time

from rig_history import Run

with Run() as run:
    peers = ["first", *(f"peer-{number}" for number in range(4))]
    run.join(*peers)
    time.sleep(15)
    run.train("ada", until_saved=20)
    run.running.pop("ada").wait(180)
    time.sleep(20)
    saved = run.status("first")["saved"]
    files = lambda: [file for name in peers for file in (run.dir / name).glob(f"states/{saved:012}-*.safetensors")]
    weights = files()[0].read_bytes()[-64:]
    sound = lambda: [file.parts[-3] for file in files() if file.read_bytes()[-64:] == weights]
    run.say(f"epoch {saved} is saved, and sound on {sound()}")
    for file in files()[2:]:
        with file.open("r+b") as opened:
            opened.seek(-1, 2)
            opened.write(bytes([weights[-1] ^ 1]))
    enough = run.wait(lambda: len(sound()) >= 3, 180, must=False)
    status = run.status("first")
    run.say(f"it is sound on {sound()}; " + str({key: status[key] for key in ("saved", "backed", "warnings")}))
    sys.exit(0 if enough else "FAILED: two sound copies are left, and nobody has noticed")
