"""Loops and models that still train differently from one process. Each test is expected to fail."""

import pytest
import torch
import transformers
from runs import KnownIssue
from test_tokens import OwnCausal, batches, begin, bert, loss_of, replay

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
