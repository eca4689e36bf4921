"""A volunteer whose loss is not the organiser's is refused, and one whose arithmetic only differs is not."""

import copy
import json
from contextlib import nullcontext
from functools import partial

import pytest
import swarmstep
import torch
from losses import (
    IMAGES,
    PACKED,
    POINTS,
    RARELY_SHORT,
    ROWS,
    TEXTS,
    bare,
    causal,
    classes,
    cnn,
    contrastive,
    counted,
    diffusion,
    gpt2,
    llama,
    lora,
    mixtral,
    mlp,
    pad,
)
from runs import command, wait_until
from swarmstep.training import probe, reference
from torch import nn

pytestmark = pytest.mark.filterwarnings("error:the loss was not compared")

NOT_THEIRS = "not the organiser's loss"


@pytest.fixture(autouse=True)
def a_brief_organiser(monkeypatch):
    probe.chance.seed(0)
    monkeypatch.setattr(reference, "TRIALS", 1)


def begin(office, model, loss, data, collate=None, described=None, **keys):
    swarmstep.save_fingerprint(data, office.folder / "rows.json", model=described or model, loss=loss, collate=collate)
    office.init(model, rows=ROWS, fingerprint="rows.json", **keys)


def smoothed(share):
    def loss(model, batch):
        scores = model(batch["input_ids"], attention_mask=batch["attention_mask"]).logits[:, :-1].float().mT
        labels = batch["labels"][:, 1:]
        return nn.functional.cross_entropy(scores, labels, label_smoothing=share), (labels != -100).sum()

    return loss


def test_the_organisers_model_and_generator_are_left_as_they_were(office):
    model = cnn().eval()
    before, state = copy.deepcopy(model.state_dict()), torch.get_rng_state()
    swarmstep.save_fingerprint(IMAGES, office.folder / "rows.json", model=model, loss=counted(classes))
    torch.testing.assert_close(model.state_dict(), before, atol=0, rtol=0)
    assert torch.equal(torch.get_rng_state(), state) and not any(it.training for it in model.modules())
    assert all(it.grad is None for it in model.parameters())


def test_a_faulty_loss_gets_no_fingerprint_and_half_of_the_arguments_will_not_do(office):
    path = office.folder / "rows.json"
    with pytest.raises(swarmstep.LossError):
        swarmstep.save_fingerprint(RARELY_SHORT, path, model=llama(), loss=counted(bare), collate=pad)
    with pytest.raises(TypeError, match="both"):
        swarmstep.save_fingerprint(PACKED, path, loss=causal)
    assert not path.exists()


def test_it_has_a_rare_short_row_among_its_few(office):
    begin(office, llama(), causal, RARELY_SHORT, pad)
    noted = json.loads((office.folder / "rows.json").read_text())["loss"]
    assert any(len(RARELY_SHORT[row]) == 3 for batch in noted["batches"] for row in batch)


@pytest.mark.parametrize("build", [llama, gpt2, lora, mixtral])
def test_a_later_volunteer_may_wrap_the_model_and_compute_in_bfloat16_but_not_smooth_its_labels(office, build):
    begin(office, model := build(), causal, TEXTS, pad)
    optimizer = office.first(nn.ModuleDict({"inner": model}))
    for cast, share in [(nn.Module.float, 0.02), (nn.Module.bfloat16, 0.1)]:
        cast(model)
        before = optimizer.epoch
        next(optimizer.minimize(lambda it, batch: causal(it["inner"], batch), TEXTS, 16, collate=pad))
        assert optimizer.epoch > before
        with pytest.raises(swarmstep.LossError, match=NOT_THEIRS):
            optimizer.minimize(lambda it, batch, loss=smoothed(share): loss(it["inner"], batch), TEXTS, 4, collate=pad)  # noqa: B008


def test_a_loss_whose_noise_is_drawn_otherwise_is_compared_by_its_means(office):
    begin(office, model := mlp(), counted(diffusion), POINTS)
    optimizer = office.first(model)
    optimizer.minimize(counted(lambda *given: 0 * torch.rand(()) + diffusion(*given)), POINTS, 4)
    with pytest.raises(swarmstep.LossError, match=NOT_THEIRS):
        optimizer.minimize(counted(lambda *given: 0 * torch.rand(()) + diffusion(*given) / 4), POINTS, 4)


def denoising(target, factor=1.0):
    def loss(model, batch):
        clean = batch[0].to(model[0].weight)
        noise, level = torch.randn_like(clean), torch.empty(len(clean), 1, dtype=clean.dtype).uniform_()
        guess = model(clean * (1 - level) + noise * level).float()
        return factor * (guess - target(clean, noise)[:, :4]).square().mean(), len(clean)

    return loss


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_one_that_draws_alike_is_compared_on_the_same_noise_in_any_type(office, dtype):
    begin(office, mlp(), denoising(lambda _, noise: noise), POINTS)
    optimizer = office.first(mlp().to(dtype))
    optimizer.minimize(denoising(lambda _, noise: noise), POINTS, 4)
    for other in (denoising(lambda clean, _: clean), denoising(lambda _, noise: noise, 1.1)):
        with pytest.raises(swarmstep.LossError, match="with the same noise"):
            optimizer.minimize(other, POINTS, 4)


