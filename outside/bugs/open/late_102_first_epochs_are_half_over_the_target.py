"""A quick trainer joins a run whose other peer is a `Peer` that does not step. With no failure, its first epochs often have three
contributions of half the target each, and BatchNorm counts only the target's batches. An epoch should be at most a tenth
over, plus a batch for each peer. It plays 8 runs. In the control the trainer takes 50 ms for a batch."""

import time

import rig_connectors as rig
import swarmstep
import torch

TARGET, BATCH, RUNS = 24, 2, 8
MOST = TARGET * 1.1 + 2 * BATCH


def make():
    return torch.nn.Sequential(torch.nn.BatchNorm1d(rig.WIDTH), torch.nn.Linear(rig.WIDTH, 1))


def volunteer():
    model, settings = make(), rig.joining()
    optimizer = swarmstep.Optimizer(model, settings["invitation"], **settings["peer"])
    for rows in optimizer.sampler(rig.TEXT, BATCH):
        model(rig.TEXT[rows].float()).square().mean().backward()
        time.sleep(0.05 * rig.CONTROL)
        optimizer.step()
        if optimizer.epoch >= 3:
            break
    rig.tell(epoch=optimizer.epoch, tracked=int(model[0].num_batches_tracked))


def play():
    over = []
    for _ in range(RUNS):
        with rig.Run(make(), target=TARGET) as run:
            (told,) = run.start(volunteer).finish().told()
            sizes = [[one.samples for one in seal.contributions] for seal in run.seals() if seal.epoch <= told["epoch"]]
            if max(map(sum, sizes)) > MOST:
                over.append(f"{sizes}, with {told['tracked']} batches tracked of {sum(map(sum, sizes)) // BATCH}")
    return bool(
        over
    ), f"{len(over)} of {RUNS} runs had an epoch over {MOST:.1f} samples for a target of {TARGET}: {over[:1]}"


if __name__ == "__main__":
    rig.main(play)
