"""The gauges by which swarmstep and hivemind are compared read what really happened."""

import torch

from bench.versus.figures import epochs
from bench.versus.model import FEATURES, LEARNING_RATE, Model


def test_the_parameters_tell_the_epoch_and_whose_batches_moved_them():
    model = Model(peers=3, padding_mb=0.001)
    optimizer = torch.optim.SGD(model.parameters(), lr=LEARNING_RATE)
    for batches in [(0, 0), (1, 0)], [(0, 1), (0, 2), (2, 0)]:
        tally, digest = model.tally.detach().clone(), model.digest()
        optimizer.zero_grad()
        for peer, number in batches:
            model.loss(peer, number, torch.randn(4, FEATURES)).backward()
        for parameter in model.parameters():
            parameter.grad /= len(batches)
        optimizer.step()
    assert (model.epoch(), model.batches_since(tally)) == (2, [2, 0, 1])
    assert model.digest() != digest


def test_an_epoch_closes_when_most_loops_have_it_and_a_jump_adds_no_samples():
    def saw(at_s, epoch, after, batches, digest):
        return {"at_s": at_s, "epoch": epoch, "after": after, "batches": batches, "digest": digest}

    notes = [
        [saw(10, 1, 0, [1, 2, 0], "a"), saw(20, 2, 1, [3, 0, 0], "b"), saw(30, 3, 2, [1, 1, 1], "d")],
        [saw(12, 1, 0, [1, 2, 0], "a"), saw(27, 2, 1, [3, 0, 0], "c")],
        [{"at_s": 0, "ready": ""}, saw(25, 2, 0, [4, 2, 0], "b")],
    ]
    closed = epochs(notes, batches=[4, 5, 1], began_s=2)
    assert [(e.took_s, e.samples, e.contributors, e.hashes) for e in closed] == [(10, 14, 2, 1), (13, 12, 1, 2)]
