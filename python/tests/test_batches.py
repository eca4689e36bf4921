"""Batches that must not count: those with unsound gradients, and those that another peer has handed in too."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pytest
import torch
from runs import command, wait_until
from torch import nn


@pytest.mark.parametrize(
    ("value", "reason"), [(np.nan, "NaN or infinite"), (-np.inf, "NaN or infinite"), (1e5, "gradient_limit")]
)
def test_one_unsound_batch_in_twenty_costs_only_itself_and_is_told(office, value, reason):
    office.init(40_000, target_samples=100)
    peer = office.first()
    sound = np.ones(peer.run.size, np.float32)
    unsound = np.concatenate([sound[1:], [value]])
    with pytest.warns(UserWarning, match=reason):
        for number in range(105):
            peer.step(unsound if number % 20 == 7 else sound, 1)
    assert (peer.epoch, peer.seals()[-1].samples, set(peer.parameters)) == (1, 100, {-1})
    wait_until(lambda: peer.status()["batches_dropped"] == 5)
    assert "5 batches" in command("status", "--dir", peer.folder)


@pytest.mark.parametrize(
    "spoil", [lambda it: it * np.nan, lambda it: it + (it - it.detach()).sqrt()], ids=["loss", "gradient"]
)
def test_an_optimizer_drops_only_the_batch_that_is_not_a_number_and_says_so(office, spoil):
    def loss(model, batch):
        mean = model(torch.ones(len(batch), 1)).mean()
        return spoil(mean) if 7 in batch else mean, len(batch)

    model = nn.Linear(1, 1, bias=False)
    office.init(model, target_samples=19)
    optimizer, before = office.first(model), model.weight.item()
    with pytest.warns(UserWarning, match="NaN or infinite"):
        assert len(list(optimizer.minimize(loss, iter(range(20)), 1))) == 20
    assert (optimizer.epoch, model.weight.item()) == (1, pytest.approx(before - 1))
    wait_until(lambda: optimizer.status()["batches_dropped"] == 1)


@pytest.mark.parametrize("stalled", [2, 9, 17])
def test_a_lone_trainer_that_stalls_once_is_asked_for_no_more_than_the_target(office, stalled):
    office.init(100, target_samples=19)
    peer = office.first()
    for number in range(19):
        time.sleep(0.4 * (number == stalled))
        peer.step(np.ones(100, np.float32), 1)
    assert (peer.epoch, peer.seals()[-1].samples) == (1, 19)


ROWS, EPOCHS = 20_000, 3


def train_together(office, gradient_of, until):
    """Four peers hand in `gradient_of(peer's index, tag, batch's number under that tag)`, for some epochs and then
    `until(seals, warnings)`. Gives both."""
    office.init(ROWS, target_samples=24)
    first = office.first(keep_parameters=True)
    peers, seals, told = [first, *(office.join(name, first.address) for name in ["ann", "bob", "cat"])], [], set()

    def train(index, peer):
        batches = Counter()
        while True:
            time.sleep(0.02 + 0.002 * index)
            batches[peer.tag] += 1
            peer.step(gradient_of(index, peer.tag, batches[peer.tag]), 1)

    def is_over():
        assert not any(job.done() for job in jobs), [job.exception() for job in jobs if job.done()]
        seals.extend(seal for seal in first.seals() if seal.contributions or not seal.epoch)
        told.update(warning["kind"] for peer in peers for warning in peer.status()["warnings"])
        return len(seals) > EPOCHS and until(seals, told)

    with ThreadPoolExecutor(len(peers)) as pool:
        jobs = [pool.submit(train, *numbered) for numbered in enumerate(peers)]
        try:
            wait_until(is_over)
        finally:
            for peer in peers:
                peer.close()
    return seals, told


def only(row):
    """A gradient by which an update shows how often it has the row."""
    return (np.arange(ROWS) == row % ROWS).astype(np.float32)


def most_times_of_a_row(seals):
    return max(round(max(before.parameters - seal.parameters) * seal.samples) for before, seal in pairwise(seals))


def test_peers_a_few_batches_apart_in_the_same_rows_count_each_once_and_are_told(office, capfd):
    seals, _ = train_together(
        office,
        lambda index, tag, number: only(200 * tag + number + 2 * index),
        until=lambda seals, told: "same_batches" in told or most_times_of_a_row(seals) > 1,
    )
    assert most_times_of_a_row(seals) == 1
    assert "a seed of its own" in capfd.readouterr().err


def has_several_contributors(seals, _):
    return any(len({one.peer for one in seal.contributions}) > 1 for seal in seals)


def test_peers_with_distinct_rows_or_gradients_of_zero_count_side_by_side_with_no_warning(office):
    def gradient_of(index, tag, number):
        return only(800 * tag + 4 * number + index) * (number % 2)

    assert "same_batches" not in train_together(office, gradient_of, has_several_contributors)[1]


def test_peers_whose_gradient_never_changes_count_side_by_side(office):
    train_together(office, lambda *_: only(0), has_several_contributors)
