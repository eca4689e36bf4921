"""A DataLoader forks its workers anew for each pass of a framework, or call of `minimize`. They inherit all the peer's states, sums and buffers, and keep the old pages as the
peer overwrites them. So from the second pass on the peer's memory is there twice. A worker should hold no more than the model and
its gradients, and `init`'s estimate should hold. The control's workers stay, and so are forked before the first epoch."""

import itertools
import re

import psutil
import rig_python as rig
import torch
from torch import nn


def megabytes(processes, kind):
    return sum(getattr(it.memory_full_info(), kind) for it in processes) // 10**6


def loss(model, x):
    return model(x).square().mean(), len(x)


def work(folder):
    model, data, own = nn.Linear(4000, 5000), torch.randn(64, 4000), psutil.Process()
    said = re.search(r"\S+ .B of memory", rig.init(folder, model, "", rows=64, target_samples=8))[0]
    with rig.join(folder, model) as optimizer:
        seen, batches = [], None
        for _ in range(2):
            batches = batches if rig.CONTROL and seen else optimizer.minimize(loss, data, 4, num_workers=1)
            for _ in itertools.islice(batches, 12):
                last = megabytes(own.children(), "uss"), megabytes([own, *own.children()], "pss")
            seen.append(last)
    text = (
        f"in two passes the worker alone held {[it[0] for it in seen]} MB, and the program {[it[1] for it in seen]} MB"
    )
    rig.end(int(seen[1][0] > 400), f"{text}; the model and its gradients are 160 MB, and init said {said} for the peer")


rig.guarded(work)
