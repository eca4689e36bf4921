"""On a graphics card, a batch waits for nothing, and a seal still names exactly the batches that its update has."""

import copy
import functools
import threading
import warnings
from contextlib import contextmanager, nullcontext
from unittest.mock import Mock

import pytest
import swarmstep
import torch
from runs import wait_until
from standin_card import RealCard, StandInCard
from swarmstep.model import devices
from swarmstep.training import learner, sums, verdict
from swarmstep.training.objective import is_experimenting
from torch import nn

WIDTH = 100
SGD = '[optimizer]\nkind = "sgd"\nlr = 0.5\n'
_random = torch.Generator().manual_seed(0)
TEXT = torch.randint(WIDTH, (4096, 6), generator=_random)
LABELS = TEXT.roll(1, 1).masked_fill(torch.rand(TEXT.shape, generator=_random) < torch.arange(6) / 6, -100)


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(WIDTH, WIDTH)
        self.frozen = nn.Linear(WIDTH, WIDTH).requires_grad_(False)
        self.head = nn.Linear(WIDTH, WIDTH)
        self.register_buffer("shift", torch.rand(WIDTH))

    def forward(self, text, labels):
        logits = self.head(self.frozen(self.embedding(text) + self.shift).tanh())
        return nn.functional.cross_entropy(logits.flatten(0, 1).float(), labels.flatten())


@pytest.fixture(params=[StandInCard, *[RealCard][: torch.cuda.is_available()]])
def card(request, monkeypatch):
    card, at = request.param(), devices.at
    monkeypatch.setattr(devices, "at", lambda place: card if place == card.place else at(place))
    monkeypatch.setattr(devices, "PIECE_VALUES", 4096)
    # A trial does wait, and comes by the clock.
    monkeypatch.setattr(learner, "TIME_PER_TRIAL", 1e9)
    return card


def loss_of(model, rows, labels=LABELS):
    place = model.head.weight.device
    text, labels = (it[rows].to(place, non_blocking=True) for it in (TEXT, labels))
    return model(text, labels), (labels != -100).sum()


class Loop:
    """A peer by itself, after three batches. An epoch is 12."""

    def __init__(self, office, card, dtype=torch.float32, loss_scale=1.0, **keys):
        torch.manual_seed(0)
        self.card, self.original, self.seals, self.drawn = card, Net(), [], 0
        office.init(self.original, SGD, **{"rows": len(TEXT), "target_samples": 24, "codec": "f32"} | keys)
        self.model = Net().to(card.place, dtype)
        self.optimizer, self.loss_scale = office.first(self.model), loss_scale
        self.begin()
        for _ in range(3):
            self.step()

    def begin(self):
        given = {"collate": list, "loss_scale": self.loss_scale}
        self.batches = self.optimizer.minimize(self.loss, range(len(TEXT)), 2, **given)

    def loss(self, model, rows):
        if is_experimenting():
            return loss_of(model, rows)
        self.rows, self.drawn = rows, self.drawn + 1
        mean, count = loss_of(model, rows, self.labels)
        return self.spoil(mean), count

    def step(self, context=None, spoil=lambda mean: mean, labels=LABELS):
        self.spoil, self.labels = spoil, labels
        with context or nullcontext():
            next(self.batches)

    def with_gradient(self, value):
        """A `spoil` that adds this to one value of the gradient, and nothing to the loss."""

        def spoil(mean):
            (one := self.model.head.weight[77, 7] * 1).register_hook(lambda it: it + value)
            return mean + 0 * one

        return spoil

    def go_to(self, updates):
        while not any(seal.steps >= updates and seal.epoch <= self.optimizer.epoch for seal in self.seals):
            self.step()
            self.seals += self.optimizer.seals()

    def assert_is_sgd(self, atol=1e-5):
        """The model is what one process makes of the rows that the seals name. Gives each epoch's."""
        reference, epochs = copy.deepcopy(self.original), []
        self.seals += self.optimizer.seals()
        for seal in (it for it in self.seals if it.contributions and it.epoch <= self.optimizer.epoch):
            epochs.append(rows := self.optimizer.rows_of(at for one in seal.contributions for at in one.ids))
            reference.zero_grad()
            (loss := reference(TEXT[rows], LABELS[rows])).backward()
            torch.optim.SGD(reference.parameters(), lr=0.5).step()
            assert len(rows) >= 24 and seal.loss == pytest.approx(loss.item(), abs=10 * atol)
            assert sum(one.weight for one in seal.contributions) == (LABELS[rows] != -100).sum()
        for ours, theirs in zip(self.model.parameters(), reference.parameters(), strict=True):
            torch.testing.assert_close(ours.cpu().float(), theirs, atol=atol, rtol=0)
        assert epochs
        return epochs

    def wait_for_drops(self):
        """At an epoch's end every batch has counted, or been dropped once."""
        self.seals += self.optimizer.seals()
        dropped = self.drawn - sum(seal.samples for seal in self.seals) // 2
        wait_until(lambda: self.optimizer.status()["batches_dropped"] >= dropped)
        return dropped

    def assert_drops(self, **reasons):
        """Making up for a batch can leave a surplus."""
        surplus = self.wait_for_drops() - sum(reasons.values())
        assert self.optimizer.status()["drop_reasons"] == reasons | ({"missed_epoch": surplus} if surplus else {})


