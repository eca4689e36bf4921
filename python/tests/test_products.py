"""A count that hides in a product is refused, compiled or not. Weights that are each row's own are not."""

import pytest
import swarmstep
import torch
import transformers
from dry_optimizer import DryOptimizer
from runs import KnownIssue
from test_tokens import INPUTS, SMALL
from torch import nn
from torch.nn.functional import cross_entropy


def entropy(errors, mask):
    return cross_entropy(torch.stack([errors, -errors], 2).flatten(0, 1), mask.long().flatten() * 100 - 100)


def by_row(mask):
    return mask / mask.sum(1, keepdim=True)


REFUSED = {
    "kept dimensions": lambda errors, mask: (errors * mask / mask.sum((0, 1), keepdim=True)).sum(),
    "those of a mask's mean": lambda errors, mask: (errors * mask / mask.mean((0, 1), keepdim=True)).mean(),
    "a dot": lambda errors, mask: errors.flatten().dot((mask / mask.sum()).flatten()),
    "a dot over a count": lambda errors, mask: errors.flatten() @ mask.flatten() / mask.sum(),
    "an einsum": lambda errors, mask: torch.einsum("bt,bt->", errors, mask / mask.sum()),
    "weights that add up to 5": lambda errors, mask: (errors * (5 * mask / mask.sum())).sum(),
    "rows that weigh by their lengths": lambda errors, mask: (errors[:, 0] * (3 * mask.sum(1) / mask.sum())).sum(),
    "a term for each row, and its share": lambda errors, mask: sum(
        it.mean() * (at.sum() / mask.sum()) for it, at in zip(errors, mask, strict=True)
    ),
    "a cross-entropy times its share": lambda errors, mask: entropy(errors, mask) * mask.mean(),
}
ACCEPTED = {
    "masked": lambda errors, mask: (errors * mask).mean(),
    "a dot with a mask": lambda errors, mask: errors.flatten() @ mask.flatten() / len(mask),
    "a mean for each row": lambda errors, mask: (errors * by_row(mask)).sum() / len(mask),
    "the same, divided": lambda errors, mask: (errors * mask / mask.sum(1, keepdim=True)).sum(1).mean(),
    "the same, flat": lambda errors, mask: (errors.flatten() * by_row(mask).flatten()).sum() / len(mask),
    "the same, as a dot": lambda errors, mask: errors.flatten() @ by_row(mask).flatten() / len(mask),
    "the same, as an einsum": lambda errors, mask: torch.einsum("bt,bt->", errors, by_row(mask) / len(mask)),
    "the same, flat and adding up to 1": lambda errors, mask: errors.flatten() @ (by_row(mask).flatten() / len(mask)),
    "the same, time first": lambda errors, mask: (errors.T * by_row(mask).T).sum() / len(mask),
    "a weight for each row": lambda errors, mask: (errors.mean(1) * (mask.sum(1) % 3 + 2)).mean(),
    "weights of the values' own": lambda errors, mask: (errors * errors.detach()).mean(),
    "soft labels": lambda errors, mask: -(errors.log_softmax(1) * by_row(mask)).sum(1).mean(),
    "a cross-entropy times a number of its own": lambda errors, mask: entropy(errors, mask) * errors.detach().mean(),
    "a term and a factor for each row": lambda *given: (
        sum(it.mean() * at.sum() for it, at in zip(*given, strict=True)) / 4
    ),
    "weights of a selection, which may be of one": lambda errors, mask: (
        (errors[mask[:, 4] > 0, 0] * errors.detach()[mask[:, 4] > 0, 1]).sum() / len(mask)
    ),
    "a number that has a dimension": lambda errors, mask: (errors * errors.detach()[0, :1]).mean(),
    "a root beside a mean": lambda errors, mask: errors.mean().sqrt() + (errors * mask).mean(),
}


def train(loss, is_compiled=False, rows=4, seed=0):
    torch.manual_seed(seed)
    torch.compiler.reset()
    loss = torch.compile(loss, backend="aot_eager", fullgraph=True) if is_compiled else loss
    with DryOptimizer(model := nn.Linear(3, 3)) as optimizer:
        for _ in range(16):
            mask = (torch.arange(6) <= torch.randint(6, (rows, 1))).float()
            loss(model(torch.randn(rows, 6, 3)).square().sum(2), mask).backward()
            optimizer.step(samples=rows)


