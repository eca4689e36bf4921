"""The usual handler of a bad batch, zero_grad() and skip(), while accumulating. --after: skip() first. --control: no zero_grad()."""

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
    opt, got = join(model := llama()), 0
    for i, b in enumerate(DataLoader(DATA, batch_sampler=opt.sampler(DATA, 2))):
        loss = model(**b).loss
        if i % 10 == 5:  # out of memory in the forward pass, or a NaN
            if not CONTROL and "--after" not in sys.argv:
                opt.zero_grad()
            opt.skip()
            if not CONTROL and "--after" in sys.argv:
                opt.zero_grad()
            continue
        (loss / 3).backward()
        if (got := got + 1) % 3 == 0:
            opt.step(batches=3)
        if opt.epoch >= 8:
            break


def play():
    with Run(llama()) as run:
        ada = run.start(loop, ranks=RANKS)
        if ada.wait() and ada.was_refused():
            return False, "refused: " + ada.error()
        print("warnings:", ada.finish().log().count("UserWarning"))
        return summary(run.check())


main(play)