@pytest.mark.parametrize(("dtype", "atol"), [(torch.float32, 1e-5), (torch.bfloat16, 2e-2)])
def test_no_step_within_an_epoch_waits_and_the_trained_values_cross_once_each_way(
    office, card, monkeypatch, dtype, atol
):
    loop = Loop(office, card, dtype)
    loop.go_to(1)
    card.transfers.clear()
    downloads, download = [], card.download
    monkeypatch.setattr(card, "download", lambda *arguments: downloads.append(download(*arguments)))
    for _ in range(6):
        loop.step(card.forbidding_waits())
    assert len(card.transfers) == 6 and max(card.transfers) <= 20
    loop.go_to(2)
    # On a busy machine the node may cut a sum early, and top it up.
    due = (len(downloads) + 1) * 4 * sum(it.numel() for it in loop.model.parameters() if it.requires_grad)
    assert due < sum(card.transfers) < 1.01 * due
    loop.assert_is_sgd(atol)


@pytest.mark.parametrize("position", [0, 8], ids=["early", "last"])
@pytest.mark.parametrize(
    ("value", "loss", "reason"),
    [(torch.nan, 0, "not_finite"), (-torch.inf, 0, "not_finite"), (0, torch.nan, "not_finite"), (-1e9, 0, "too_large")],
)
def test_a_batch_that_turns_out_unsound_after_its_step_costs_only_itself(office, card, position, value, loss, reason):
    loop = Loop(office, card)
    for _ in range(position):
        loop.step()
    with pytest.warns(UserWarning, match="a batch was dropped"):
        loop.step(None if position else card.forbidding_waits(), lambda it: loop.with_gradient(value)(it) + loss)
        unsound = loop.rows
        loop.go_to(2)
    assert not set(unsound) & set(loop.assert_is_sgd()[0])
    loop.assert_drops(**{reason: 1})


def test_so_does_one_that_overflows_the_loss_scale_which_is_then_halved(office, card):
    loop, scales = Loop(office, card, loss_scale=2.0**10), []
    loop.step(card.forbidding_waits(), loop.with_gradient(torch.inf))
    loop.go_to(2)
    loop.assert_is_sgd()
    loop.assert_drops(scaler=1)
    loop.step(spoil=lambda mean: mean.register_hook(scales.append) and mean)
    assert scales == [2.0**9]


def test_a_batch_that_turns_out_to_have_no_tokens_adds_only_its_rows(office, card):
    loop = Loop(office, card)
    loop.step(card.forbidding_waits(), labels=torch.full_like(LABELS, -100))
    unlabelled = loop.rows
    loop.go_to(1)
    counted = [one for seal in loop.seals for one in seal.contributions]
    rows = loop.optimizer.rows_of(at for one in counted for at in one.ids)
    assert sum(one.weight for one in counted) == (LABELS[list(set(rows) - set(unlabelled))] != -100).sum()
    assert set(unlabelled) < set(rows) and all(it.isfinite().all() for it in loop.model.parameters())


@pytest.mark.filterwarnings("ignore:a batch was dropped")
def test_a_card_that_gives_only_garbage_for_a_while_closes_no_epoch_and_then_goes_on(office, card):
    loop = Loop(office, card)
    loop.go_to(1)
    for _ in range(100):
        loop.step(spoil=lambda mean: torch.nan * mean)
    assert loop.optimizer.epoch == 1
    loop.go_to(3)
    loop.assert_is_sgd()
    loop.assert_drops(not_finite=100)


EDITS = {
    "signs": torch.Tensor.neg_,
    "rows": lambda it: it.copy_(it.flip(0)),
    "columns": lambda it: it.copy_(it.flip(1)),
    "two pairs": lambda it: it[50, :4].copy_(it[50, :4].roll(2)),
    "one value": lambda it: it[99, 99].add_(1e-6),
}


@pytest.mark.parametrize("name", ["head", "frozen"])
@pytest.mark.parametrize("edit", EDITS.values(), ids=EDITS)
def test_an_edit_that_pytorch_does_not_count_costs_the_batches_until_it_is_known(office, card, name, edit):
    loop = Loop(office, card)
    edit(getattr(loop.model, name).weight.data)
    with pytest.warns(UserWarning, match="they are restored"):
        loop.step(card.forbidding_waits())
        loop.go_to(1)
    assert loop.wait_for_drops() and "parameters_changed" in loop.optimizer.status()["drop_reasons"]
    loop.go_to(2)
    loop.assert_is_sgd()


