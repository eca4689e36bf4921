"""accelerate with accumulation by hand, as in its nlp_example.py: backward(loss / N). Default: one batch in nine is skip()ped. --tail: no skip, and a short step ends each pass. --control: neither."""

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
    from swarmstep.frameworks.accelerate import Accelerator

    a, model, tail = Accelerator(cpu=True, **joining()), llama(), "--tail" in sys.argv and not CONTROL
    model, opt, loader = a.prepare(
        model, torch.optim.AdamW(model.parameters()), DataLoader(DATA, batch_size=3 if tail else 2)
    )
    while a.swarm.epoch < 20:
        for i, b in enumerate(loader):
            if i % 9 == 5 and not CONTROL and not tail:
                a.swarm.skip()
            else:
                a.backward(model(**b).loss / 4)
            if i % 4 == 3 or i == len(loader) - 1:
                opt.step()
                opt.zero_grad()


def play():
    with Run(llama()) as run:
        ada = run.start(loop, ranks=RANKS)
        if ada.wait() and ada.was_refused():
            return False, "refused: " + ada.error()
        print("warnings:", ada.finish().log().count("UserWarning"))
        return summary(run.check())


main(play)
