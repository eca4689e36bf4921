"""A loss weighs by what it is the mean of, however the loop has written it."""

import copy

import pytest
import swarmstep
import torch
import transformers
from accelerate.state import AcceleratorState, GradientState
from runs import ON_LOOPBACK
from swarmstep.frameworks.accelerate import Accelerator
from swarmstep.frameworks.transformers import Trainer
from test_tokens import INPUTS, LABELS, ROWS, SGD, OwnCausal, assert_matches, batches, begin, train
from test_weighing import count
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader


def entropy(model, rows, reduction="mean"):
    return cross_entropy(model.table(INPUTS[rows]).transpose(1, 2), LABELS[rows], reduction=reduction)


def mixup_now_and_then(model, rows):
    scores, labels = model.table(INPUTS[rows, 0]), INPUTS[rows, 1]
    if len(rows) == 1:
        return cross_entropy(scores, labels)
    return 0.3 * cross_entropy(scores, labels) + 0.7 * cross_entropy(scores, labels)


def in_slots(model, rows):
    losses = torch.zeros(3)
    for at, gain in enumerate((0.5, 0.3, 0.2)):
        losses[at] = entropy(model, rows)
        losses[at] *= gain
    return losses.sum()


EXACT = {
    "mixup": mixup_now_and_then,
    "compiled mixup": mixup_now_and_then,
    "slots": in_slots,
    "added to a vector": lambda *given: sum((entropy(*given) for _ in range(6)), torch.zeros(1)) / 6,
    "times a fraction": lambda model, rows: entropy(model, rows, "sum") * (1 / len(rows)),
    "divided twice": lambda model, rows: entropy(model, rows, "sum") / 1 / len(rows),
}


@pytest.mark.parametrize("name", EXACT)
def test_it_trains_as_in_one_process(office, name):
    model, reference, optimizer = begin(office, OwnCausal)
    loss = torch.compile(EXACT[name], backend="aot_eager", fullgraph=True) if "compiled" in name else EXACT[name]
    train(optimizer, lambda rows: loss(model, rows))
    assert_matches(model, reference, optimizer, EXACT[name])


REFUSED = {
    "a mean for each row": lambda model, labels: torch.stack([of_labels(model, it[None]) for it in labels]).mean(),
    "a mean times its count": lambda model, labels: of_labels(model, labels) * (labels >= 0).sum() / len(labels),
    "a constant divides first": lambda model, labels: (
        of_labels(model, labels, "sum") / torch.tensor(2.0).log() / len(labels)
    ),
}


def of_labels(model, labels, reduction="mean"):
    return cross_entropy(model.table(labels.clamp(min=0)).transpose(1, 2), labels, reduction=reduction)


@pytest.mark.parametrize("name", REFUSED)
def test_a_mean_over_rows_that_looks_like_one_over_labels_is_refused(office, name):
    def step(padded):
        labels = INPUTS[:4].clone()
        labels[0, :padded] = -100
        REFUSED[name](model, labels).backward()
        optimizer.step(samples=4)

    model, _, optimizer = begin(office, OwnCausal)
    if name != "a constant divides first":
        step(1)
    with pytest.raises(swarmstep.WeightError, match=r"step\(weight=N\)"):
        step(2)


def test_accumulated_batches_may_each_have_two_backward_passes(office):
    model, reference, optimizer = begin(office, OwnCausal)
    loader = batches(optimizer, 2)
    while optimizer.epoch < 2:
        for rows in [next(loader) for _ in range(3)]:
            (entropy(model, rows) / 6).backward()
            (entropy(model, rows) / 6).backward()
        optimizer.step(batches=3)
    assert_matches(model, reference, optimizer, entropy)