@pytest.mark.parametrize("name", ["head", "frozen"])
@pytest.mark.parametrize("is_on_card", [True, False])
def test_an_edit_of_one_value_that_is_undone_after_a_batch_costs_just_that(office, card, monkeypatch, name, is_on_card):
    if not is_on_card:
        monkeypatch.setattr(devices, "at", functools.cache(devices.Processor))
        card = devices.at(torch.device("cpu"))
    loop = Loop(office, card)
    row = getattr(loop.model, name).weight.data[7]
    with pytest.warns(UserWarning, match="they are restored"):
        before = row.clone()
        row[5] += 1e-3
        loop.step()
        row.copy_(before)
        loop.go_to(2)
    loop.assert_is_sgd()
    loop.assert_drops(parameters_changed=1)


@pytest.mark.filterwarnings("ignore:the loop changed")
def test_a_buffer_that_batches_begin_to_change_is_refused_before_one_of_them_counts(office, card):
    loop = Loop(office, card)
    with pytest.raises(swarmstep.ModelMismatchError, match="shift has changed here"):
        for _ in range(100):
            loop.model.shift += 1
            loop.step()
    loop.begin()
    loop.go_to(2)
    loop.assert_is_sgd()


class Normed(nn.Module):
    """Its layers see the rows themselves, so that their statistics do not depend on the weights."""

    def __init__(self):
        super().__init__()
        self.norms = nn.ModuleList(
            [nn.BatchNorm1d(2), nn.BatchNorm1d(2, momentum=0.01), nn.InstanceNorm1d(2, track_running_stats=True)]
        )
        self.head = nn.Linear(3, 1)

    def loss(self, rows):
        inputs = TEXT[rows].view(-1, 2, 3).to(self.head.weight, non_blocking=True)
        loss = self.head(sum(norm(inputs) for norm in self.norms)).float().square().mean()
        return loss, len(rows)


def begin_normed(office, card, dtype=torch.float32):
    """A peer by itself, after three batches that all have the same rows. An epoch is 12."""
    office.init(Normed(), SGD.replace("0.5", "0.001"), rows=len(TEXT), target_samples=24, codec="f32", batch_size=2)
    optimizer = office.first(model := Normed().to(card.place, dtype))
    batches = optimizer.minimize(Normed.loss, range(len(TEXT)), 2, collate=lambda _: [0, 1])
    next(batches), next(batches), next(batches)
    return optimizer, model, batches


@pytest.mark.parametrize(("dtype", "rtol"), [(torch.float32, 1e-4), (torch.bfloat16, 2e-2)])
def test_no_step_waits_for_norm_layers_and_their_statistics_are_those_of_one_process(office, card, dtype, rtol):
    optimizer, model, batches = begin_normed(office, card, dtype)
    with card.forbidding_waits():
        next(batches), next(batches), next(batches)
    while optimizer.epoch < 2:
        next(batches)
    alone = Normed()
    for _ in range(12 * optimizer.epoch):
        alone.loss([0, 1])
    for (name, ours), theirs in zip(model.named_buffers(), alone.buffers(), strict=True):
        torch.testing.assert_close(ours.cpu().to(theirs), theirs, rtol=rtol, atol=0, msg=name)


@pytest.mark.parametrize(
    ("garbage", "reason", "costs_its_sum"),
    [(torch.nan, "not_finite", False), (1e30, "too_large", False), (5e15, "too_large", True)],
)
def test_statistics_that_turn_out_unsound_after_their_step_never_reach_the_run(
    office, card, garbage, reason, costs_its_sum
):
    optimizer, model, batches = begin_normed(office, card)
    hook = model.norms[0].register_forward_hook(lambda norm, _, out: (norm.running_mean.data.fill_(garbage), out)[1])
    with pytest.warns(UserWarning, match="a batch was dropped"):
        with card.forbidding_waits():
            next(batches)
        hook.remove()
        while optimizer.epoch < 2:
            next(batches)
    assert 0 < model.norms[0].running_mean.min() <= model.norms[0].running_mean.max() < WIDTH
    assert (optimizer.status()["drop_reasons"][reason] > 1) == costs_its_sum


def test_the_node_hears_of_garbage_in_statistics_that_are_read_late(office, card, monkeypatch):
    growths, growth = [], sums.Sum.buffer_growth
    _, model, batches = begin_normed(office, card)
    monkeypatch.setattr(sums.Sum, "buffer_growth", lambda total: growths.append(growth(total)) or growths[-1])
    model.norms[0].register_forward_hook(lambda norm, _, out: (norm.running_mean.data.fill_(1e6), out)[1])
    while not growths:
        next(batches)
    assert growths[0] > 1e6


