"""A loop that may hide a count, or that edits each gradient in its own way, is refused. Its harmless likes are not."""

import copy

import pytest
import swarmstep
import torch
from test_spellings import entropy
from test_tokens import OwnCausal, assert_matches, batches, begin
from torch import nn
from torch.nn.functional import cross_entropy

FRAMES = torch.randn(8, 4, 6, 3, generator=torch.Generator().manual_seed(0))
"""Batches of four rows, for a model with no `Embedding`."""


def errors_and_mask(model, number):
    mask = torch.ones(4, 6)
    mask[0, : number + 1] = 0
    return model(FRAMES[number]).square().sum(2), mask


def take_steps(office, differentiate, **said):
    model, _, optimizer = begin(office, lambda: nn.Linear(3, 3), target_samples=64)
    for number in range(4):
        differentiate(model, number)
        optimizer.step(samples=4, **said)


def backward(loss):
    return lambda model, number: loss(*errors_and_mask(model, number)).backward()


def compiled(loss):
    return torch.compile(loss, backend="aot_eager", fullgraph=True)


def editing(edit):
    def differentiate(model, number):
        model(FRAMES[number]).square().mean().backward()
        edit(model.weight)

    return differentiate


class FusedMean(torch.autograd.Function):
    @staticmethod
    def forward(ctx, errors, mask):
        ctx.save_for_backward(mask / mask.sum())
        return (errors * mask).sum() / mask.sum()

    @staticmethod
    def backward(ctx, coefficient):
        return coefficient * ctx.saved_tensors[0], None


def of_frames(scores, number):
    return cross_entropy(scores.flatten(0, 1), torch.tensor([-100] * number + [1] * (24 - number)))


def detached(model, number):
    scores = model(FRAMES[number])
    of_frames(leaf := scores.detach().requires_grad_(), number).backward()
    scores.backward(leaf.grad)


def by_func(model, number):
    model.weight.grad = torch.func.grad(lambda it: of_frames(FRAMES[number] @ it, number))(model.weight.detach())


def on_a_copy(model, number):
    of_frames((other := copy.deepcopy(model))(FRAMES[number]), number).backward()
    model.weight.grad = other.weight.grad


def with_a_look_at_another_batch(model, number):
    for at in (7, number):
        [model.weight.grad] = torch.autograd.grad(of_frames(model(FRAMES[at]), at), model.weight)


def replayed(model, number):
    if number:
        model.weight.grad.numpy().fill(1)
    else:
        of_frames(model(FRAMES[0]), 0).backward()


REFUSED = {
    "a constant divides first": backward(lambda errors, mask: (errors * mask).sum() / 0.693 / int(mask.sum())),
    "a whole one does": backward(lambda errors, mask: (errors * mask).sum() / torch.tensor(2) / mask.sum()),
    "a mean over a mean": backward(lambda errors, mask: (errors * mask).mean() / mask.mean()),
    "the same, compiled": backward(compiled(lambda errors, mask: (errors * mask).mean() / mask.mean())),
    "times a fraction": backward(lambda errors, mask: (errors * mask).sum() * (1 / mask.sum())),
    "divided first": backward(lambda errors, mask: (errors / mask.sum() * mask).sum()),
    "weights that add up to 1": backward(lambda errors, mask: (mask / mask.sum() * errors).sum()),
    "weights whose mean is 1": backward(lambda errors, mask: (errors * (mask / mask.mean())).mean()),
    "and then no NaN": backward(lambda errors, mask: (errors * (mask / mask.mean())).where(~errors.isnan(), 0).mean()),
    "divided and selected": backward(lambda errors, mask: (errors / mask.sum())[mask > 0].sum()),
    "divided and filled": backward(lambda errors, mask: (errors / mask.sum()).masked_fill(mask == 0, 0).sum()),
    "two terms": backward(lambda errors, mask: (errors.mean() + errors.sqrt().mean()) / mask.mean()),
    "compiled weights": backward(compiled(lambda errors, mask: (mask / mask.sum() * errors).sum())),
    "compiled, divided first": backward(compiled(lambda errors, mask: (errors / mask.sum() * mask).sum())),
    "kept dimensions": backward(lambda errors, mask: (errors * mask / mask.sum((0, 1), keepdim=True)).sum()),
    "a dot": backward(lambda errors, mask: errors.flatten().dot((mask / mask.sum()).flatten())),
    "fused": backward(FusedMean.apply),
    "detached": detached,
    "torch.func": by_func,
    "on a copy": on_a_copy,
    "a look at another batch": with_a_look_at_another_batch,
    "replayed": replayed,
    "clipped by norm": editing(lambda it: it.grad.data.mul_(0.01 / it.grad.norm())),
    "clipped by value": editing(lambda it: it.grad.clamp_(-0.01, 0.01)),
    "replaced by its sign": editing(lambda it: setattr(it, "grad", it.grad.sign())),
}


