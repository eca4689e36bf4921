"""HANG 1. A trainer that loses one batch in twenty (to a NaN, or to skip()) never closes an epoch of 32,768 samples.

Usage: hang_01_dropped_batches_stall.py [one batch in how many is NaN, 0 for none] [trainers]
"""

import sys
import time

import numpy as np
from rig_rounds import Run, in_background, reaches

EVERY = int(sys.argv[1]) if len(sys.argv) > 1 else 20
TRAINERS = int(sys.argv[2]) if len(sys.argv) > 2 else 1
run = Run({"w": np.zeros(8, np.float32)}, "target_samples = 32768\nrows = 100_000_000\n")
peers = [run.first()]
sound = [0]


def train(peer):
    random, count = np.random.default_rng(), 0
    while True:
        count += 1
        batch, gradient = peer.draw(8), random.random(8, np.float32)
        if EVERY and count % EVERY == 0:
            gradient[0] = np.nan
        else:
            sound[0] += 8
        time.sleep(0.003)
        peer.step(gradient, batch)


in_background(lambda: train(peers[0]))
for number in range(1, TRAINERS):
    in_background(lambda name=f"peer{number}": train(run.join(name, peers[0].address)))
began = time.monotonic()
closed = reaches(peers[0], 2, 120)
print(f"{time.monotonic() - began:.0f} s: epoch {peers[0].epoch}, {sound[0]} sound samples handed in")
print("warnings:", peers[0].status()["warnings"])
run.end(None if closed else "no epoch in 120 s, though several times the target was computed")
