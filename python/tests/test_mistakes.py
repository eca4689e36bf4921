"""A loop that has gone wrong, or keeps PyTorch's habits, is told so, and why."""

import pytest
import swarmstep
import torch
from runs import wait_until
from torch import nn


@pytest.mark.parametrize(
    ("mistake", "reason"),
    [
        (lambda loss: (loss * torch.nan).backward() or loss * torch.nan, "the loss is not finite"),
        (lambda loss: loss, "there are no gradients"),
    ],
)
def test_a_loop_whose_batches_are_all_dropped_is_told_why(office, mistake, reason):
    model = nn.Linear(1, 1)
    office.init(model)
    optimizer = office.first(model)
    with pytest.warns(UserWarning, match=reason):
        for _ in range(10):
            optimizer.step(loss=mistake(model(torch.ones(1)).sum()), samples=4)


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
    with pytest.raises(TypeError, match=r"step\(loss=loss\)"):
        office.first(model).step(torch.ones(()))
