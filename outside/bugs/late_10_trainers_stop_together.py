"""LATE 10. Two trainers, one on a capped uplink, both stop at epoch 6. The faster leaves before the other has the
update, and they end with different models. At b89677d that happened in about one run of two.

The argument is how many seconds one update takes on that uplink.
"""

import subprocess
import sys

from rig_users import Run, verdict

BYTES_PER_S, LIMIT_S = 500_000, 400
TRAINER = """
import numpy as np, swarmstep
with swarmstep.Peer(**{settings!r}) as peer:
    while peer.epoch < 6:
        peer.step(np.random.default_rng().random(peer.run.size, np.float32), 16)
    print(peer.epoch, peer.state_hash[:8], flush=True)
"""

run = Run(int(float(sys.argv[1]) * BYTES_PER_S / 4), codec="f32", target_samples=32)
trainers = []
for name in (None, "ada"):
    settings = run.settings(name) | {"max_upload_bytes_per_s": 0 if name else BYTES_PER_S}
    code = TRAINER.format(settings=settings | {"folder": str(settings["folder"])})
    if name is None:
        # It trains only once the other has the first state.
        code = code.replace("    while", "    input()\n    while")
    else:
        code = code.replace("    while", "    print(flush=True)\n    while")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    trainers.append(run.spawn(name or "first", sys.executable, "-c", code, **pipes))
trainers[1].stdout.readline()
ends = [trainer.communicate("\n", timeout=LIMIT_S)[0].strip() for trainer in trainers]
verdict(ends[0] == ends[1] != "", f"the last epochs and states are {ends}")
