"""A run that resumes an export, as a PyTorch loop sees it."""

import shutil

import pytest
import torch
from runs import Office, command
from torch import nn

RULES = '[optimizer]\nlr = 0.1\n[schedule]\nwarmup_epochs = 2\ndecay = "linear"\ndecay_epochs = 50\n'
DATA = torch.arange(1000)


def train(model, optimizer, last_epoch):
    """Gives the parameters at each epoch, and the learning rate for each tag. Every gradient is 1."""
    states, rates = {}, {}
    batches = optimizer.minimize(lambda model, batch: (model.weight.sum(), len(batch)), DATA, 4)
    while True:
        states[optimizer.epoch] = model.weight.detach().clone()
        rates[optimizer.tag] = optimizer.param_groups[0]["lr"]
        if optimizer.epoch >= last_epoch:
            return states, rates
        next(batches)


@pytest.mark.parametrize("staleness", [0, 1])
def test_the_epochs_the_rates_and_the_parameters_go_on_as_in_the_run_that_was_exported(office, tmp_path, staleness):
    keys = {"rows": len(DATA), "staleness": staleness, "codec": "f32"}
    model, export = nn.Linear(3, 2, bias=False), tmp_path / "export.safetensors"
    office.init(model, RULES, **keys)
    with office.first(model) as optimizer:
        train(model, optimizer, 3)
    command("export", export, "--dir", office.first_folder, "--offline", "--optimizer")
    with office.first(model) as optimizer:
        begun = optimizer.epoch
        states, rates = train(model, optimizer, begun + 4)

    resumed, model = Office(tmp_path / "resumed", office.cleanup), nn.Linear(3, 2, bias=False)
    resumed.folder.mkdir()
    shutil.copy(export, resumed.folder)
    resumed.init(model, RULES, weights=export.name, resume=True, **keys)
    optimizer = resumed.first(model)
    assert optimizer.epoch == begun >= 3
    new_states, new_rates = train(model, optimizer, begun + 4)
    shared = states.keys() & new_states.keys()
    assert len(shared) >= 3 and all(torch.equal(states[epoch], new_states[epoch]) for epoch in shared)
    assert min(new_rates) == begun + 1 and all(new_rates[tag] == rates[tag] for tag in rates.keys() & new_rates.keys())