@pytest.mark.parametrize("name", REFUSED)
def test_it_is_refused(office, name):
    with pytest.raises(swarmstep.WeightError, match=r"step\(weight=N\)"):
        take_steps(office, REFUSED[name])


@pytest.mark.parametrize("name", ["a mean over a mean", "torch.func", "replaced by its sign"])
def test_a_weight_is_the_way_out(office, name):
    take_steps(office, REFUSED[name], weight=20)


ACCEPTED = {
    "masked": backward(lambda errors, mask: (errors * mask).mean()),
    "a mean for each row": backward(lambda errors, mask: (errors * (mask / mask.sum(1, keepdim=True) / 4)).sum()),
    "weights of the rows' own": backward(lambda errors, mask: (errors * errors.detach()).mean()),
    "a term on a schedule": backward(lambda errors, mask: errors.mean() + int(mask.sum()) * errors.sqrt().mean()),
    "a root": backward(lambda errors, mask: errors.mean().sqrt()),
    "a compiled root": backward(compiled(lambda errors, mask: errors.mean().sqrt())),
    "a root of compiled code": backward(lambda errors, mask: compiled(lambda it: it.mean())(errors).sqrt()),
    "a ratio": backward(lambda errors, mask: (errors * mask).sum() / errors.sum()),
    "a divided gradient": editing(lambda it: it.grad.div_(3)),
    "a masked gradient": editing(lambda it: it.grad.triu_()),
}


@pytest.mark.parametrize("name", ACCEPTED)
def test_a_loop_that_hides_no_count_is_not_refused(office, name):
    take_steps(office, ACCEPTED[name])


@pytest.mark.filterwarnings("error:.*as under any accumulation")
@pytest.mark.parametrize("shares", [(0.1, 0.4, 0.2, 0.3), (1, 0.4, 1, 0.3), (0.4, 1, 0.3, 1)])
def test_mixup_may_have_any_loss(office, shares):
    def differentiate(model, number):
        errors, share = errors_and_mask(model, number)[0], shares[number]
        (errors.mean() if share == 1 else share * errors.mean() + (1 - share) * errors.sqrt().mean()).backward()

    take_steps(office, differentiate)


def test_a_count_that_hides_in_one_of_several_terms_brings_a_warning(office):
    def differentiate(model, number):
        errors, mask = errors_and_mask(model, number % 2)
        ((errors * mask).mean() / mask.mean() + errors.mean()).backward()

    with pytest.warns(UserWarning, match="as under any accumulation"):
        take_steps(office, differentiate)


def test_a_second_look_at_a_loss_does_not_count_its_labels_again(office):
    model, reference, optimizer = begin(office, OwnCausal)
    loader = batches(optimizer)
    while optimizer.epoch < 2:
        loss = entropy(model, rows := next(loader))
        for _ in rows:
            [model.table.weight.grad] = torch.autograd.grad(loss, model.table.weight, retain_graph=True)
        optimizer.step()
    assert_matches(model, reference, optimizer, entropy)
