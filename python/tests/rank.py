"""One of two ranks of a `torch.distributed` job: rank.py SCENARIO RANK FOLDER INVITATION. Prints how it ended."""

import json
import sys
from pathlib import Path

import swarmstep
import torch
import torch.distributed as dist
from runs import ON_LOOPBACK
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

STEPS = 4


def join(model):
    return swarmstep.Optimizer(model, invitation, folder=folder / f"rank-{rank}", **ON_LOOPBACK)


def loop(model, optimizer, after_backward=lambda loss: None):
    for step in range(STEPS):
        report["steps"] = step
        loss = model(torch.tensor([1.0 + rank + step])).sum()
        loss.backward()
        after_backward(loss.detach())
        # The run's target is out of reach, so no rank waits for the swarm.
        optimizer.step(samples=1)


def wrapped_before(model):
    wrapped = DistributedDataParallel(model)
    loop(wrapped, join(model))


def wrapper_given(model):
    wrapped = DistributedDataParallel(model)
    loop(wrapped, join(wrapped))


def wrapped_after(model):
    optimizer = join(model)
    loop(DistributedDataParallel(model), optimizer)


def sharded_before(model):
    loop(model, join(fully_shard(model, mesh=init_device_mesh("cpu", (2,)))))


def sharded_after(model):
    optimizer = join(model)
    loop(fully_shard(model, mesh=init_device_mesh("cpu", (2,))), optimizer)


def own_all_reduce(model):
    loop(model, join(model), lambda _: dist.all_reduce(model.weight.grad))


def only_logs_together(model):
    loop(model, join(model), dist.all_reduce)


def one_peer_for_both(model):
    wrapped = DistributedDataParallel(model)
    optimizer = join(model) if rank == 0 else None
    for _ in range(STEPS):
        dist.broadcast(model.weight.detach(), 0)
        model.zero_grad()
        wrapped(torch.tensor([1.0 + rank])).sum().backward()
        if optimizer is not None:
            optimizer.step(samples=optimizer.run.target)
    report["weight"] = model.weight.item()


scenario, rank, folder, invitation = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3]), sys.argv[4]
dist.init_process_group("gloo", (folder / "meeting").as_uri(), world_size=2, rank=rank)
report = {"steps": None, "error": None}
try:
    globals()[scenario](nn.Linear(1, 1, bias=False))
except swarmstep.SwarmstepError as error:
    report["error"] = str(error)
dist.barrier()
print(json.dumps(report))
