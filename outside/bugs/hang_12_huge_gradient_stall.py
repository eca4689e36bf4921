"""HANG 12. One finite gradient within the run's limit makes the step overflow, and its epoch is then tried for ever.

The organiser has turned the limit off by making it large (init refuses inf, and takes 1e30). One batch has 1e20.
"""

import time

import numpy as np
from rig_rounds import Run, in_background, reaches

run = Run({"w": np.ones(8, np.float32)}, "target_samples = 16\nstaleness = 0\ngradient_limit = 1e30\n")
peer = run.first()


def train():
    random, spiked = np.random.default_rng(), False
    while True:
        gradient = random.normal(0, 0.1, 8).astype(np.float32)
        if peer.epoch >= 3 and not spiked:
            gradient[0], spiked = 1e20, True
        time.sleep(0.01)
        peer.step(gradient, 16)


in_background(train)
closed = reaches(peer, 10, 180)
print(f"epoch {peer.epoch}; warnings:", peer.status()["warnings"])
run.end(None if closed else f"stuck at epoch {peer.epoch} for 180 s")
