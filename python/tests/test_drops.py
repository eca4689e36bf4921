"""Every batch that goes into no epoch is counted, and shown with its reason."""

from contextlib import suppress
from urllib.request import urlopen

import pytest
import torch
from runs import COMMAND, command, wait_until
from swarmstep.training import learner
from swarmstep.training.feeds import KEPT_ROWS
from torch import nn

from bench.swarm import free_address

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture(autouse=True)
def no_later_trials(monkeypatch):
    """They come by the clock, and could meet the unsound row."""
    monkeypatch.setattr(learner, "TIME_PER_TRIAL", 1e9)


def loss(model, batch):
    return batch.mean() * model.weight.sum(), len(batch)


def train(optimizer, values, loss=loss, **settings):
    """The checks of the loss have sound rows to look at, since a stream's first rows come before these."""
    rows = torch.tensor([*range(1, KEPT_ROWS + 1), *values], dtype=torch.float32)
    batches = optimizer.minimize(loss, iter(rows), 1, **settings)
    for _ in range(KEPT_ROWS):
        next(batches)
    return batches


def not_finite(_model, optimizer):
    next(train(optimizer, [torch.nan]))


def too_large(_model, optimizer):
    next(train(optimizer, [1e9]))


def scaler(_model, optimizer):
    next(train(optimizer, [1e36], loss_scale=1024))


def parameters_changed(model, optimizer):
    batches = train(optimizer, [0.5])
    model.weight.data += 1
    next(batches)


def repeated(_model, optimizer):
    next(train(optimizer, [3]))


def no_gradient(_model, optimizer):
    def of_nothing(model, batch):
        return loss(model, batch) if batch.all() else (torch.zeros((), requires_grad=True), 1)

    batches = train(optimizer, [0], of_nothing)
    with pytest.warns(UserWarning, match="no gradient for any trained parameter"):
        next(batches)


def interrupted(_model, optimizer):
    def interrupting(model, batch):
        if not batch.all():
            raise KeyboardInterrupt
        return loss(model, batch)

    batches = train(optimizer, [0], interrupting)
    with pytest.raises(KeyboardInterrupt):
        next(batches)


@pytest.mark.parametrize(
    "mistake", [not_finite, too_large, scaler, parameters_changed, repeated, no_gradient, interrupted]
)
def test_a_dropped_batch_is_counted_once_under_its_reason(office, mistake):
    model = nn.Linear(1, 1, bias=False)
    office.init(model, target_samples=1000)
    optimizer = office.first(model)
    mistake(model, optimizer)
    status = wait_until(lambda: (status := optimizer.status())["batches_dropped"] and status)
    assert (status["batches_dropped"], status["drop_reasons"]) == (1, {mistake.__name__: 1})


def test_a_batch_that_misses_its_epoch_is_counted_and_those_in_time_are_not(office):
    office.init(1)
    first = office.first()
    for number in range(40):
        first.step([number], 4)
    slow = office.join("ann", first.address)
    assert (first.epoch, first.status()["drop_reasons"]) == (10, {})
    office.keep_busy(first)
    tag = slow.tag
    wait_until(lambda: slow.status()["swarm_epoch"] >= tag)
    slow.step([1], 1)
    wait_until(lambda: slow.status()["drop_reasons"] == {"missed_epoch": 1})


def test_the_command_and_the_metrics_give_the_reasons(office):
    model = nn.Linear(1, 1, bias=False)
    office.init(model, target_samples=1000)
    optimizer = office.first(model)
    batches = train(optimizer, [torch.nan, torch.nan, 0.5])
    next(batches), next(batches)
    model.weight.data += 1
    next(batches)
    wait_until(lambda: optimizer.status()["batches_dropped"] == 3)
    said = command("status", "--dir", optimizer.folder)
    assert "2 batches since it started: the gradient or the loss was NaN or infinite" in said
    assert "1 batch since it started: the loop had changed the parameters" in said
    address = free_address()
    office.spawn(COMMAND, "dashboard", "--dir", optimizer.folder, "--port", address.rpartition(":")[2])

    def metrics():
        with suppress(OSError), urlopen(f"http://{address}/metrics") as page:
            return page.read().decode()

    lines = wait_until(metrics).splitlines()
    assert [line.split()[-1] for line in lines if 'reason="not_finite"' in line] == ["2"]
