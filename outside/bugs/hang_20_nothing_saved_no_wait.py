"""HANG 20. While nothing is saved, a peer that has no state does not say what it waits for, and blames the network.
Two ways.
"""

import signal
import sys
import time

from rig_users import Run, np, swarmstep, verdict, wait_until

faults = []

# 1. The first peer lacks its first weights: `init`, or the move of its folder, was cut short.
run = Run(8)
(run.first / "first-weights.safetensors").unlink()
first, log = run.helper(), (run.folder / "first.log").read_text
wait_until(run.status, 30)
run.helper("ada")
if not wait_until(lambda: first.poll() is not None or run.status().get("waiting") or "weights" in log(), 80):
    faults.append(
        f"1: after 80 s, with ada's peer up too, `waiting` is None, and it last said: {log().splitlines()[-1]}"
    )

# 2. docs/python.md: "A peer that has been in the run before waits instead" of raising NoRouteError.
run = Run(8, checkpoint_every=1000)
others, ada = [run.helper(), *(run.helper(f"h{number}") for number in range(4))], swarmstep.Peer(**run.settings("ada"))


def train(is_done):
    while not is_done():
        time.sleep(0.3)
        ada.step(np.random.rand(8), 16)


train(lambda: ada.epoch > 8 and ada.status()["peers_online"] == 6)
others.append(run.helper("ben"))
train(lambda: ada.status()["peers_online"] == 7)
at = ada.epoch
train(lambda: ada.epoch > at + 10)
for process in others:  # A blackout.
    process.kill()
    process.wait()
ada.close()
signal.signal(signal.SIGALRM, lambda *_: sys.exit())
signal.alarm(75)
try:
    swarmstep.Peer(**run.settings("ben"))
except swarmstep.NoRouteError as error:
    faults.append(f"2: the first peer to come back raised {error!r}")
except SystemExit:
    pass
signal.alarm(0)
verdict(not faults, "\n".join(faults) or "both said what they wait for")
