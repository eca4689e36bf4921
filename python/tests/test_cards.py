"""On a graphics card, `step()` waits for nothing, and a seal still names exactly the batches that its update has."""

import copy
import functools
import threading
import warnings
from contextlib import contextmanager, nullcontext
from itertools import islice, takewhile
from unittest.mock import Mock

import pytest
import torch
from runs import wait_until
from standin_card import RealCard, StandInCard
from swarmstep import edits
from swarmstep.model import devices
from swarmstep.training import verdict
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

    def forward(self, text, labels):
        logits = self.head(self.frozen(self.embedding(text)).tanh())
        return nn.functional.cross_entropy(logits.flatten(0, 1).float(), labels.flatten())


def uncounted(parameter):
    """A `.data` whose writes nothing counts, as if it had been taken before the optimizer was made."""
    return torch.Tensor.data.__get__(parameter)


@pytest.fixture(params=[StandInCard, *[RealCard][: torch.cuda.is_available()]])
def card(request, monkeypatch):
    card, at = request.param(), devices.at
    monkeypatch.setattr(devices, "at", lambda place: card if place == card.place else at(place))
    monkeypatch.setattr(devices, "PIECE_VALUES", 4096)
    return card


class Loop:
    """A peer by itself, past the first steps, which do wait. An epoch is 12 batches."""

    def __init__(self, office, card, dtype=torch.float32, **keys):
        torch.manual_seed(0)
        self.card, self.original, self.seals, self.drawn = card, Net(), [], 0
        office.init(self.original, SGD, **{"rows": len(TEXT), "target_samples": 24, "codec": "f32"} | keys)
        self.model = Net().to(card.place, dtype)
        self.optimizer = office.first(self.model)
        self.batches = iter(self.optimizer.sampler(TEXT, 2))
        for _ in range(edits.FIRST_STEPS):
            self.step()

    def loss(self, labels=LABELS):
        self.rows, self.drawn = next(self.batches), self.drawn + 1
        return self.model(TEXT[self.rows].to(self.card.place), labels[self.rows].to(self.card.place))

    def step(self, context=None):
        (loss := self.loss()).backward()
        with context or nullcontext():
            self.optimizer.step(loss=loss)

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
    (mean := loop.loss() + loss).backward()
    loop.model.head.weight.grad[77, 7] = value
    unsound = loop.rows
    with pytest.warns(UserWarning, match="a batch was dropped"):
        with nullcontext() if position else card.forbidding_waits():
            loop.optimizer.step(loss=mean)
        loop.go_to(2)
    assert not set(unsound) & set(loop.assert_is_sgd()[0])
    loop.assert_drops(**{reason: 1})


def test_so_does_one_that_overflows_a_scaler(office, card):
    loop, scaler = Loop(office, card), torch.amp.GradScaler(card.place.type, init_scale=2.0**10)
    for count in takewhile(lambda _: loop.optimizer.epoch < 2, range(10**6)):
        scaler.scale(loss := loop.loss()).backward()
        if count == 3:
            loop.model.head.bias.grad[0] = torch.inf
        with card.forbidding_waits() if count == 3 else nullcontext():
            scaler.step(loop.optimizer, loss=loss)
        scaler.update()
    loop.assert_is_sgd()
    loop.assert_drops(scaler=1)


def test_a_batch_that_turns_out_to_have_no_tokens_adds_only_its_rows(office, card):
    loop = Loop(office, card)
    (loss := loop.loss(torch.full_like(LABELS, -100))).backward()
    unlabelled = loop.rows
    with card.forbidding_waits():
        loop.optimizer.step(loss=loss)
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
        (torch.nan * loop.loss()).backward()
        loop.optimizer.step()
    assert loop.optimizer.epoch == 1
    loop.go_to(3)
    loop.assert_is_sgd()
    loop.assert_drops(not_finite=100)


@pytest.mark.parametrize("name", ["head", "frozen"])
@pytest.mark.parametrize("edit", [torch.Tensor.neg_, lambda it: it.copy_(it.flip(1)), lambda it: it[99, 99].add_(1e-6)])
def test_an_edit_that_pytorch_does_not_count_is_caught_before_the_sum_leaves(office, card, name, edit):
    loop = Loop(office, card)
    edit(uncounted(getattr(loop.model, name).weight))
    with pytest.warns(UserWarning, match="they are restored"):
        loop.go_to(1)
    loop.wait_for_drops()
    lost = loop.optimizer.status()["drop_reasons"]["parameters_changed"]
    # The next costs one batch.
    loop.step()
    edit(uncounted(getattr(loop.model, name).weight))
    with pytest.warns(UserWarning, match="they are restored"):
        loop.go_to(2)
    loop.assert_drops(parameters_changed=lost + 1)
    loop.assert_is_sgd()


