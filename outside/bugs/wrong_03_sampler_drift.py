"""WRONG 3. A loop that leaves a batch out with `continue` is never stopped, though docs/python.md says that it is.

From then on the seals name rows that were not trained on, and with batches of two sizes each gets the other's
weight. The gradient of a row is one-hot here, so each epoch's step shows which rows were really in it, and with
what weight.
"""

import torch
from rig_users import Run, swarmstep, verdict
from torch.utils.data import DataLoader

ROWS, EPOCHS, faults = 4096, 10, []


def trial(name, sizes, is_left_out):
    model, data = torch.nn.Linear(ROWS, 1, bias=False), torch.arange(ROWS)
    run = Run(model, target_samples=256, rows=ROWS)
    with swarmstep.Optimizer(model, **run.settings()) as optimizer:
        before, wrong, weights = model.weight.detach().clone(), 0, set()
        try:
            for number, rows in enumerate(DataLoader(data, batch_sampler=optimizer.sampler(data, sizes)), 1):
                if is_left_out(number):
                    continue
                (-model.weight[0, rows].mean()).backward()
                optimizer.step()
                for seal in filter(lambda seal: seal.samples, optimizer.seals()):
                    real, named = (
                        ((model.weight.detach() - before)[0] * seal.samples).round(decimals=2),
                        torch.zeros(ROWS),
                    )
                    named[optimizer.rows_of(i for one in seal.contributions for i in one.ids)] = 1
                    before, wrong = model.weight.detach().clone(), wrong + (not torch.equal(real, named))
                    weights |= {round(weight, 2) for weight in real[real != 0].tolist()}
                if optimizer.epoch >= EPOCHS:
                    break
        except swarmstep.DataSetError:
            return print(f"{name}: step() raised")
    print(
        f"{name}: nothing raised; {wrong} of {EPOCHS} seals name other rows than were trained on; "
        f"rows' weights {sorted(weights)}"
    )
    faults.extend([name] * bool(wrong))


trial("none left out", [2, 16], lambda number: False)
trial("every tenth left out", 8, lambda number: number % 10 == 0)
trial("only the third left out", [2, 16], lambda number: number == 3)
verdict(not faults, f"silently wrong: {faults}")