@pytest.fixture
def connected(office):
    """A model, a copy of it, and what a connector needs to join their run."""
    AcceleratorState._reset_state(reset_partial_state=True)
    GradientState._reset_state()
    office.cleanup.callback(AcceleratorState._reset_state, reset_partial_state=True)
    office.cleanup.callback(GradientState._reset_state)
    torch.manual_seed(0)
    office.init(model := OwnCausal(), SGD, rows=ROWS, codec="f32")
    invitation = office.invite("ann", office.first().address)
    return model, copy.deepcopy(model), {"invitation": invitation, "peer": ON_LOOPBACK}


@pytest.mark.parametrize("reduction", ["sum", "mean"])
def test_stated_batches_that_the_loop_has_given_their_shares_are_not_weighed_twice(office, connected, reduction):
    model, reference, joining = connected
    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=3, **joining)
    _, optimizer, loader = accelerator.prepare(model, torch.optim.AdamW(model.parameters()), DataLoader(range(ROWS), 2))
    swarm = office.cleanup.enter_context(accelerator.swarm)
    while swarm.epoch < 2:
        for parts in zip(*[iter(loader)] * 3, strict=True):
            for rows in parts:
                swarm.weigh(count(rows))
                total = entropy(model, rows, reduction) * (count(rows) if reduction == "mean" else 1)
                accelerator.backward(total * 3 / int(count(torch.cat(parts))))
            optimizer.step()
            if swarm.epoch >= 2:
                break
    assert_matches(model, reference, swarm, entropy)


@pytest.mark.parametrize("left_out", [0, 4])
def test_a_step_that_skip_cuts_short_does_not_count_with_a_part_of_its_gradient(office, connected, recwarn, left_out):
    model, reference, joining = connected
    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=3, **joining)
    _, optimizer, loader = accelerator.prepare(model, torch.optim.AdamW(model.parameters()), DataLoader(range(ROWS), 2))
    swarm = office.cleanup.enter_context(accelerator.swarm)
    while swarm.epoch < 2:
        for number, rows in enumerate(loader):
            with accelerator.accumulate(model):
                if number == left_out:
                    swarm.skip()
                    continue
                (entropy(model, rows) / 3).backward()
                optimizer.step()
            if swarm.epoch >= 2:
                break
    assert_matches(model, reference, swarm, entropy)
    assert any("cut short" in str(it.message) for it in recwarn)


def test_a_trainers_own_loss_may_divide_by_the_accumulation(office, connected):
    class Dividing(Trainer):
        def compute_loss(self, model, inputs, **_):
            return entropy(model, inputs["rows"]) / self.args.gradient_accumulation_steps

    model, reference, joining = connected
    sizes = {"max_steps": 10**6, "per_device_train_batch_size": 2, "gradient_accumulation_steps": 3, "max_grad_norm": 0}
    quiet = {"remove_unused_columns": False, "save_strategy": "no", "use_cpu": True, "disable_tqdm": True}
    settings = transformers.TrainingArguments(office.folder / "out", **sizes, **quiet)
    trainer = Dividing(model, settings, lambda rows: {"rows": rows}, range(ROWS), until_epoch=2, **joining)
    trainer.train()
    assert_matches(model, reference, office.cleanup.enter_context(trainer.swarm), entropy)


def backward_from_detached_scores(model, rows):
    scores = model.table(INPUTS[rows]).transpose(1, 2)
    cross_entropy(leaf := scores.detach().requires_grad_(), LABELS[rows]).backward()
    scores.backward(leaf.grad)


@pytest.mark.parametrize(
    "backward",
    [
        lambda model, rows: (entropy(model, rows, "sum") / 0.693 / int((LABELS[rows] >= 0).sum())).backward(),
        lambda model, rows: (entropy(model, rows, "none").mean() / (LABELS[rows] >= 0).float().mean()).backward(),
        backward_from_detached_scores,
    ],
    ids=["a constant divides first", "a mean over a mean", "detached scores"],
)
def test_a_mean_whose_count_cannot_be_read_is_refused(office, backward):
    model, _, optimizer = begin(office, OwnCausal)
    loader = batches(optimizer)
    with pytest.raises(swarmstep.WeightError):
        while optimizer.epoch < 20:
            backward(model, next(loader))
            optimizer.step()
