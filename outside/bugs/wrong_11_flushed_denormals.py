"""WRONG 11. A volunteer that calls torch.set_flush_denormal(True) before it joins gets other bits from every step.

The node's threads inherit that mode. One coordinate's gradient is tiny here, so that its second moment is
subnormal at once. With the default optimizer that of any embedding row is so once the row has gone unused for
some 700 epochs. Usage: wrong_11_flushed_denormals.py [how many of the six peers flush]
"""

import sys
import time

import numpy as np
import torch
from rig_rounds import Run, in_background, reaches

FLUSHING = int(sys.argv[1]) if len(sys.argv) > 1 else 2


def train(peer):
    random = np.random.default_rng()
    while True:
        gradient = random.normal(0, 0.1, peer.run.size).astype(np.float32)
        gradient[0] = 1e-20
        time.sleep(0.1)
        peer.step(gradient, 4)


run = Run({"w": np.ones(50_000, np.float32)}, "target_samples = 128\n")
first = run.first()
in_background(lambda: train(first))
for number in range(5):
    # Each volunteer has a process of its own. Here only the peer's threads are left in that mode.
    assert torch.set_flush_denormal(number < FLUSHING)
    peer = run.join(f"peer{number}", first.address)
    torch.set_flush_denormal(False)
    in_background(lambda peer=peer: train(peer))
before, began, longest = first.epoch, time.monotonic(), 0.0
while time.monotonic() - began < 120:
    since = time.monotonic()
    reaches(first, first.epoch + 1, 120)
    longest = max(longest, time.monotonic() - since)
print(f"{first.epoch - before} epochs in {time.monotonic() - began:.0f} s, the longest {longest:.1f} s")
print("warnings:", first.status()["warnings"])
run.end(f"an epoch took {longest:.0f} s" if longest > 20 else None)
