"""Two ranks: model's loss * own tokens * world_size / all ranks' tokens, exact under DDP. --alone: one process, loss * tokens / 12 (a constant), checked by direction only. --control: plain loss."""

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


ALONE = "--alone" in sys.argv
RANKS = 1 if ALONE else 2
if ALONE:
    _summary = summary

    def summary(found):  # What is left after the best rescaling.
        for it in found:
            it["off"] = max(0, 1 - ((1 + it["size"] ** 2 - it["off"] ** 2) / (2 * it["size"])) ** 2) ** 0.5
        return _summary(found)


def loop():
    opt = join(model := llama())
    for b in DataLoader(DATA, batch_sampler=opt.sampler(DATA, 2)):
        own = (b["labels"][:, 1:] != -100).sum()
        everyones = torch.tensor(12) if ALONE else own.clone()
        if not ALONE:
            dist.all_reduce(everyones)
        loss = model(**b).loss * (1 if CONTROL else own * RANKS / everyones)
        loss.backward()
        opt.step(loss=loss)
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
