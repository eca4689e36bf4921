"""Loops and models that still train differently from one process. Each test is expected to fail."""

from contextlib import suppress

import pytest
import torch
import transformers
from runs import KnownIssue
from swarmstep import WeightError, edits
from test_hand_clipping import in_a_hook, train
from test_products import expect_refusal
from test_tokens import INPUTS, LABELS, OwnCausal, batches, begin, bert, loss_of, replay

pytestmark = pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 60: it differs from one process")


def expect_equal(ours, one_process):
    if not all(torch.allclose(one, other, atol=1e-5, rtol=0) for one, other in zip(ours, one_process, strict=True)):
        raise KnownIssue("one process ends with other values")


def train_and_compare(office, build, loss, clip_norm=None, may_be_refused=False):
    model, reference, optimizer = begin(office, build)
    if clip_norm:
        model.table.weight.register_hook(lambda it: it * min(1, clip_norm / it.norm()))
    for rows in batches(optimizer):
        loss(model, rows).backward()
        try:
            optimizer.step()
        except WeightError as error:
            if not may_be_refused:
                raise
            raise KnownIssue("it is refused, and does not train") from error
        if optimizer.epoch >= 2:
            break
    replay(reference, optimizer, optimizer.seals(), loss, clip_norm)
    expect_equal(model.parameters(), reference.parameters())


@pytest.mark.filterwarnings("ignore:.*means over different numbers of labels")
def test_a_loss_that_adds_means_over_different_counts_has_the_exact_gradient(office):
    def loss(model, rows):
        return loss_of(model, rows, next_sentence_label=torch.as_tensor(rows) % 2)

    train_and_compare(office, lambda: bert(transformers.BertForPreTraining), loss)


def test_a_hook_that_clips_each_row_of_a_gradient_is_refused():
    with suppress(WeightError):
        train(in_a_hook, lambda gradient, *_: gradient.renorm(2, 0, 0.01))
        raise KnownIssue("it is not refused")


def test_a_small_edit_through_an_array_from_before_the_optimizer_costs_its_batch(office, monkeypatch, recwarn):
    monkeypatch.setattr(edits, "ALWAYS_READ_VALUES", 0)
    office.init(model := torch.nn.Linear(64, 64), target_samples=4096)
    array, optimizer = model.weight.detach().numpy(), office.first(model)
    for change in [0] * edits.FIRST_STEPS + [1, 0]:
        before = array[0, 1]
        array[0, 1] += change
        model(torch.rand(1, 64)).square().mean().backward()
        optimizer.step(samples=1)
        array[0, 1] = before
    if not any("they are restored" in str(it.message) for it in recwarn):
        raise KnownIssue("the edit is not noticed")


def test_a_loop_that_clips_each_batch_in_a_hook_gets_the_clipped_mean(office):
    train_and_compare(office, OwnCausal, loss_of, clip_norm=0.05, may_be_refused=True)


def test_a_mean_over_tokens_that_compiled_code_writes_as_a_product_does_too(office):
    @torch.compile(backend="aot_eager", fullgraph=True)
    def product(scores, mask):
        return (scores.square() * (mask / mask.sum())[..., None]).sum()

    train_and_compare(
        office,
        OwnCausal,
        lambda model, rows: product(model.table(INPUTS[rows]), LABELS[rows] >= 0),
        may_be_refused=True,
    )


def test_clipping_what_autograd_returns_is_refused(office):
    def differentiate(number):
        [gradient] = torch.autograd.grad(model(torch.full((4, 3), float(number))).mean(), model.weight)
        model.weight.grad = gradient.clamp(-0.01, 0.01)

    expect_refusal(office, model := torch.nn.Linear(3, 3), differentiate)