@pytest.mark.parametrize("name", ["head", "frozen"])
@pytest.mark.parametrize("is_on_card", [True, False])
def test_so_is_one_that_is_undone_after_a_step(office, card, monkeypatch, name, is_on_card):
    """As when a loop swaps averaged weights in, and is late to swap them out."""
    if not is_on_card:
        monkeypatch.setattr(devices, "at", functools.cache(devices.Processor))
        monkeypatch.setattr(edits, "ALWAYS_READ_VALUES", 0)
        card = devices.at(torch.device("cpu"))
    loop = Loop(office, card)
    weights = uncounted(getattr(loop.model, name).weight)
    with pytest.warns(UserWarning, match="they are restored"):
        before = weights.clone()
        weights.neg_()
        loop.step()
        weights.copy_(before)
        loop.go_to(2)
    loop.assert_is_sgd()


def test_so_is_one_that_a_new_state_would_overwrite_while_its_sum_stays_open(office, card):
    """An edit makes the gradient of `marker` other than zero. Until then each step has a whole epoch's rows, so that
    the epoch which the loop waits for needs no top-up."""
    model = nn.ParameterDict({name: torch.zeros(1) for name in ("edited", "marker", "moving")})
    office.init(model, rows=4096, staleness=1, target_samples=64, codec="f32")
    optimizer = office.first(model.to(card.place))
    batches, has_edited = iter(optimizer.sampler(range(4096), 1)), False
    # The sum is not fetched, and so not compared, until that state is loaded.
    node, edited_at = optimizer._node, None
    optimizer._sums._node = Mock(wraps=node, wait_for_cut=lambda: node.wait_for_cut() and optimizer.epoch != edited_at)
    with pytest.warns(UserWarning, match="they are restored"):
        while not has_edited or optimizer.epoch < has_edited + 2:
            if not has_edited and optimizer.epoch >= edits.FIRST_STEPS and optimizer.tag == optimizer.epoch + 2:
                wait_until(lambda: optimizer.status()["epoch"] > optimizer.epoch)
                uncounted(model["edited"]).fill_(1)
                has_edited, edited_at = optimizer.tag, optimizer.epoch
            (model["edited"] * model["marker"] + model["moving"]).sum().backward()
            optimizer.step(batches=len(list(islice(batches, 1 if has_edited else 64))))
    assert model["marker"].item() == 0


@pytest.mark.parametrize("name", ["head", "frozen"])
def test_an_edit_of_one_value_through_data_costs_its_sum_though_it_is_undone(office, card, name):
    loop = Loop(office, card)
    row = getattr(loop.model, name).weight.data[7]
    loop.step(card.forbidding_waits())
    before = row.clone()
    row[5] = 50
    with pytest.warns(UserWarning, match="they are restored"):
        loop.step()
    row.copy_(before)
    loop.go_to(2)
    loop.assert_is_sgd()
    loop.assert_drops(parameters_changed=edits.FIRST_STEPS + 2)


def test_a_model_may_be_moved_to_the_card_after_it_has_joined(office, card, monkeypatch):
    office.init(Net(), rows=len(TEXT))
    with monkeypatch.context() as patch:
        patch.setattr(devices, "at", devices.Processor)
        optimizer = office.first(model := Net())
    model.to(card.place).double()
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        model(TEXT[:16].to(card.place), LABELS[:16].to(card.place)).backward()
        optimizer.step(samples=16)
    assert optimizer.epoch == 1


def test_a_stream_that_repeats_a_batch_is_noticed_there_too(office, card):
    office.init(Net())
    optimizer = office.first(model := Net().to(card.place))
    for row in (0, 1, 2, 0, 3):
        model(TEXT[[row]].to(card.place), LABELS[[row]].to(card.place)).backward()
        optimizer.step(samples=4)
    assert optimizer.epoch == 1
    assert wait_until(lambda: optimizer.status()["drop_reasons"]) == {"repeated": 1}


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
    loop.go_to(2)
    loop.assert_is_sgd()


def test_a_sum_is_handed_over_while_the_loop_is_elsewhere(office, card):
    office.init(Net(), rows=len(TEXT), staleness=1)
    optimizer = office.first(model := Net().to(card.place))
    rows = next(iter(optimizer.sampler(TEXT, optimizer.run.target)))
    model(TEXT[rows].to(card.place), LABELS[rows].to(card.place)).backward()
    optimizer.step()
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
    loop.model.zero_grad()
    loop.optimizer.skip()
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


def test_the_flag_of_an_edit_is_read_only_after_the_look_that_sets_it(card, monkeypatch):
    sample, followed = edits._Sample([torch.zeros(4, device=card.place)]), []
    with monkeypatch.context() as patch:
        patch.setattr(card, "mark", lambda: "after the look")
        sample.look()
    monkeypatch.setattr(type(card._runtime.current_stream()), "wait_event", lambda _, mark: followed.append(mark))
    assert not sample.has_differed() and followed == ["after the look"]
