"""Masked means are accumulated undivided, and the gradients divided before step(). --control: each loss is divided."""

import torch.distributed as dist
import torch.nn.functional as F
from rig_connectors import *
from torch.utils.data import DataLoader

RANKS = 1


def join(model):
    if many := "RANK" in os.environ:
        dist.init_process_group("gloo")
    return (swarmstep.DistributedOptimizer if many else swarmstep.Optimizer)(
        model, joining()["invitation"], **joining()["peer"]
    )


def loop():
    opt = join(model := llama())
    for i, b in enumerate(DataLoader(DATA, batch_sampler=opt.sampler(DATA, 2))):
        y = b["labels"][:, 1:].flatten()
        each = F.cross_entropy(model(input_ids=b["input_ids"]).logits[:, :-1].flatten(0, 1), y, reduction="none")
        loss = (each * (y != -100)).sum() / (y != -100).sum()
        (loss / 2 if CONTROL else loss).backward()
        if i % 2:
            for p in [] if CONTROL else model.parameters():
                p.grad /= 2
            opt.step(batches=2)
            if opt.epoch >= 20:
                break


def play():
    with Run(llama()) as run:
        ada = run.start(loop, ranks=RANKS)
        if ada.wait() and ada.was_refused():
            return False, "refused: " + ada.error()
        print("warnings:", ada.finish().log().count("UserWarning"))
        return summary(run.check())


main(play)
