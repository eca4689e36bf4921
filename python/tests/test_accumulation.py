"""A step whose batches are accumulated by hand, or shared among ranks, is a mean over the rows that it names."""

import pytest
import swarmstep
import torch
from dry_optimizer import DryOptimizer
from runs import KnownIssue
from swarmstep.rank_counts import RankCounts
from test_spellings import entropy
from test_tokens import LENGTHS, OwnCausal, assert_matches, batches, begin
from test_weighing import count

PAIRS = (LENGTHS[:, 0] == 2).nonzero()[:, 0]
"""Rows with two labels each."""


@pytest.mark.parametrize("calls", [("zero_grad", "skip"), ("skip", "zero_grad"), ("the model's", "skip")])
def test_batches_whose_gradients_were_cleared_beside_a_skip_do_not_count(office, calls):
    model, reference, optimizer = begin(office, OwnCausal)
    accumulated = 0
    for number, rows in enumerate(batches(optimizer, 2)):
        if number % 7 == 5:
            for name in calls:
                getattr(optimizer, name, model.zero_grad)()
            continue
        (entropy(model, rows) / 3).backward()
        if (accumulated := (accumulated + 1) % 3) == 0:
            optimizer.step(batches=3)
            if optimizer.epoch >= 2:
                break
    assert_matches(model, reference, optimizer, entropy)


@pytest.mark.parametrize("is_summed", [False, True])
def test_they_do_if_their_passes_are_made_again(office, is_summed):
    model, reference, optimizer = begin(office, OwnCausal)
    loader = batches(optimizer, 2)
    while optimizer.epoch < 2:
        kept = []
        for _ in range(3):
            kept.append(next(loader))
            entropy(model, kept[-1]).backward()
        optimizer.zero_grad()
        for rows in [torch.cat(kept)] if is_summed else kept:
            (entropy(model, rows) * len(rows) / 6).backward()
        optimizer.step(batches=3)
        assert "no_gradient" not in optimizer.status()["drop_reasons"]
    assert_matches(model, reference, optimizer, entropy)


def test_or_if_the_loop_has_kept_their_gradients_elsewhere(office):
    model, reference, optimizer = begin(office, OwnCausal)
    loader = batches(optimizer, 2)
    while optimizer.epoch < 2:
        total, labels = 0, 0
        for _ in range(3):
            optimizer.zero_grad()
            entropy(model, rows := next(loader), "sum").backward()
            total, labels = total + model.table.weight.grad, labels + count(rows)
        model.table.weight.grad = total / labels
        optimizer.step(batches=3, weight=labels)
        assert "no_gradient" not in optimizer.status()["drop_reasons"]
    assert_matches(model, reference, optimizer, entropy)


@pytest.mark.parametrize("mends", [False, True])
def test_a_short_step_counts_as_fully_as_any_other(office, mends):
    model, reference, optimizer = begin(office, OwnCausal)
    loader, sizes = batches(optimizer, 2), iter([4, 1, 3, 2] * 9)
    while optimizer.epoch < 2:
        for _ in range(size := next(sizes)):
            (entropy(model, next(loader)) / 4).backward()
        if mends:
            model.table.weight.grad *= 4 / size
        optimizer.step(batches=size)
    assert_matches(model, reference, optimizer, entropy)


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("values", [lambda it: it, lambda it: it @ torch.eye(it.shape[1])], ids=["labels", "others"])
def test_counts_that_are_equal_by_chance_are_not_taken_for_the_steps_total(values, is_shared):
    with DryOptimizer(model := OwnCausal()) as optimizer:
        for rows in PAIRS[:4].split(2):
            (values(entropy(model, rows, "none")).sum() / count(PAIRS[:4] if is_shared else rows)).backward()
        model.table.weight.grad /= 1 if is_shared else 2
        assert optimizer.step(samples=4, batches=2) == 8


@pytest.mark.parametrize("passes", [1, 2])
def test_a_rank_that_divides_by_all_ranks_labels_weighs_by_its_share_of_them(passes):
    with DryOptimizer(model := OwnCausal(), ranks=2) as optimizer:
        for rows in PAIRS[:4].chunk(passes):
            (entropy(model, rows, "sum") / torch.tensor(30) * 2).backward()
        assert optimizer.step(samples=4, batches=passes) == 15


@pytest.mark.parametrize(("divisors", "weight"), [((8, 8), 8), ((4, 4), 8), ((9, 11), 10)])
def test_as_many_batches_as_ranks_are_not_taken_for_a_factor(divisors, weight):
    with DryOptimizer(model := OwnCausal(), ranks=2) as optimizer:
        for rows, divisor in zip(PAIRS[:4].chunk(2), divisors, strict=True):
            (entropy(model, rows, "sum") / torch.tensor(divisor)).backward()
        model.table.weight.grad /= 2 if divisors == (4, 4) else 1
        assert optimizer.step(samples=4, batches=2) == weight


