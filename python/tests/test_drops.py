"""Every batch that goes into no epoch is counted, and shown with its reason."""

from contextlib import suppress
from urllib.request import urlopen

import pytest
import swarmstep
import torch
from runs import COMMAND, command, wait_until
from torch import nn

from bench.swarm import free_address

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def backward(model, value=1.0):
    (value * model.weight.sum()).backward()


def not_finite(model, optimizer):
    backward(model, torch.nan)
    optimizer.step(samples=1)


def too_large(model, optimizer):
    backward(model, 1e9)
    optimizer.step(samples=1)


def no_gradient(_model, optimizer):
    optimizer.step(samples=1)


def scaler(model, optimizer):
    scaling = torch.amp.GradScaler("cpu")
    scaling.scale(torch.inf * model.weight.sum()).backward()
    scaling.step(optimizer, samples=1)


def parameters_changed(model, optimizer):
    backward(model)
    model.weight.data += 1
    optimizer.step(samples=1)


def interrupted(model, optimizer):
    backward(model)
    with pytest.raises(swarmstep.DataSetError):
        optimizer.step()


def rows_unknown(model, optimizer):
    next(batches := iter(optimizer.sampler(range(64), 1)))
    try:
        raise KeyboardInterrupt
    except KeyboardInterrupt:
        optimizer.zero_grad()
    next(batches)
    backward(model)
    optimizer.step(batches=2)


def repeated(model, optimizer):
    for value in (1, 2, 1):
        backward(model, value)
        optimizer.step(samples=1)


@pytest.mark.parametrize(
    "mistake", [not_finite, too_large, no_gradient, scaler, parameters_changed, interrupted, rows_unknown, repeated]
)
def test_a_dropped_batch_is_counted_once_under_its_reason(office, mistake):
    model = nn.Linear(1, 1, bias=False)
    office.init(model, rows=64)
    optimizer = office.first(model)
    optimizer.skip()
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
    office.init(model)
    optimizer = office.first(model)
    for mistake in (no_gradient, no_gradient, parameters_changed):
        mistake(model, optimizer)
    said = command("status", "--dir", optimizer.folder)
    assert "2 batches since it started: there was no gradient" in said
    assert "1 batch since it started: the loop had changed the parameters" in said
    address = free_address()
    office.spawn(COMMAND, "dashboard", "--dir", optimizer.folder, "--port", address.rpartition(":")[2])

    def metrics():
        with suppress(OSError), urlopen(f"http://{address}/metrics") as page:
            return page.read().decode()

    lines = wait_until(metrics).splitlines()
    assert [line.split()[-1] for line in lines if 'reason="no_gradient"' in line] == ["2"]