@pytest.mark.parametrize("is_compiled", [False, True])
@pytest.mark.parametrize("name", REFUSED)
def test_a_count_in_a_product_is_refused(name, is_compiled):
    with pytest.raises(swarmstep.WeightError, match=r"step\(weight=N\)"):
        train(REFUSED[name], is_compiled)


@pytest.mark.filterwarnings("error:.*as under any accumulation")
@pytest.mark.parametrize("is_compiled", [False, True])
@pytest.mark.parametrize("name", ACCEPTED)
def test_a_product_that_hides_none_is_not(name, is_compiled):
    # One row's weights that add up to 1 may as well have been normalised over the batch.
    for rows in (4,) if "each row" in name or "the same" in name else (1, 4):
        train(ACCEPTED[name], is_compiled, rows)


def test_a_single_rows_count_may_keep_its_dimensions():
    train(ACCEPTED["the same, divided"], rows=1)


@pytest.mark.parametrize("name", ["kept dimensions", "a dot", "weights that add up to 5"])
def test_beside_a_term_that_is_not_linear_it_brings_a_warning(name):
    with pytest.warns(UserWarning, match="as under any accumulation"):
        train(lambda errors, mask: REFUSED[name](errors, mask) + errors.mean().sqrt())


def test_a_ctc_models_sum_over_rows_is_refused_unless_the_loop_divides_it():
    def step(of_loss=1, of_gradient=1):
        (model(torch.randn(4, 4000), labels=INPUTS[:4, :3]).loss / of_loss).backward()
        torch._foreach_div_([it.grad for it in model.parameters() if it.grad is not None], of_gradient)
        return optimizer.step(samples=4)

    sizes = {"intermediate_size": 8, "conv_dim": [8] * 7, "num_conv_pos_embedding_groups": 2}
    model = transformers.Wav2Vec2ForCTC(transformers.Wav2Vec2Config(**SMALL, **sizes, ctc_loss_reduction="sum")).eval()
    for divisors in ({"of_loss": 4}, {"of_gradient": 4}):
        with DryOptimizer(model) as optimizer:
            assert step(**divisors) == 4
    with DryOptimizer(model) as optimizer, pytest.raises(swarmstep.WeightError, match="ctc_loss_reduction"):
        step()
    model.config.ctc_loss_reduction = "mean"
    with DryOptimizer(model) as optimizer:
        assert step() == 4


def test_a_layer_that_gives_one_number_has_no_weights_of_the_loss():
    with DryOptimizer(model := nn.Linear(3, 1, bias=False)) as optimizer:
        for _ in range(4):
            nn.functional.mse_loss(model(torch.randn(1, 3).softmax(1)), torch.ones(1, 1)).backward()
            assert optimizer.step(samples=1) == 1


def expect_refusal(office, model, differentiate):
    office.init(model, target_samples=64)
    optimizer = office.first(model)
    with pytest.raises(swarmstep.WeightError):
        for number in range(1, 5):
            differentiate(number)
            optimizer.step(samples=4)
        raise KnownIssue("it is not refused")


def test_a_count_that_keeps_its_dimensions_is_refused(office):
    def differentiate(number):
        mask = (torch.arange(12) < number).view(4, 3).float()
        (model(torch.ones(4, 3)) * mask / mask.sum((0, 1), keepdim=True)).sum().backward()

    expect_refusal(office, model := torch.nn.Linear(3, 3), differentiate)


def test_a_ctc_models_sum_over_rows_is_refused(office):
    def differentiate(_):
        model(torch.randn(4, 4000), labels=INPUTS[:4, :3]).loss.backward()

    sizes = {"intermediate_size": 8, "conv_dim": [8] * 7, "num_conv_pos_embedding_groups": 2}
    model = transformers.Wav2Vec2ForCTC(transformers.Wav2Vec2Config(**SMALL, **sizes, ctc_loss_reduction="sum"))
    expect_refusal(office, model.eval(), differentiate)
