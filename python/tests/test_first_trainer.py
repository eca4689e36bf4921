"""With no fingerprint, every trainer is held to the rows, the loss and the unit of the first whose work was sealed."""

import copy
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import lightning
import pytest
import swarmstep
import torch
from runs import KnownIssue, command, wait_until
from swarmstep.peer.reference import Part
from test_users_parts import programs  # noqa: F401
from torch import nn
from torch.utils.data import DataLoader

ROWS = 1024
TOKENS = torch.randint(16, (ROWS, 9), generator=torch.Generator().manual_seed(0))
NOT_THE_RUNS = "not the run's loss"

pytestmark = pytest.mark.filterwarnings("error:the loss was not compared")


def network():
    return nn.Sequential(nn.Embedding(16, 8), nn.Flatten(0, 1), nn.BatchNorm1d(8), nn.Dropout(0.1), nn.Linear(8, 16))


def by_tokens(model, batch, smoothing=0.0):
    labels = batch[:, 1:].flatten()
    return nn.functional.cross_entropy(model(batch[:, :-1]).float(), labels, label_smoothing=smoothing), len(labels)


def by_rows(model, batch):
    return by_tokens(model, batch)[0], len(batch)


def smoothed(model, batch):
    return by_tokens(model, batch, 0.2)


def close_an_epoch(optimizer, loss=by_tokens, data=TOKENS):
    before, batches = optimizer.epoch, optimizer.minimize(loss, data, 8)
    wait_until(lambda: next(batches) is not None and optimizer.epoch > before)


def test_it_outlasts_its_trainer_and_a_restart_and_holds_a_newcomer(office):
    office.init(network(), rows=ROWS)
    with office.first(network()) as first:
        close_an_epoch(first)
    ben = office.join("ben", office.first().address, model := network(), vote=False)
    swapped = TOKENS[[*range(ROWS - 2), ROWS - 1, ROWS - 2]]
    with pytest.raises(swarmstep.DataSetError, match="another order"):
        ben.minimize(by_tokens, swapped, 8)
    for loss, data in [(smoothed, TOKENS), (by_rows, TOKENS), (by_rows, iter(TOKENS))]:
        with pytest.raises(swarmstep.LossError, match=NOT_THE_RUNS):
            ben.minimize(loss, data, 8)
    model[2].eval()
    with pytest.raises(swarmstep.LossError, match="norm layers are out of training mode"):
        ben.minimize(by_tokens, TOKENS, 8)
    model.train()
    close_an_epoch(ben)
    close_an_epoch(ben, data=itertools.cycle(TOKENS.repeat(1, 4)))
    model.bfloat16()
    close_an_epoch(ben)


def test_of_two_who_begin_together_and_differ_one_is_refused_before_it_computes(office):
    def begin(optimizer, loss):
        start.wait()
        with lock:
            try:
                return optimizer.minimize(loss, TOKENS, 8)
            except swarmstep.LossError:
                return None

    office.init(network(), rows=ROWS)
    address, start, lock = office.first().address, threading.Barrier(2), threading.Lock()
    both = [office.join(name, address, network(), vote=False) for name in ("ann", "ben")]
    with ThreadPoolExecutor(2) as pool:
        begun = list(pool.map(begin, both, [by_tokens, smoothed]))
    assert begun.count(None) == 1 and both[0].epoch == 0


def test_a_trainer_none_of_whose_work_was_sealed_binds_nobody(office):
    office.init(network(), rows=ROWS)
    first = office.first(network())
    with office.join("ann", first.address, network(), vote=False) as ann:
        ann.minimize(smoothed, TOKENS.flip(0), 8)

    def trains():
        try:
            return close_an_epoch(first) is None
        except swarmstep.DataSetError:
            return False

    wait_until(trains)


def test_a_strangers_loss_never_becomes_the_runs(office):
    def plain():
        return nn.Sequential(*network()[:2], nn.Linear(8, 16))

    office.init(plain(), rows=ROWS, open=True)
    first = office.first(plain())
    eve = office.join("eve", first.address, plain(), vote=False)
    next(eve.minimize(smoothed, TOKENS, 2))
    close_an_epoch(first)
    wait_until(lambda: eve.restore() or eve._last_turn.reference[Part.LOSS])
    with pytest.raises(swarmstep.LossError, match=NOT_THE_RUNS):
        next(eve.minimize(smoothed, TOKENS, 2))


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 2406")
def test_a_stranger_is_held_to_the_choice_before_it_is_sealed(office):
    model = nn.Sequential(*network()[:2], nn.Linear(8, 16))
    office.init(model, rows=ROWS, open=True)
    (first := office.first(model)).minimize(by_tokens, TOKENS, 8)
    eve = office.join("eve", first.address, copy.deepcopy(model), vote=False)
    with suppress(swarmstep.LossError):
        eve.minimize(smoothed, TOKENS, 8)
        raise KnownIssue


