"""Losses of several terms or passes keep their meaning, and those whose weight cannot be told are refused."""

import pytest
import swarmstep
import torch
import transformers
from runs import wait_until
from test_loops import net
from test_tokens import (
    INPUTS,
    LABELS,
    MODELS,
    SMALL,
    OwnCausal,
    assert_matches,
    batches,
    begin,
    loss_of,
    train,
)
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.checkpoint import checkpoint

masked = MODELS["masked"]


def accumulate(model, optimizer, before_step=lambda: None, loss=lambda model, rows: loss_of(model, rows) / 3, **said):
    loader, drawn = batches(optimizer, 2), []
    while optimizer.epoch < 2:
        for _ in range(3):
            drawn.append(next(loader))
            loss(model, drawn[-1]).backward()
        before_step()
        optimizer.step(batches=3, **said)
    return drawn


def mean_of_means(loss, drawn):
    """A loss for seals, in their order: the mean of those of the drawn batches that each has."""

    def due(model, rows):
        ours, left = [], set(rows)
        while left:
            if (batch := set(drawn[0].tolist())) <= left:
                ours.append(drawn[0])
                left -= batch
            del drawn[0]
        return torch.stack([loss(model, it) for it in ours]).mean()

    return due


class TwoTasks(OwnCausal):
    def forward(self, input_ids, labels):
        scores = self.table(input_ids)
        return cross_entropy(scores.mean(1) if labels.ndim == 1 else scores.transpose(1, 2), labels)


@pytest.mark.parametrize("passes", [1, 2])
def test_two_tasks_on_the_halves_of_a_batch_keep_their_coefficients(office, passes):
    def halves(model, rows):
        return model(INPUTS[rows[:2]], INPUTS[rows[:2], 0]) / 2, model(INPUTS[rows[2:]], INPUTS[rows[2:]]) / 2

    model, reference, optimizer = begin(office, TwoTasks)
    loader, drawn = batches(optimizer, 4), []
    while optimizer.epoch < 2:
        drawn.append(next(loader))
        losses = halves(model, drawn[-1])
        for loss in losses if passes == 2 else [sum(losses)]:
            loss.backward()
        optimizer.step()
    assert_matches(model, reference, optimizer, mean_of_means(lambda *given: sum(halves(*given)), drawn))


def test_a_weight_that_the_loop_gives_leaves_its_accumulated_gradient_as_it_is(office):
    model, reference, optimizer = begin(office, masked)
    drawn = accumulate(model, optimizer, weight=6)
    assert_matches(model, reference, optimizer, mean_of_means(loss_of, drawn))


def test_the_hooks_of_an_optimizer_that_was_never_closed_change_nothing(office):
    model, reference, left = begin(office, masked)
    left._node.close(False)
    accumulate(model, optimizer := office.first(model))
    assert_matches(model, reference, optimizer)


def test_a_model_that_ignores_num_items_in_batch_accumulates_a_mean_all_the_same(office):
    model, reference, optimizer = begin(office, masked)
    accumulate(model, optimizer, loss=lambda model, rows: loss_of(model, rows, num_items_in_batch=20))
    assert_matches(model, reference, optimizer)


def test_accumulated_gradients_may_be_scaled_afterwards_and_changed_by_hooks(office):
    model, reference, optimizer = begin(office, OwnCausal)
    for it in (model, reference):
        it.table.weight.register_hook(lambda gradient: gradient.triu())
    accumulate(model, optimizer, lambda: model.table.weight.grad.div_(3), loss_of)
    assert_matches(model, reference, optimizer)


def test_any_other_edit_of_them_is_refused_if_their_counts_differ(office):
    model, _, optimizer = begin(office, OwnCausal)
    with pytest.raises(swarmstep.WeightError, match="take a step for each batch"):
        accumulate(model, optimizer, lambda: model.table.weight.grad.triu_())


def test_batches_with_equal_counts_and_unequal_rows_are_evened_too(office):
    def first_rows(rows):
        return INPUTS[rows].index_fill(0, torch.arange(1, len(rows)), -100)

    model, reference, optimizer = begin(office, OwnCausal)
    loader, labels = batches(optimizer), LABELS.clone()
    while optimizer.epoch < 2:
        for rows in (next(loader), next(loader)):
            labels[rows] = first_rows(rows)
            (model(INPUTS[rows], labels[rows])[0] * len(rows) / 4).backward()
        optimizer.step(batches=2)
    assert_matches(model, reference, optimizer, lambda model, rows: model(INPUTS[rows], labels[rows])[0])


def test_a_batch_that_is_computed_in_chunks_gives_the_mean_over_all_its_labels(office):
    model, reference, optimizer = begin(office, masked)
    loader = batches(optimizer, 6)
    while optimizer.epoch < 2:
        for rows in next(loader).split(3):
            (loss_of(model, rows) / 2).backward()
        optimizer.step()
    assert_matches(model, reference, optimizer)


def test_parts_in_one_backward_pass_are_refused_unless_each_has_its_share_of_the_labels(office):
    def weighed(rows):
        return sum(loss_of(model, it) * (LABELS[it] >= 0).sum() for it in rows.split(1)) / (LABELS[rows] >= 0).sum()

    model, reference, optimizer = begin(office, masked)
    with pytest.raises(swarmstep.WeightError, match="share of the labels"):
        for rows in batches(optimizer, 4):
            (sum(loss_of(model, it) for it in rows.split(1)) / 4).backward()
            optimizer.step()
            assert optimizer.epoch < 2
    train(optimizer, weighed)
    assert_matches(model, reference, optimizer)


