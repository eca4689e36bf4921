"""Loops and models that still train differently from one process. Each test is expected to fail."""

import copy

import pytest
import torch
import transformers
from runs import KnownIssue
from test_buffers import SLOW_SGD, Centred
from test_tokens import OwnCausal, batches, begin, bert, loss_of, replay
from torch import nn

pytestmark = pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 60: it differs from one process")


def expect_equal(ours, one_process):
    if not all(torch.allclose(one, other, atol=1e-5, rtol=0) for one, other in zip(ours, one_process, strict=True)):
        raise KnownIssue("one process ends with other values")


def train_and_compare(office, build, loss, clip_norm=None):
    model, reference, optimizer = begin(office, build)
    for rows in batches(optimizer):
        loss(model, rows).backward()
        if clip_norm:
            model.table.weight.grad *= min(1, clip_norm / model.table.weight.grad.norm())
        optimizer.step()
        if optimizer.epoch >= 2:
            break
    replay(reference, optimizer, optimizer.seals(), loss, clip_norm)
    expect_equal(model.parameters(), reference.parameters())


def test_a_loop_that_clips_each_batch_with_its_own_code_gets_the_clipped_mean(office):
    train_and_compare(office, OwnCausal, loss_of, clip_norm=0.05)


@pytest.mark.filterwarnings("ignore:.*means over different numbers of labels")
def test_a_loss_that_adds_means_over_different_counts_has_the_exact_gradient(office):
    def loss(model, rows):
        return loss_of(model, rows, next_sentence_label=torch.as_tensor(rows) % 2)

    train_and_compare(office, lambda: bert(transformers.BertForPreTraining), loss)


def test_a_queue_that_each_batch_overwrites_is_not_averaged(office):
    class Remembering(nn.Linear):
        def forward(self, rows):
            self.keys.copy_(rows)
            return super().forward(rows).square().mean()

    model = Remembering(3, 1)
    model.register_buffer("keys", torch.zeros(4, 3))
    office.init(model, SLOW_SGD)
    alone, optimizer = copy.deepcopy(model), office.first(model)
    while optimizer.epoch < 2:
        alone(rows := torch.rand(4, 3))
        model(rows).backward()
        optimizer.step(samples=8)
    expect_equal([model.keys], [alone.keys])


@pytest.mark.filterwarnings("ignore:row is not in the run", "ignore:.*centre changes here")
def test_a_newcomer_gets_a_changing_buffer_that_is_not_persistent(office):
    model, newcomer = Centred(torch.zeros(2)), Centred(torch.zeros(2))
    office.init(model)
    optimizer = office.first(model)
    while optimizer.epoch < 2:
        model(torch.rand(4, 2)).sum().backward()
        optimizer.step(samples=16)
    office.join("ada", optimizer.address, newcomer)
    expect_equal([newcomer.centre], [model.centre])
