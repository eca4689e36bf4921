"""An edit of the parameters that is undone costs the batches that it has touched, and no others."""

import copy
from unittest.mock import Mock

import pytest
import torch
from swarmstep import edits


@pytest.fixture
def large(office, monkeypatch):
    """A model that is not compared at every step, its optimizer, and what takes one of an epoch's eight steps."""
    monkeypatch.setattr(edits, "ALWAYS_READ_VALUES", 0)
    office.init(model := torch.nn.Linear(64, 64), target_samples=16, staleness=1)
    optimizer = office.first(model)

    def step():
        model(torch.rand(2, 64)).square().mean().backward()
        optimizer.step(samples=2)

    for _ in range(edits.FIRST_STEPS + 1):
        step()
    return model, optimizer, step


def test_one_value_that_is_edited_through_numpy_is_noticed_by_its_step(large):
    model, _, step = large
    model.weight.detach().numpy()[0, 1] += 1
    with pytest.warns(UserWarning, match="they are restored"):
        step()


@pytest.mark.parametrize("swap", [lambda it, new: it.data.copy_(new), lambda it, new: setattr(it, "data", new)])
def test_a_sum_that_leaves_while_other_weights_are_swapped_in_counts(large, swap):
    model, optimizer, step = large
    sums, node = optimizer._sums, Mock()
    while not node.deliver_sum.called:
        step()
        # The moment of a cut is the node's choice, so a stand-in makes it.
        with sums.lock:
            for key in [key for key, it in sums._sums.items() if not it.is_compared]:
                swap(model.weight, torch.zeros(64, 64))
                node.cut_sum.return_value, cutting = key, copy.copy(sums)
                cutting._node = node
                cutting._deliver()
    assert node.deliver_sum.call_args.args[0] and not node.count_dropped.called
