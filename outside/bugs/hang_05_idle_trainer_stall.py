"""HANG 5. One quick peer whose loop only skips, after a good start, stops the run for everybody.

Its loop stands for one whose batches have no gradients, overflow at every scale, or are all filtered out.
Usage: hang_05_idle_trainer_stall.py [skip | quit]    With `quit` that peer leaves instead, and the run goes on.
"""

import sys
import threading
import time

import numpy as np
from rig_rounds import Run, in_background, reaches

QUITS = sys.argv[1:] == ["quit"]
run = Run({"w": np.zeros(8, np.float32)}, "target_samples = 4096\nrows = 100_000_000\n")
steady, broken, handed_in = run.first(), threading.Event(), [0]


def train_steadily():
    """400 samples a second: alone, an epoch in about 10 s."""
    random = np.random.default_rng()
    while True:
        batch = steady.draw(8)
        time.sleep(0.02)
        steady.step(random.random(8, np.float32), batch)
        handed_in[0] += 8


def train_then_skip():
    """Four times as fast."""
    quick, random = run.join("quick", steady.address), np.random.default_rng()
    first = quick.epoch
    while quick.epoch < first + 3:
        batch = quick.draw(32)
        time.sleep(0.02)
        quick.step(random.random(8, np.float32), batch)
    broken.set()
    if QUITS:
        return quick.close()
    while True:
        time.sleep(0.02)
        quick.skip()


in_background(train_steadily)
in_background(train_then_skip)
assert broken.wait(120)
before, began, handed_in[0] = steady.epoch, time.monotonic(), 0
closed = reaches(steady, before + 3, 150)
print(f"{time.monotonic() - began:.0f} s: from epoch {before} to {steady.epoch}, {handed_in[0]} samples handed in")
print("warnings:", steady.status()["warnings"])
run.end(None if closed else "no epoch in 150 s, where the steady peer alone closes one in 10 s")
