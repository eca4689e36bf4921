"""HANG 14. With a data set as small as init allows, two trainers among eight helpers skip for ever and close no
epoch.

Usage: hang_14_small_data_set_stall.py [rows, in targets] [staleness]
"""

import subprocess
import sys
import time

import numpy as np
from rig_rounds import Run, in_background

TARGETS, STALENESS = map(int, sys.argv[1:] + ["4", "1"][len(sys.argv) - 1 :])
run = Run({"w": np.zeros(8, np.float32)}, f"target_samples = 1024\nrows = {TARGETS * 1024}\nstaleness = {STALENESS}\n")
first, helpers = run.first(), []
for number in range(8):
    words = ["join", run.invite(f"helper{number}", first.address), "--dir", run.folder / f"helper{number}"]
    words += ["--listen", "127.0.0.1:0"]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    helpers.append(subprocess.Popen([sys.executable, "-m", "swarmstep", *words], **quiet))
second = run.join("ada", first.address)
time.sleep(20)


def train(peer):
    """Together, an epoch's worth in about 4 s."""
    random = np.random.default_rng()
    while True:
        batch = peer.draw(2)
        time.sleep(0.015)
        peer.step(random.random(8, np.float32), batch)


for trainer in (first, second):
    in_background(lambda trainer=trainer: train(trainer))
began, seals = time.monotonic(), []
while time.monotonic() - began < 200 and sum(bool(seal.contributions) for seal in seals) < 5:
    time.sleep(0.5)
    seals += [seal for seal in first.seals() if seal.epoch > 0]
closed = sum(bool(seal.contributions) for seal in seals)
print(f"{time.monotonic() - began:.0f} s: {closed} epochs closed, {len(seals) - closed} skipped")
print("warnings:", first.status()["warnings"])
for helper in helpers:
    helper.kill()
run.end(None if closed >= 5 else "fewer than five epochs, though the trainers compute one in 4 s")
