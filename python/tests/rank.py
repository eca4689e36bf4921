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


def loop(optimizer, forward=None, after_batch=lambda mean: None):
    def loss(model, batch):
        return (forward or model)(batch).square().mean(), len(batch)

    # The run's target is out of reach, so no rank waits for the swarm.
    for mean in optimizer.minimize(loss, iter(torch.rand(STEPS, 1) + rank), 1):
        after_batch(mean)
        report["steps"] += 1


def wrapped_before(model):
    wrapped = DistributedDataParallel(model)
    loop(join(model), wrapped)


def wrapper_given(model):
    loop(join(DistributedDataParallel(model)))


def wrapped_after(model):
    loop(join(model), DistributedDataParallel(model))


def sharded_before(model):
    loop(join(fully_shard(model, mesh=init_device_mesh("cpu", (2,)))))


def sharded_after(model):
    loop(join(model), fully_shard(model, mesh=init_device_mesh("cpu", (2,))))


def own_all_reduce(model):
    model.weight.register_post_accumulate_grad_hook(lambda it: dist.all_reduce(it.grad))
    loop(join(model))


def only_logs_together(model):
    loop(join(model), after_batch=dist.all_reduce)


scenario, rank, folder, invitation = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3]), sys.argv[4]
dist.init_process_group("gloo", (folder / "meeting").as_uri(), world_size=2, rank=rank)
report = {"steps": 0, "error": None}
try:
    globals()[scenario](nn.Linear(1, 1, bias=False))
except swarmstep.SwarmstepError as error:
    report["error"] = str(error)
dist.barrier()
print(json.dumps(report))
