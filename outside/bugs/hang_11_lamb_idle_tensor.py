"""HANG 11. Under LAMB, a tensor without weight decay whose gradient has become zero ends the run some 900 epochs
later.

All gradients are finite and small. The tensor stands for the norm of an expert or a head that is no longer used.
"""

import numpy as np
from rig_rounds import Run, in_background, reaches

RECIPE = """target_samples = 16
staleness = 0
checkpoint_every = 100
[optimizer]
kind = "lamb"
lr = 0.002
[[group]]
names = ["norm"]
weight_decay = 0
"""
run = Run({"main": np.ones(64, np.float32), "norm": np.ones(64, np.float32)}, RECIPE)
peer = run.first()
norm = next(tensor for tensor in peer.run.tensors if tensor.name == "norm")


def train():
    random = np.random.default_rng(1)
    while True:
        gradient = random.normal(0, 0.1, 128).astype(np.float32)
        if peer.epoch >= 20:
            norm.of(gradient)[:] = 0
        peer.step(gradient, 16)


in_background(train)
closed = reaches(peer, 1500, 120)
print(f"epoch {peer.epoch}, largest parameter {np.abs(peer.parameters).max():.3g}")
print("warnings:", peer.status()["warnings"])
run.end(None if closed else f"stuck at epoch {peer.epoch} for 120 s")
