"""A 70 MB state with small updates under AdamW (a frozen base, as with LoRA). The updates use a fifth of the limit on wear,
but a peer that is no holder rewrites its whole state every 17 epochs, runs into the limit, and then journals nothing. A restart
that misses only a few epochs downloads the state. It should not. Control: Muon, whose journal may be 128 updates long."""

import os
import sys
import time

import numpy as np
from rig_disks import Run, say, until, verdict

os.environ.update(NOISE="1", SETTINGS='{"history_bytes": 0}')
optimizer = '{ kind = "muon" }' if "--control" in sys.argv else "{ lr = 0.01 }"
tensors = {"w": np.zeros(8, np.float32), "adapter.weight": np.ones((100, 500), np.float32)}
with Run(
    6, tensors=tensors, frozen=17_500_000, optimizer=optimizer, codec="f32", every=100, staleness=1, target=8
) as run:
    [run.helper(it, "--history", "0B") for it in (0, 1, 3, 4)], run.trainer(2, 0.3)
    until(lambda: run.number(0, "backed_epoch") >= 10 and run.number(0, "peers_online") == 5, 120, "five holders")
    run.helper(5, "--history", "0B")
    until(lambda: run.number(5, "epoch"), 60, "the sixth peer")
    lag = lambda: run.number(5, "epoch") - max([int(it.name[:12]) for it in run.disk(5).glob("*/0*-*")], default=0)
    time.sleep(60)
    lags = [time.sleep(1) or lag() for _ in range(90)]
    say("epochs that its disk lacks, every 5 s:", lags[::5])
    until(lambda: lag() > 45, 0 if max(lags) <= 45 else 90)
    epoch = run.number(5, "epoch")
    run.kill(5), run.helper(5)
    until(lambda: run.number(5, "epoch"), 60, "the restart")
    status = run.status(5)
    received = status["traffic"]["received_bytes"] / 1e6
    verdict(
        received < 35,
        f"its disk was over 40 epochs behind it in {sum(it > 40 for it in lags)} of 90 s; "
        f"a restart that missed {status['epoch'] - epoch} epochs downloaded {received:.0f} MB",
    )