def test_a_loss_that_needs_one_batch_size_is_told_of_the_key_beside_its_own_error(office):
    office.init(model := mlp(), rows=ROWS)
    with pytest.raises(RuntimeError, match="invalid for input") as raised:
        office.first(model).minimize(lambda model, batch: (model(batch[0].view(8, 8)).mean(), 8), POINTS, 8)
    assert "must set `batch_size`" in raised.value.__notes__[0]


@pytest.mark.filterwarnings("ignore:.*frozen in the run")
def test_the_run_may_freeze_more_than_the_organisers_model_did(office):
    begin(office, mlp(), counted(classes), POINTS, frozen=["0.*"])
    (model := mlp())[0].requires_grad_(False)
    next(office.first(model).minimize(counted(classes), POINTS, 4))
    assert not model[0].weight.requires_grad


@pytest.mark.parametrize("are_many", [False, True])
def test_figures_that_were_made_with_other_frozen_weights_refuse_only_another_loss(office, monkeypatch, are_many):
    def build():
        (model := mlp())[0].requires_grad_(False)
        return model

    monkeypatch.setattr(reference, "MOST_FROZEN_VALUES", 0 if are_many else 1000)
    begin(office, build(), counted(classes), POINTS, described=build())
    optimizer = office.first(build())
    with pytest.warns(UserWarning, match="had other frozen weights") if are_many else nullcontext():
        next(optimizer.minimize(counted(classes), POINTS, 4))
        with pytest.raises(swarmstep.LossError, match="not the run's loss" if are_many else NOT_THEIRS):
            optimizer.minimize(counted(partial(classes, label_smoothing=0.5)), POINTS, 4)


def amend(office, optimizer, *words):
    """Trains until that is in force."""
    before, batches = optimizer._terms, optimizer.minimize(counted(classes), POINTS, 4)
    command("amend", *words, "--dir", office.dir, "--peer", optimizer.address, "--yes")
    wait_until(lambda: next(batches) is not None and optimizer._terms != before)
    return batches


def test_the_organiser_can_let_another_loss_in(office):
    begin(office, model := mlp(), counted(classes), POINTS)
    optimizer, other = office.first(model), counted(lambda *given: 2 * classes(*given))
    with pytest.raises(swarmstep.LossError, match="raise `loss_tolerance`"):
        optimizer.minimize(other, POINTS, 4)
    amend(office, optimizer, "--loss-tolerance", 1)
    next(optimizer.minimize(other, POINTS, 4))


def test_a_batch_size_that_is_set_later_stops_loops_of_another_and_lets_rows_affect_each_other(office):
    office.init(model := mlp(), rows=ROWS)
    optimizer = office.first(model)
    with pytest.raises(swarmstep.LossError, match="must set `batch_size`"):
        optimizer.minimize(counted(contrastive), POINTS, 8)
    with pytest.raises(swarmstep.LossError, match="batch_size must be 8"):
        next(amend(office, optimizer, "--batch-size", 8))
    next(optimizer.minimize(counted(contrastive), POINTS, 8))


def norm_and_dropout(rate=0.5):
    return mlp(nn.BatchNorm1d(32), nn.Dropout(rate))


def test_a_model_in_eval_mode_is_trained_in_training_mode_and_one_with_a_single_layer_so_is_refused(office):
    begin(office, model := norm_and_dropout().eval(), counted(classes), POINTS)
    optimizer, modes = office.first(model), []
    model.register_forward_pre_hook(lambda *_: modes.append([it.training for it in model[1:3]]))
    batches = optimizer.minimize(counted(classes), POINTS, 4)
    model.eval()
    next(batches)
    assert modes[-1] == [True, True]
    model[1].eval()
    with pytest.raises(swarmstep.LossError, match="norm layers are out of training mode, here, and not in"):
        optimizer.minimize(counted(classes), POINTS, 4)


def test_a_layer_that_the_organiser_holds_too_stays_out_of_training_mode(office):
    (model := norm_and_dropout())[1].eval()
    with pytest.warns(UserWarning, match="so every volunteer's must be"):
        begin(office, model, counted(classes), POINTS)
    batches, modes = office.first(model).minimize(counted(classes), POINTS, 4), []
    model.register_forward_pre_hook(lambda *_: modes.append([it.training for it in model[1:3]]))
    model.eval()
    next(batches)
    assert modes[-1] == [False, True]


def test_the_loss_may_set_the_mode_itself_and_another_dropout_rate_is_refused(office):
    loss = counted(lambda model, batch: classes(model.train(), batch))
    begin(office, norm_and_dropout(), loss, POINTS)
    optimizer = office.first(model := norm_and_dropout())
    next(optimizer.minimize(loss, POINTS, 4))
    model[2].p = 0.1
    with pytest.raises(swarmstep.LossError, match=r"dropout rates are \[0\.1\], and must be \[0\.5\]"):
        optimizer.minimize(loss, POINTS, 2)
