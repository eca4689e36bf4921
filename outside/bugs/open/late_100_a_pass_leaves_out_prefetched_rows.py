"""A lone trainer with 4 loader workers leaves its loop every 25 steps, as if to validate, and begins the loader again.
The batches that were drawn ahead count as used, so a pass ends with a quarter of the rows unseen, and rows repeat early.
docs/python.md: on 100 targets of rows "a pass uses 98 to 99% of the rows". The control ends each round with batches=25."""

from itertools import islice

import rig_python as rig
import torch
from torch.utils.data import DataLoader, TensorDataset

ROWS = 6400
torch.manual_seed(0)
model, data = torch.nn.Linear(8, 1), TensorDataset(torch.randn(ROWS, 8), torch.randn(ROWS, 1))


def work(folder):
    rig.init(folder, model, rows=ROWS, target_samples=64)
    counted, wanted = [], ROWS * 98 // 100
    with rig.join(folder, 0, model) as optimizer:
        sampler = optimizer.sampler(data, 8, batches=25 if rig.CONTROL else None)
        loader = DataLoader(data, batch_sampler=sampler, num_workers=4, multiprocessing_context="fork")
        while len(counted) < wanted:
            for x, y in islice(loader, 25):
                (model(x) - y).square().mean().backward()
                optimizer.step()
            counted += [
                row for seal in optimizer.seals() for it in seal.contributions for row in optimizer.rows_of(it.ids)
            ]
    seen = set()
    first = next((at for at, row in enumerate(counted) if row in seen or seen.add(row)), len(counted))
    share = len(set(counted[:wanted])) / ROWS
    rig.end(
        int(share < 0.96),
        f"rows repeat once {first / ROWS:.0%} have counted; 98% of the set's length has {share:.0%} of its rows",
    )


rig.guarded(work)
