"""A model that is changed after it has joined is refused or warned of, as it would have been before."""

import pytest
import swarmstep
import torch
from by_hand import hand_in
from torch import nn
from torch.nn.utils import parametrizations, prune


@pytest.fixture
def joined(office):
    office.init(model := nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2), nn.Linear(2, 1).requires_grad_(False)))
    optimizer = office.first(model)
    step(model, optimizer)
    return model, optimizer


def step(model, optimizer):
    hand_in(optimizer, model(torch.rand(2)).sum())


def test_a_layer_that_is_frozen_is_refused(joined):
    model, optimizer = joined
    model[0].requires_grad_(False)
    with pytest.raises(swarmstep.ModelMismatchError, match=r"0\.bias.* is frozen here and trained in the run"):
        step(model, optimizer)
    assert optimizer.epoch == 1


def test_a_layer_that_is_unfrozen_brings_one_warning(joined):
    model, optimizer = joined
    model[2].requires_grad_(True)
    with pytest.warns(UserWarning, match="is frozen in the run and not here") as warned:
        for _ in range(2):
            step(model, optimizer)
    assert len(warned) == 1


@pytest.mark.parametrize("change", [lambda it: prune.l1_unstructured(it, "bias", 0.5), parametrizations.spectral_norm])
def test_a_layer_that_is_pruned_or_parametrized_is_refused(joined, change):
    model, optimizer = joined
    change(model[0])
    with pytest.raises(swarmstep.ModelMismatchError, match="pruned or parametrized"):
        step(model, optimizer)