def test_one_that_only_doubles_its_own_mean_does_not():
    with DryOptimizer(model := OwnCausal(), ranks=2) as optimizer:
        (entropy(model, PAIRS[:4], "sum") / count(PAIRS[:4]) * 2).backward()
        assert optimizer.step(samples=4) == 8


@pytest.mark.parametrize("passes", [1, 2])
@pytest.mark.parametrize("ranks", [1, 2])
def test_a_mean_that_the_loop_has_weighed_by_its_labels_is_refused(ranks, passes):
    with DryOptimizer(model := OwnCausal(), ranks) as optimizer, pytest.raises(swarmstep.WeightError):
        for rows in torch.arange(32).split(4):
            total = 50 if ranks == 1 else (count(rows) + count(rows + 32)) / 2
            for part in rows.chunk(passes):
                (entropy(model, part) * count(part) / total).backward()
            optimizer.step(samples=4, batches=passes)


@pytest.mark.parametrize("passes", [1, 2])
def test_unless_it_then_divides_the_gradient_by_them_all(office, passes):
    model, reference, optimizer = begin(office, OwnCausal)
    loader = batches(optimizer, 2)
    while optimizer.epoch < 12:
        for rows in (parts := [next(loader) for _ in range(passes)]):
            (entropy(model, rows) * count(rows)).backward()
        model.table.weight.grad /= count(torch.cat(parts))
        optimizer.step(batches=passes)
    assert_matches(model, reference, optimizer, entropy)


@pytest.mark.parametrize("is_compiled", [False, True])
@pytest.mark.parametrize("passes", [1, 2])
def test_the_number_of_ranks_may_come_before_the_division(passes, is_compiled):
    def loss(rows, everyones):
        return entropy(model, rows, "sum") * 2 / everyones

    loss = torch.compile(loss, backend="aot_eager", fullgraph=True) if is_compiled else loss
    with DryOptimizer(model := OwnCausal(), ranks=2) as optimizer:
        for rows in PAIRS[:4].chunk(passes):
            loss(rows, torch.tensor(30)).backward()
        assert optimizer.step(samples=4, batches=passes) == 15


@pytest.mark.parametrize("is_mean", [False, True])
def test_a_short_steps_loss_may_be_its_mean_or_the_sum_of_its_divided_losses(office, is_mean):
    model, reference, optimizer = begin(office, OwnCausal)
    loader, sizes = batches(optimizer, 2), iter([4] + [1] * 99)
    while optimizer.epoch < 1:
        losses = [entropy(model, next(loader)) for _ in range(next(sizes))]
        for loss in losses:
            (loss / 4).backward()
        optimizer.step(batches=len(losses), loss=sum(losses) / (len(losses) if is_mean else 4))
    seal = next(it for it in optimizer.seals() if it.contributions)
    rows = torch.tensor(optimizer.rows_of(at for one in seal.contributions for at in one.ids))
    assert len(rows) > 8 and seal.loss == pytest.approx(entropy(reference, rows).item(), rel=1e-4)


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 704: a mask hides the labels in a compiled sum")
def test_a_compiled_masked_sum_over_all_ranks_count_is_doubted():
    if not is_doubted(torch.compile(masked_mean, backend="aot_eager", fullgraph=True)):
        raise KnownIssue("each rank weighs by the count of both")


def test_one_that_is_not_compiled_is():
    assert is_doubted(masked_mean)


def masked_mean(values, mask, count):
    return (values.square() * mask).sum() / count


def is_doubted(loss):
    with DryOptimizer(model := torch.nn.Linear(3, 3), ranks=2) as optimizer:
        weigher, mask = optimizer._tokens.weigher, torch.eye(3).bool()
        weigher.has_ranks_to_ask = True
        loss(model(torch.randn(3, 3)), mask, 2 * mask.sum()).backward()
        optimizer.step(samples=3)
        return RankCounts().may_be_of_all([weigher.divisor] * 2)


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 643: it counts as the loop made it")
def test_a_short_step_before_any_whole_one_counts_fully_too(office):
    model, reference, optimizer = begin(office, OwnCausal)
    loader, size = batches(optimizer, 2), 2
    while optimizer.epoch < 2:
        for _ in range(size):
            (entropy(model, next(loader)) / 4).backward()
        optimizer.step(batches=size)
        size = 4
    try:
        assert_matches(model, reference, optimizer, entropy)
    except AssertionError as error:
        raise KnownIssue("the first step has half its gradient") from error
