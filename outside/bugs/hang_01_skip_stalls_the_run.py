"""HANG 1. A loop that calls skip() for some of its batches, as docs/python.md tells it to, never closes an epoch.

Arguments, all optional: the number of trainers, the target, the batch size, skip every Nth, seconds to wait,
staleness.
"""

import sys
import threading
import time

import torch
from rig_users import Run, swarmstep, verdict

trainers, target, size, every, patience, staleness = [
    *map(int, sys.argv[1:]),
    *[1, 4096, 4, 4, 90, 1][len(sys.argv) - 1 :],
]
data = torch.randn(1_000_000, 4)
run = Run(
    torch.nn.Linear(4, 1),
    '[optimizer]\nkind = "sgd"\nlr = 0.01\n',
    target_samples=target,
    rows=len(data),
    staleness=staleness,
)
handed_in, optimizers = [0] * trainers, []


def train(index, model, optimizer):
    try:
        for number, rows in enumerate(optimizer.sampler(data, size), 1):
            time.sleep(0.002)
            if every and number % every == 0:
                optimizer.skip()  # Too long for this machine, say.
                continue
            model(data[rows]).square().mean().backward()
            optimizer.step()
            handed_in[index] += size
    except swarmstep.StoppedError:
        pass


for index in range(trainers):
    model = torch.nn.Linear(4, 1)
    optimizers.append((model, swarmstep.Optimizer(model, **run.settings(f"v{index}" if index else None))))
threads = [threading.Thread(target=train, args=(index, *pair)) for index, pair in enumerate(optimizers)]
began, first = time.monotonic(), optimizers[0][1]
[thread.start() for thread in threads]
while first.epoch < 3 and time.monotonic() - began < patience:
    time.sleep(0.2)
status, took = first.status(), time.monotonic() - began
[optimizer.close() for _, optimizer in optimizers]
[thread.join() for thread in threads]
print({key: status[key] for key in ("warnings", "waiting", "batches_dropped", "progress")})
verdict(
    first.epoch >= 3,
    f"epoch {first.epoch} after {took:.0f} s and {sum(handed_in)} sound rows, with a target of {target}",
)
