"""The checks of a loss read rows as the program's own loader does, and leave its data and its streams as they were."""

import itertools
import os
import resource

import lightning
import numpy as np
import pytest
import torch
from runs import ON_LOOPBACK
from swarmstep.frameworks.lightning import Trainer
from swarmstep.training import learner
from swarmstep.training.objective import is_experimenting
from torch import nn
from torch.utils.data import DataLoader, Dataset, IterableDataset, default_collate, get_worker_info

ROWS = 512
POINTS = torch.randn(ROWS, 4, generator=torch.Generator().manual_seed(0))


def squares(model, batch):
    return model(batch[0]).square().mean(), len(batch[0])


class ForWorkers(Dataset):
    """As one that opens its file in `worker_init_fn`."""

    opened_in = None

    def __len__(self):
        return ROWS

    def __getitem__(self, at):
        assert self.opened_in == os.getpid()
        return POINTS[at], at


def open_it(_worker):
    get_worker_info().dataset.opened_in = os.getpid()


def collate_in_a_worker(rows):
    assert get_worker_info() is not None
    return default_collate(rows)


@pytest.mark.parametrize("persistent_workers", [False, True])
def test_only_the_programs_workers_read_and_collate_and_trials_between_batches_mix_up_no_rows(
    office, monkeypatch, persistent_workers
):
    monkeypatch.setattr(learner, "TIME_PER_TRIAL", 0)
    office.init(model := nn.Linear(4, 2), rows=ROWS)
    loading = {"num_workers": 2, "worker_init_fn": open_it, "persistent_workers": persistent_workers}
    it = learner.Learner(office.first(model), squares, ForWorkers(), 4, collate=collate_in_a_worker, **loading)
    for _ in range(2):
        batches = [(it.learn(drawn), drawn)[1] for drawn in it.batches(7)]
        assert len(batches) == 7 and all(drawn.batch[1].tolist() == list(drawn.ids.rows) for drawn in batches)


def test_so_it_is_under_a_framework(office):
    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = nn.Linear(4, 2)

        def training_step(self, batch):
            return squares(self.net, batch)[0]

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    office.init(module := Module(), rows=ROWS)
    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "accelerator": "cpu"}
    trainer = Trainer(peer=ON_LOOPBACK | {"folder": office.first_folder}, until_epoch=1, **quiet)
    trainer.fit(module, DataLoader(ForWorkers(), 4, num_workers=1, worker_init_fn=open_it))
    with trainer.swarm:
        assert trainer.swarm.epoch >= 1


def numbered():
    return ({"point": POINTS[at % ROWS], "number": at} for at in itertools.count())


def popping(rows):
    return torch.stack([it.pop("point") for it in rows]), [it.pop("number") for it in rows]


def test_a_streams_collate_may_use_up_its_rows(office, monkeypatch):
    monkeypatch.setattr(learner, "TIME_PER_TRIAL", 0)
    office.init(model := nn.Linear(4, 2))
    losses = itertools.islice(office.first(model).minimize(squares, numbered(), 8, collate=popping), 12)
    assert sum(it is not None for it in losses) == 12


def test_each_call_goes_on_in_an_iterator_where_the_last_one_stopped(office):
    def noting(model, batch):
        used.extend([] if is_experimenting() else batch[1])
        return squares(model, batch)

    office.init(model := nn.Linear(4, 2))
    optimizer, stream, used = office.first(model), numbered(), []
    for _ in range(5):
        list(itertools.islice(optimizer.minimize(noting, stream, 8, collate=popping), 2))
    assert used == list(range(80))


class Triples(IterableDataset):
    def __iter__(self):
        while True:
            yield torch.randn(4), torch.zeros(1), torch.zeros(1)


def test_a_streams_workers_do_not_send_each_tensor_with_a_descriptor(office):
    office.init(model := nn.Linear(4, 2), target_samples=256)
    optimizer, limits = office.first(model), resource.getrlimit(resource.RLIMIT_NOFILE)
    office.cleanup.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
    resource.setrlimit(resource.RLIMIT_NOFILE, (len(os.listdir("/dev/fd")) + 256, limits[1]))
    losses = list(itertools.islice(optimizer.minimize(squares, Triples(), 256, num_workers=2), 4))
    assert np.isfinite(losses).all()