def test_such_parts_do_not_count_though_their_counts_keep_their_proportions_for_a_few_steps(office):
    model, _, optimizer = begin(office, masked)
    loader = batches(optimizer, 2)

    def step(*counts):
        inputs = INPUTS[next(loader)]
        labels = inputs.masked_fill(torch.arange(inputs.shape[1]) >= torch.tensor(counts)[:, None], -100)
        (sum(model(input_ids=inputs[[at]], labels=labels[[at]])[0] for at in (0, 1)) / 2).backward()
        optimizer.step()

    for counts in [(1, 2), (2, 4), (2, 1)]:
        step(*counts)
    wait_until(lambda: optimizer.status()["batches_dropped"] == 3)
    with pytest.raises(swarmstep.WeightError, match="share of the labels"):
        step(1, 3)


class Fused(torch.autograd.Function):
    @staticmethod
    def forward(ctx, scores, labels):
        is_used = (labels >= 0)[:, None]
        wanted = nn.functional.one_hot(labels.clamp(min=0), scores.shape[1])
        ctx.save_for_backward((scores.softmax(1) - wanted) * is_used / is_used.sum())
        return cross_entropy(scores, labels)

    @staticmethod
    def backward(ctx, coefficient):
        return coefficient * ctx.saved_tensors[0], None


class FusedCausalLM(OwnCausal):
    def forward(self, input_ids, labels):
        return (Fused.apply(self.table(input_ids)[:, :-1].flatten(0, 1), labels[:, 1:].flatten()),)


@pytest.mark.parametrize("is_compiled", [False, True])
def test_a_fused_loss_is_counted_if_its_class_is_causal(office, is_compiled):
    model, reference, optimizer = begin(office, FusedCausalLM)
    called = torch.compile(model, backend="aot_eager", fullgraph=True) if is_compiled else model
    train(optimizer, lambda rows: loss_of(called, rows))
    assert_matches(model, reference, optimizer)


def total(scores, labels):
    return cross_entropy(scores.flatten(0, 1), labels.flatten(), reduction="sum")


def count(rows):
    return (LABELS[rows] >= 0).sum()


@pytest.mark.parametrize(("is_reentrant", "is_compiled"), [(False, False), (True, False), (False, True)])
def test_a_sum_that_is_made_in_checkpointed_chunks_weighs_by_its_divisor(office, is_reentrant, is_compiled):
    def loss(model, rows):
        chunks = zip(model.table(INPUTS[rows]).split(4, 1), LABELS[rows].split(4, 1), strict=True)
        return sum(checkpoint(total, *it, use_reentrant=is_reentrant) for it in chunks) / count(rows)

    model, reference, optimizer = begin(office, OwnCausal)
    called = torch.compile(loss, backend="aot_eager", fullgraph=True) if is_compiled else loss
    train(optimizer, lambda rows: called(model, rows))
    assert_matches(model, reference, optimizer, loss)


UNKNOWN = {
    "fused": (net(lambda scores, labels: Fused.apply(scores.flatten(0, 1), labels.flatten())), loss_of),
    "selected": (OwnCausal, lambda model, rows: model.table(INPUTS[rows])[LABELS[rows] >= 0].square().mean()),
    "product": (OwnCausal, lambda model, rows: total(model.table(INPUTS[rows]), LABELS[rows]) * (1 / count(rows)) / 1),
    "selected by channel": (net(lambda scores, labels: scores[labels >= 0].square().mean(0).mean()), loss_of),
}


@pytest.mark.parametrize("kind", UNKNOWN)
@pytest.mark.parametrize("is_compiled", [False, True])
def test_a_loss_that_may_be_a_mean_over_tokens_and_does_not_show_it_is_refused(office, kind, is_compiled):
    build, loss = UNKNOWN[kind]
    model, _, optimizer = begin(office, build, target_samples=64)
    loss = torch.compile(loss, backend="aot_eager") if is_compiled else loss
    with pytest.raises(swarmstep.WeightError, match=r"step\(weight=N\)"):
        train(optimizer, lambda rows: loss(model, rows))
    assert optimizer.epoch == 0


def test_so_is_a_replayed_gradient_of_a_model_that_takes_tokens(office):
    model, _, optimizer = begin(office, OwnCausal)
    loss_of(model, list(range(4))).backward()
    optimizer.step(samples=4)
    model.table.weight.grad.numpy().fill(1)
    with pytest.raises(swarmstep.WeightError, match="replayed"):
        optimizer.step(samples=4)


def test_a_routers_loss_brings_a_warning_and_its_batches_weigh_by_their_tokens(office):
    sizes = {"num_key_value_heads": 2, "intermediate_size": 8, "num_local_experts": 4}
    config = transformers.MixtralConfig(**SMALL, **sizes, output_router_logits=True, use_cache=False)
    model, _, optimizer = begin(office, lambda: transformers.MixtralForCausalLM(config))
    with pytest.warns(UserWarning, match="as under any accumulation") as warned:
        train(optimizer, lambda rows: loss_of(model, rows))
    assert [it.filename for it in warned] == [train.__code__.co_filename]
    for one in (one for seal in optimizer.seals() for one in seal.contributions):
        assert one.weight == (LABELS[optimizer.rows_of(one.ids), 1:] >= 0).sum()


def test_a_cross_entropy_over_a_few_rows_does_not_cost_the_others_their_term(office):
    def loss(rows):
        scores = model.table(INPUTS[rows, 0])
        return scores.square().mean() + cross_entropy(scores, torch.full([len(rows)], -100))

    model, reference, optimizer = begin(office, OwnCausal)
    with pytest.warns(UserWarning, match="as under any accumulation"):
        loader = batches(optimizer)
        while optimizer.epoch < 2:
            loss(next(loader)).backward()
            optimizer.step()
    assert_matches(model, reference, optimizer, lambda model, rows: model.table(INPUTS[rows, 0]).square().mean())
