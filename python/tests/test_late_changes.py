"""A model that is changed after it has joined is refused or warned of, as it would have been before."""

import pytest
import swarmstep
import torch
from torch import nn
from torch.nn.utils import parametrizations, prune


@pytest.fixture
def joined(office):
    office.init(model := nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2), nn.Linear(2, 1).requires_grad_(False)))
    optimizer = office.first(model)
    step(model, optimizer)
    return model, optimizer


def step(model, optimizer):
    model(torch.rand(2)).sum().backward()
    optimizer.step(samples=16)


def test_a_layer_that_is_frozen_is_refused(joined):
    model, optimizer = joined
    model[0].requires_grad_(False)
    with pytest.raises(swarmstep.ModelMismatchError, match=r"0\.bias.* is frozen here and trained in the run"):
        step(model, optimizer)
    assert optimizer.epoch == 1


def test_but_not_if_it_has_its_gradient_already_even_one_of_zeros(joined):
    model, optimizer = joined
    model(torch.zeros(2)).sum().backward()
    model[0].requires_grad_(False)
    optimizer.step(samples=16)
    assert optimizer.epoch == 2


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
