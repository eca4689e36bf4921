"""HANG 13. Batches that are each within gradient_limit, as after clip_grad_value_(limit), are refused once they are
summed.
"""

import time

import numpy as np
from rig_rounds import Run, in_background, reaches

run = Run({"w": np.ones(8, np.float32)}, "target_samples = 128\nstaleness = 0\ngradient_limit = 0.1\n")
peer = run.first()


def train():
    random = np.random.default_rng()
    while True:
        gradient = random.normal(0, 0.01, 8).astype(np.float32)
        gradient[0] += 1
        time.sleep(0.01)
        peer.step(gradient.clip(-0.1, 0.1), 8)


in_background(train)
closed = reaches(peer, 5, 60)
status = peer.status()
print(f"epoch {peer.epoch}, {status['batches_dropped']} batches dropped; warnings:", status["warnings"])
run.end(None if closed else "no epoch in 60 s")
