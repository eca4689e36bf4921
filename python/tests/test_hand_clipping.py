"""Clipping by hand is refused wherever a loop does it. Edits that commute with the mean are not."""

import pytest
import swarmstep
import torch
from dry_optimizer import DryOptimizer
from torch import nn

CLIPS = {
    "by norm": lambda gradient, *_: gradient * min(1, 0.07 / gradient.norm()),
    "by value": lambda gradient, *_: gradient.clamp(-0.01, 0.01) / 3,
    "softly": lambda gradient, *_: (gradient * 10).tanh() / 10,
    "to its sign": lambda gradient, *_: gradient.sign(),
    "to its largest values": lambda gradient, *_: gradient * (gradient.abs() > gradient.abs().median()),
}
HARMLESS = {
    "not at all": lambda gradient, *_: gradient,
    "divided": lambda gradient, *_: gradient / 3,
    "divided until some underflow": lambda gradient, *_: gradient / 2**8 / 2**9,
    "masked": lambda gradient, *_: gradient.triu(),
    "masked by turns": lambda gradient, _, number: gradient.triu(number % 5 - 2),
    "masked by the weights": lambda gradient, weights, _: gradient * (weights.abs() > 0.1),
    "frozen by turns": lambda gradient, _, number: gradient * (number % 2),
    "on a schedule": lambda gradient, _, number: gradient * min(number + 1, 30 - number) / 17,
    "row by row": lambda gradient, _, number: gradient * torch.linspace(0.1, 1, 12).to(gradient) ** (number / 9),
    "centred": lambda gradient, *_: gradient - gradient.mean(1, keepdim=True),
    "symmetric": lambda gradient, *_: (gradient + gradient.T) / 2,
    "with a decay": lambda gradient, weights, _: gradient + 1e-4 * weights,
    "with a decay, and divided": lambda gradient, weights, _: (gradient + 1e-3 * weights) / 3,
    "with a lasso": lambda gradient, weights, _: gradient + 10 * weights.sign(),
}


def in_a_hook(weights, loss, edit):
    loss().backward()


def in_a_hook_while_accumulating(weights, loss, edit):
    for _ in range(2):
        (loss() / 2).backward()


def after_a_look(weights, loss, edit):
    weights.grad = edit(*torch.autograd.grad(loss(), weights))


def before_a_further_pass(weights, loss, edit):
    (loss() / 2).backward()
    weights.grad.copy_(edit(weights.grad))
    (loss() / 2).backward()


def beside_a_weight(weights, loss, edit):
    count = float(torch.rand(())) + 5
    (loss() * count).backward()
    weights.grad.copy_(edit(weights.grad / count))
    return count


PLACES = [in_a_hook, in_a_hook_while_accumulating, after_a_look, before_a_further_pass, beside_a_weight]


def train(place, edit, dtype=torch.float32, join=DryOptimizer, seed=0):
    def edited(gradient):
        return edit(gradient, model.weight.detach(), number)

    def loss():
        return model(torch.randn(4, 12, dtype=dtype)).float().square().mean()

    torch.manual_seed(seed)
    model = nn.Linear(12, 12).to(dtype)
    if "hook" in place.__name__:
        model.weight.register_hook(edited)
    with join(model) as optimizer:
        for number in range(28):  # noqa: B007
            optimizer.step(samples=4, weight=place(model.weight, loss, edited))


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("name", CLIPS)
def test_clipping_is_refused(name, place):
    with pytest.raises(swarmstep.WeightError, match="clip_norm"):
        train(place, CLIPS[name])


@pytest.mark.parametrize("place", PLACES)
def test_a_real_optimizer_refuses_it(office, place):
    def join(model):
        office.init(model, target_samples=32)
        return office.first(model)

    with pytest.raises(swarmstep.WeightError, match="clip_norm"):
        train(place, CLIPS["by norm"], join=join)


def test_evening_out_accumulated_batches_is_not_taken_for_clipping(office):
    torch.manual_seed(0)
    office.init(experts := nn.ModuleList(nn.Linear(4, 4) for _ in range(2)), target_samples=4096)
    optimizer = office.first(experts)
    for _ in range(40):
        for expert in experts:
            labels = torch.tensor([1] * int(torch.randint(1, 30, ())))
            (nn.functional.cross_entropy(expert(torch.randn(len(labels), 4)), labels) / 2).backward()
        optimizer.step(samples=4, batches=2)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
@pytest.mark.parametrize("name", HARMLESS)
def test_a_harmless_edit_is_not_refused(name, dtype):
    for place in PLACES:
        train(place, HARMLESS[name], dtype)


def test_a_look_at_one_layers_gradient_is_no_part_of_the_one_that_is_assigned():
    with DryOptimizer(model := torch.nn.Linear(8, 8)) as optimizer:
        for factor in (1.0, 2.7, 0.3, 1.9, 0.6, 2.3, 0.2, 1.4):
            loss = model(torch.randn(4, 8)).square().mean()
            torch.autograd.grad(loss, model.bias, retain_graph=True)
            model.weight.grad, model.bias.grad = torch.autograd.grad(loss * factor, [model.weight, model.bias])
            assert optimizer.step(samples=4, weight=4) == 4