def test_it_begins_anew_when_the_organiser_amends_what_a_loss_may_do(office):
    office.init(network(), rows=ROWS)
    close_an_epoch(first := office.first(network()))
    batches = first.minimize(by_tokens, TOKENS, 8)
    with ThreadPoolExecutor() as pool:
        pool.submit(command, "amend", "--loss-tolerance", 0.006, "--dir", office.dir, "--peer", first.address, "--yes")
        wait_until(lambda: next(batches) is not None and first._terms.loss_tolerance)
    close_an_epoch(first, smoothed, TOKENS.flip(0))
    ben = office.join("ben", first.address, network(), vote=False)
    with pytest.raises(swarmstep.LossError, match=NOT_THE_RUNS):
        ben.minimize(by_tokens, TOKENS.flip(0), 8)
    close_an_epoch(ben, smoothed, TOKENS.flip(0))


def test_a_schedule_does_not_make_a_later_trainers_loss_another(office):
    office.init(network(), rows=ROWS)
    first = office.first(network())
    for _ in range(2):
        close_an_epoch(first, lambda model, batch: by_tokens(model, batch, 0.2 * min(first.epoch, 1)))


class Module(lightning.LightningModule):
    def __init__(self, loss):
        super().__init__()
        self.net, self.loss = network(), loss

    def training_step(self, batch):
        return self.loss(self.net, batch)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


def with_hidden_count(model, batch):
    """As when it is compiled, the graph does not show what it is the mean of."""
    return nn.functional.cross_entropy(model(batch[:, :-1]), batch[:, 1:].flatten(), reduction="none").mean()


def units_after_fit(programs, loss, epoch, data=TOKENS, **more):  # noqa: F811
    (trainer := programs.lightning(max_epochs=-1, until_epoch=epoch, **more)).fit(Module(loss), DataLoader(data, 8))
    with trainer.swarm as swarm:
        return {(it.weight or it.samples) / it.samples for it in swarm.seals()[-1].contributions}


@pytest.mark.parametrize(
    ("first", "second", "unit"), [(by_tokens, with_hidden_count, 8), (with_hidden_count, by_tokens, 1)]
)
def test_where_a_count_was_guessed_the_later_trainer_takes_the_runs_unit(office, programs, first, second, unit):  # noqa: F811
    office.init(Module(first), rows=ROWS)
    assert units_after_fit(programs, first, 1) == units_after_fit(programs, second, 3) == {unit}


def test_a_guessed_count_is_tested_though_the_batch_size_is_fixed(office, programs):  # noqa: F811
    def masked(model, batch):
        labels = batch[:, 1:].flatten()
        scores = model[4](model[0](batch[:, :-1]).flatten(0, 1))
        return nn.functional.cross_entropy(scores, labels, reduction="none") * (labels > 0), (labels > 0).sum()

    padded = TOKENS.clamp(min=1) * (torch.arange(9) < torch.arange(ROWS)[:, None] % 8 + 2)
    office.init(Module(None), rows=ROWS, batch_size=8)
    with pytest.raises(swarmstep.LossError, match="return loss, N"):
        units_after_fit(programs, lambda *given: ((it := masked(*given))[0] / it[1]).sum(), 1, padded)
    programs.close()
    units = units_after_fit(programs, lambda *given: (it := masked(*given))[0].sum() / it[1], 1, padded)
    assert min(units) > 1


@pytest.mark.usefixtures("an_older_run")
def test_in_an_older_run_a_guess_of_rows_takes_the_unit_of_the_seals(office, programs):  # noqa: F811
    office.init(Module(None), rows=ROWS)
    other = office.first(Module(None))
    close_an_epoch(other, lambda module, batch: by_tokens(module.net, batch))
    programs.peer |= {"folder": office.folder / "ben"}
    joining = {"invitation": office.invite("ben", other.address, vote=False)}
    assert units_after_fit(programs, with_hidden_count, 2, **joining) == {8}


def test_a_schedule_by_a_frameworks_own_counters_does_not_make_another_loss(office, programs):  # noqa: F811
    class Warming(Module):
        def training_step(self, batch):
            return by_tokens(self.net, batch, 0.1 * (self.current_epoch + self.global_step / 4))

        def train_dataloader(self):
            return DataLoader(TOKENS, 8)

    office.init(module := Warming(None), rows=ROWS)
    trainer = programs.lightning(max_epochs=3, limit_train_batches=4, reload_dataloaders_every_n_epochs=1)
    trainer.fit(module)
    assert trainer.global_step == 12
