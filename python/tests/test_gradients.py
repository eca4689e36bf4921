"""Loops that keep, assign or clip their gradient tensors train as they would in one process."""

import warnings

import pytest
import torch
import transformers
from torch import nn
from torch.nn.utils import clip_grad_norm_, clip_grad_value_
from torch.utils.data import DataLoader


def begin(office, **keys):
    """Two parameters at zero. Each step of 16 samples is an epoch."""
    model = nn.ParameterDict({name: torch.zeros(2) for name in ("a", "b")})
    office.init(model, codec="f32", **keys)
    return model, office.first(model)


def values(model):
    return [parameter[0].item() for parameter in model.values()]


@pytest.mark.parametrize("write", [lambda kept: kept.fill_(1), lambda kept: kept.numpy().fill(1)], ids=["op", "replay"])
def test_a_loop_may_refill_the_tensors_of_its_first_backward_pass(office, write):
    model, optimizer = begin(office)
    model["a"].sum().backward()
    kept = model["a"].grad
    for _ in range(3):
        write(kept)
        optimizer.step(samples=16)
        optimizer.skip()
    assert (values(model), model["a"].grad is kept) == ([-3, 0], True)


@pytest.mark.parametrize("fill", ["backward", "buffer", "grad"])
def test_its_gradients_may_be_views_of_one_flat_buffer(office, fill):
    model, optimizer = begin(office)
    flat = torch.zeros(4)
    model["a"].grad, model["b"].grad = flat.split(2)
    for _ in range(3):
        if fill == "backward":
            (2 * model["a"].sum() + 2 * model["b"].sum()).backward()
            flat /= 2
        elif fill == "buffer":
            flat.fill_(1)
        else:
            for parameter in model.values():
                parameter.grad.copy_(torch.ones(2))
        optimizer.step(samples=16)
    assert values(model) == [-3, -3]


def test_a_tensor_that_the_loop_assigns_is_not_overwritten_and_counts_only_when_assigned(office):
    model, optimizer = begin(office)
    constant = torch.ones(2)
    for name in "aba":
        model[name].grad = constant
        optimizer.step(samples=16)
    assert (values(model), constant.tolist()) == ([-2, -1], [1, 1])


@pytest.mark.parametrize("by_model", [False, True])
def test_zero_grad_clears_such_a_tensor_if_it_is_told_to_keep_the_tensors(office, by_model):
    model, optimizer = begin(office)
    model["a"].grad = kept = torch.zeros(2)
    for _ in range(3):
        kept += 1
        optimizer.step(samples=16)
        (model if by_model else optimizer).zero_grad(set_to_none=False)
    assert values(model) == [-3, 0]


def test_a_gradient_is_not_handed_in_again_by_a_loop_that_never_clears_it(office):
    model, optimizer = begin(office)
    for name in "aba":
        model[name].sum().backward()
        optimizer.step(samples=16)
    with pytest.warns(UserWarning, match="there are no gradients"):
        for _ in range(5):
            model["a"].grad /= 2
            optimizer.step(samples=16)
    assert (optimizer.epoch, values(model)) == (3, [-2, -1])


CLIPS = {
    "norm": lambda parameters: clip_grad_norm_(parameters, 1.0),
    "value": lambda parameters: clip_grad_value_(parameters=parameters, clip_value=1.0),
    "given norm": lambda parameters: nn.utils.clip_grads_with_norm_(parameters, 1.0, torch.tensor(10.0)),
}


@pytest.mark.parametrize("clip", CLIPS)
def test_a_loops_clipping_leaves_the_runs_gradients_alone_and_clips_all_others(office, clip):
    model, optimizer = begin(office)
    other = nn.Parameter(torch.zeros(1))
    with pytest.warns(UserWarning, match="the run does not clip.*clip_norm") as warned:
        for factor in (10, -2):
            (factor * (model["a"].sum() + other.sum())).backward()
            CLIPS[clip](iter([*model.parameters(), other]))
            assert other.grad.abs() <= 1
            optimizer.step(samples=8)
    assert [it.filename for it in warned] == [__file__]
    assert values(model) == [-4, 0]
    optimizer.close()
    (10 * model["a"].sum()).backward()
    CLIPS[clip](model.parameters())
    assert model["a"].grad.max() <= 1


def test_a_loop_that_clips_as_the_run_does_gets_its_norm_and_no_warning(office):
    model, optimizer = begin(office, clip_norm=1.0)
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        for factor in (10, -2):
            (factor * model["a"][0]).backward()
            assert clip_grad_norm_(model.parameters(), 1.0) == abs(factor)
            optimizer.step(samples=8)
    assert values(model) == [pytest.approx(-1), 0]


class Unigram(nn.Module):
    def __init__(self):
        super().__init__()
        self.logits = nn.Parameter(torch.zeros(2))

    def forward(self, labels):
        return {"loss": nn.functional.cross_entropy(5 * self.logits.expand(len(labels), 2), labels)}


def test_trainers_default_clipping_does_not_change_what_is_learned(office):
    model, reference, labels = Unigram(), Unigram(), (torch.arange(400) % 10 == 0).long()
    data = [{"labels": label} for label in labels]
    office.init(model, '[optimizer]\nkind = "sgd"\nlr = 0.1\n', rows=len(data), codec="f32")
    optimizer = office.first(model)

    class SwarmTrainer(transformers.Trainer):
        def get_train_dataloader(self):
            return DataLoader(data, batch_sampler=optimizer.sampler(data, 2))

    arguments = transformers.TrainingArguments(
        office.folder / "out", max_steps=40, use_cpu=True, report_to=[], save_strategy="no", disable_tqdm=True
    )
    SwarmTrainer(model, arguments, train_dataset=data, optimizers=(optimizer, None)).train()
    sgd = torch.optim.SGD(reference.parameters(), lr=0.1)
    for seal in optimizer.seals()[1 : optimizer.epoch + 1]:
        sgd.zero_grad()
        reference(labels[optimizer.rows_of(at for one in seal.contributions for at in one.ids)])["loss"].backward()
        sgd.step()
    assert optimizer.epoch >= 3
    torch.testing.assert_close(model.logits, reference.logits)
