"""A loop that has gone wrong, or keeps PyTorch's habits, is told so, and why."""

import pytest
import swarmstep
import torch
from runs import wait_until
from torch import nn
from torch.utils.data import DataLoader

DATA = torch.rand(256, 1)


@pytest.mark.parametrize(("value", "are_finite"), [(float("nan"), False), (1e12, True)])
def test_a_peer_whose_gradients_are_all_refused_is_told_why_until_they_are_sound(office, value, are_finite):
    office.init(1)
    peer = office.first()

    def warnings_after(gradient):
        peer.step([gradient], 16)
        return peer.status()["warnings"]

    wait_until(lambda: {"kind": "unsound_gradients", "are_finite": are_finite} in warnings_after(value))
    wait_until(lambda: not warnings_after(1) and peer.epoch > 0)


def test_a_run_that_saves_nothing_and_then_stands_still_warns_of_both(office):
    office.init(1, checkpoint_every=1)
    peer = office.first()
    while peer.epoch < 8:
        peer.step([1], 16)
    wait_until(lambda: {warning["kind"] for warning in peer.status()["warnings"]} == {"standstill", "not_saved"})


def test_a_parameter_that_only_the_run_has_frozen_is_named(office):
    office.init(nn.Linear(1, 1), frozen=["bias"])
    with pytest.warns(UserWarning, match="bias is frozen in the run and not here"):
        office.first(nn.Linear(1, 1))


def test_the_calls_that_pytorchs_optimizers_take_are_refused_with_what_to_do(office):
    model = nn.Linear(1, 1)
    office.init(model)
    for parameters in (model.parameters(), [{"params": model.parameters(), "lr": 0.1}]):
        with pytest.raises(TypeError, match="pass the model itself"):
            swarmstep.Optimizer(parameters, folder=office.first_folder)
    with pytest.raises(TypeError, match=r"'lr' is not among .* TOML file"):
        office.first(model, lr=0.1)


@pytest.mark.parametrize("method", ["step", "sampler", "skip", "weigh"])
def test_a_loop_that_runs_its_own_backward_pass_is_told_how_to_upgrade(office, method):
    office.init(model := nn.Linear(1, 1))
    with pytest.raises(swarmstep.SwarmstepError, match=r"minimize\(loss, data, batch_size\).*CHANGELOG"):
        getattr(office.first(model), method)(DATA, 4)


def mean(model, batch):
    return model(batch).mean()


@pytest.mark.parametrize(
    ("loss", "reason"),
    [
        (mean, "what it is the mean of"),
        (lambda model, batch: (model(batch), len(batch)), "one value"),
        (lambda model, batch: (mean(model, batch).item(), len(batch)), "one value"),
        (lambda model, batch: (mean(model, batch), batch > 0), "one number"),
        (lambda model, batch: (mean(model, batch), "4"), "what it is the mean of"),
        (lambda model, batch: (mean(model, batch), -1), "cannot be -1"),
        (lambda model, batch: (mean(model, batch), torch.tensor(torch.nan)), "cannot be nan"),
        (lambda _, batch: (mean(nn.Linear(1, 1), batch), len(batch)), "no gradient for any trained parameter"),
        (lambda model, batch: (mean(model, batch) * torch.nan, len(batch)), "no finite loss"),
        (lambda *_: None, "left out"),
    ],
)
def test_a_loss_function_that_returns_something_else_is_told_at_once_and_another_may_be_tried(office, loss, reason):
    office.init(model := nn.Linear(1, 1), rows=len(DATA))
    optimizer = office.first(model)
    with pytest.raises(swarmstep.LossError, match=reason):
        optimizer.minimize(loss, DATA, 4)
    next(optimizer.minimize(lambda *given: (mean(*given), len(given[1])), DATA, 16))
    assert optimizer.epoch == 1


def test_so_is_a_call_of_minimize_with_other_arguments_than_it_takes(office):
    office.init(model := nn.Linear(1, 1), rows=len(DATA))
    optimizer = office.first(model)
    for arguments, keywords, kind, reason in [
        ((DATA, mean, 4), {}, TypeError, "the loss comes first"),
        ((mean, DataLoader(DATA, 4), 4), {}, TypeError, "not a DataLoader"),
        ((mean, DATA, 4), {"shuffle": True}, TypeError, "the swarm chooses the rows"),
        ((mean, DATA, 4), {"in_order": False}, TypeError, "the swarm chooses the rows"),
        ((mean, iter(DATA), 4), {"num_workers": 2}, TypeError, "IterableDataset"),
        ((mean, DATA, 0), {}, ValueError, "at least one row"),
        ((mean, DATA, 4), {"loss_scale": 0}, ValueError, "at least 1"),
        ((mean, DATA, 10**6), {}, swarmstep.DataSetError, "at most 1024"),
        ((mean, DATA[:100], 4), {}, swarmstep.DataSetError, "100"),
    ]:
        with pytest.raises(kind, match=reason):
            optimizer.minimize(*arguments, **keywords)
