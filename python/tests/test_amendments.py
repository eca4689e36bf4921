"""Python loops in a run that is amended, paused and ended."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import swarmstep
import torch
from runs import PATIENCE_S, SGD, command, wait_until
from safetensors.torch import load_file
from torch import nn


def amend(office, peer, *words):
    return command("amend", "--dir", office.dir, "--peer", peer.address, "--yes", *words)


def mean_output(model, batch):
    return model(batch).mean(), len(batch)


@pytest.mark.parametrize("workers", [0, 2])
def test_minimize_stops_at_the_end_of_the_schedule_and_leaves_the_last_state_in_the_model(office, workers):
    model, data = nn.Linear(1, 1, bias=False), torch.ones(1000, 1)
    nn.init.zeros_(model.weight)
    schedule = '[schedule]\nwarmup_epochs = 2\nstable_epochs = 3\ndecay = "linear"\ndecay_epochs = 4\n'
    office.init(model, SGD + schedule, rows=1000)
    optimizer = office.first(model)
    for _ in optimizer.minimize(mean_output, data, 8, num_workers=workers):
        pass
    assert optimizer.ended and optimizer.status()["epochs_closed"] == 9
    assert model.weight.item() == -sum([0.5, 1, 1, 1, 1, 0.75, 0.5, 0.25, 0])
    assert list(optimizer.minimize(mean_output, data, 8)) == []


def test_every_step_has_the_rate_the_target_and_the_clipping_that_the_audit_lists(office):
    office.init(4)
    peer = office.first(keep_parameters=True)

    def train():
        while not peer.ended:
            time.sleep(0.05)
            peer.step(np.ones(4, np.float32), 8)

    with ThreadPoolExecutor() as pool, peer:
        training = pool.submit(train)
        amend(office, peer, "--lr", 0.25, "--target-samples", 48, "--clip-norm", 1)
        amend(office, peer, "--end")
        training.result(PATIENCE_S)
        steps = [seal for seal in peer.seals() if seal.contributions]
        with pytest.raises(swarmstep.RunEndedError):
            peer.skip()
    since = json.loads(command("audit", office.first_folder, "--json"))["amendments"][0]["since"]
    assert steps[0].epoch < since < steps[-1].epoch
    moves = -np.diff([0.0] + [seal.parameters[0] for seal in steps])
    np.testing.assert_allclose(moves, [1 if seal.epoch < since else 0.25 / 2 for seal in steps], atol=1e-3)
    assert all(seal.samples >= 48 for seal in steps if seal.epoch >= since)
    assert peer.parameters[0] == steps[-1].parameters[0]


@pytest.mark.parametrize("kind", ["adamw", "muon"])
def test_trainers_wait_through_a_pause_and_all_finish_with_the_saved_checkpoint(office, kind):
    models = [nn.Sequential(nn.Linear(16, 32), nn.Linear(32, 32), nn.Linear(32, 1)) for _ in range(3)]
    data = torch.randn(4000, 16)
    office.init(models[0], f'[optimizer]\nkind = "{kind}"\n', rows=4000, staleness=1, checkpoint_every=100_000)
    first = office.first(models[0])

    def loss(model, batch):
        return (model(batch) - batch.sum(1, True).sin()).pow(2).mean(), len(batch)

    def train(model, name=None):
        optimizer = office.join(name, first.address, model) if name else first
        for _ in optimizer.minimize(loss, data, 2):
            time.sleep(0.1)
        return optimizer

    pool = ThreadPoolExecutor()
    loops = [pool.submit(train, models[0]), pool.submit(train, models[1], "ada")]
    wait_until(lambda: first.status()["peers_online"] == 2 and first.epoch > 2)
    amend(office, first, "--pause")
    wait_until(lambda: first.status()["phase"] == "paused")
    closed = first.status()["epochs_closed"]
    loops.append(pool.submit(train, models[2], "ben"))
    wait_until(lambda: first.status()["peers_online"] == 3)
    amend(office, first, "--resume", "--cool-down", 30, "--codec", "int8")
    for optimizer in [loop.result(PATIENCE_S) for loop in loops]:
        assert optimizer.ended and optimizer.status()["epochs_closed"] == closed + 30
        assert optimizer.saved == optimizer.epoch
    command("export", office.folder / "last.safetensors", "--dir", office.first_folder)
    for model in models:
        torch.testing.assert_close(
            dict(model.state_dict()), load_file(office.folder / "last.safetensors"), rtol=0, atol=0
        )