def test_a_new_state_does_not_hide_an_edit_of_a_frozen_parameter(office, card):
    loop = Loop(office, card)
    loop.go_to(1)
    loop.model.frozen.bias.data.add_(1)
    loop.optimizer._prepare_load()
    loop.optimizer._load(*loop.optimizer._node.wait().take_planes())
    with pytest.warns(UserWarning, match="they are restored"):
        loop.go_to(3)
    loop.assert_is_sgd()


def test_a_model_may_be_moved_to_the_card_after_it_has_joined(office, card, monkeypatch):
    office.init(Net(), rows=len(TEXT))
    with monkeypatch.context() as patch:
        patch.setattr(devices, "at", devices.Processor)
        optimizer = office.first(model := Net())
    model.to(card.place).double()
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        next(optimizer.minimize(loss_of, range(len(TEXT)), 16, collate=list))
    assert optimizer.epoch == 1


@pytest.mark.filterwarnings("ignore:a batch was dropped")
def test_a_stream_waits_for_nothing_either_and_its_repeated_and_unsound_batches_cost_only_themselves(office, card):
    def loss(model, batch):
        text, labels, factors = (it.to(card.place, non_blocking=True) for it in batch)
        return model(text, labels) * factors.mean(), (labels != -100).sum()

    office.init(alone := Net(), SGD, codec="f32")
    optimizer = office.first(model := Net().to(card.place))
    rows = torch.tensor([4 * batch + at for batch in (0, 1, 9, 0, 2, 3) for at in range(4)])
    batches = optimizer.minimize(
        loss, zip(TEXT[rows], LABELS[rows], torch.where(rows < 16, 1, torch.nan), strict=True), 4
    )
    with card.forbidding_waits():
        next(batches), next(batches), next(batches)
    list(batches)
    wait_until(lambda: optimizer.status()["drop_reasons"] == {"repeated": 1, "not_finite": 1})
    alone(TEXT[:16], LABELS[:16]).backward()
    torch.optim.SGD(alone.parameters(), lr=0.5).step()
    torch.testing.assert_close(model.cpu().state_dict(), alone.state_dict(), atol=1e-5, rtol=0)


@pytest.mark.parametrize("when", ["before", "halfway"])
def test_an_interrupt_between_telling_the_node_and_adding_leaves_no_sample_without_its_gradient(
    office, card, monkeypatch, when
):
    loop, add = Loop(office, card), verdict.Verdict.add

    def be_interrupted(*arguments):
        if when == "halfway":
            add(arguments[0], arguments[1][:1], arguments[2][:1])
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(
            *((verdict.Verdict, "add") if when == "halfway" else (loop.optimizer._sums, "_sum_of")), be_interrupted
        )
        loop.step()
    loop.begin()
    loop.go_to(2)
    loop.assert_is_sgd()


def test_a_sum_is_handed_over_while_the_loop_is_elsewhere(office, card):
    office.init(Net(), rows=len(TEXT), staleness=1)
    optimizer = office.first(Net().to(card.place))
    next(optimizer.minimize(loss_of, range(len(TEXT)), optimizer.run.target, collate=list))
    wait_until(lambda: optimizer.status()["epoch"] == 1)


@pytest.mark.parametrize("pieces", [1, 1000], ids=["midway", "after_the_last_value"])
def test_a_sum_whose_download_fails_is_not_offered(office, card, monkeypatch, pieces):
    loop, download = Loop(office, card), card.download
    loop.go_to(1)

    def break_off(parts, write):
        monkeypatch.setattr(card, "download", download)
        writers = iter([write] * pieces)
        download(parts, lambda *piece: next(writers, Mock())(*piece))
        raise RuntimeError("the card fell off the bus")

    monkeypatch.setattr(card, "download", break_off)
    with pytest.raises(RuntimeError, match="fell off"):
        loop.go_to(3)
    loop.begin()
    loop.go_to(3)
    loop.assert_is_sgd()
    assert loop.wait_for_drops() > 0


def test_a_state_is_loaded_on_the_loops_own_stream(office, card, monkeypatch):
    runtime, current, used = card._runtime, threading.local(), []
    loop, upload, enter = Loop(office, card), card.upload, runtime.stream

    @contextmanager
    def noting(stream):
        current.stream = stream
        with enter(stream):
            yield
        del current.stream

    monkeypatch.setattr(runtime, "stream", noting)
    monkeypatch.setattr(card, "upload", lambda *given: (used.append(vars(current).get("stream")), upload(*given)))
    loop.go_to(1)
    assert used and all(it == runtime.current_stream(card.place) for it in used)
