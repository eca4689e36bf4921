"""The usual exact DDP recipe: sum / all_reduce(tokens) * world_size. Ada runs it on two ranks and Bob on one.
--accelerate: the same as accelerate's guide to accumulation writes it. --control: both have one rank."""

import torch.distributed as dist
import torch.nn.functional as F
from rig_connectors import *
from torch.utils.data import DataLoader


def together():
    Path(os.environ["RIG_FOLDER"], "ready").touch()
    while len(list(Path(os.environ["RIG_FOLDER"]).parent.glob("*/ready"))) < 2:
        time.sleep(0.1)


def plain():
    model, j = llama(), joining()
    if many := "RANK" in os.environ:
        dist.init_process_group("gloo")
    opt = (swarmstep.DistributedOptimizer if many else swarmstep.Optimizer)(model, j["invitation"], **j["peer"])
    together()
    for b in DataLoader(DATA, batch_sampler=opt.sampler(DATA, 2)):
        y = b["labels"][:, 1:].flatten()
        tokens = (y != -100).sum()
        if many:
            dist.all_reduce(tokens)
        total = F.cross_entropy(model(input_ids=b["input_ids"]).logits[:, :-1].flatten(0, 1), y, reduction="sum")
        loss = total / tokens * (dist.get_world_size() if many else 1)
        loss.backward()
        time.sleep(0.15)
        opt.step(loss=loss)
        if opt.epoch >= 10:
            break


def accelerated():
    from swarmstep.frameworks.accelerate import Accelerator

    a, model = Accelerator(cpu=True, gradient_accumulation_steps=2, **joining()), llama()
    model, opt, loader = a.prepare(model, torch.optim.AdamW(model.parameters()), DataLoader(DATA, batch_size=2))
    together()
    it = iter(loader)
    while a.swarm.epoch < 6:
        batches = [next(it), next(it)]
        items = a.gather(sum(b["labels"][:, 1:].ne(-100).sum() for b in batches)).sum().item()
        for b in batches:
            a.backward(model(**b, num_items_in_batch=items).loss * a.gradient_accumulation_steps * a.num_processes)
        time.sleep(0.3)
        opt.step()
        opt.zero_grad()


def play():
    loop = accelerated if "--accelerate" in sys.argv else plain
    with Run(llama(), target=48) as run:
        for it in [run.start(loop, "ada", ranks=1 if CONTROL else 2), run.start(loop, "bob")]:
            if it.wait() and it.was_refused():
                return False, "refused: " + it.error()
        found = run.check()
        print(
            "weight over tokens:",
            [round(it["weight"] / int((LABELS[it["rows"]][:, 1:] != -100).sum()), 2) for it in found],
        )
        print("warnings:", sum(it.log().count("UserWarning") for it in run.volunteers))
        return summary(found)


main(play)
