"""`swarmstep.Peer`: flat arrays in, each epoch's parameters out."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import cycle, pairwise

import numpy as np
import pytest
import swarmstep
import torch
from runs import PATIENCE_S, Office, command, wait_until
from safetensors.numpy import load_file
from torch import nn

SIZE, ROWS = 40_000, 512
"""The parameters fill more than two chunks."""


def gradient(parameters, rows):
    """Depends on the parameters, so that one computed on any other state than its seal says would show."""
    return 0.5 * parameters + np.mean([np.cos(row * np.arange(SIZE)) for row in rows], axis=0)


@pytest.mark.parametrize("staleness", [0, 1])
def test_every_update_is_the_mean_over_distinct_rows_on_the_states_that_its_seal_names(office, staleness):
    office.init(SIZE, target_samples=64, rows=ROWS, staleness=staleness)
    first = office.first(keep_parameters=True)
    seals, keys = [], {first.key}

    def shared():
        return [seal for seal in list(seals) if len({one.peer for one in seal.contributions}) == 3]

    def train(peer, sizes, ahead):
        drawn = [peer.draw(sizes[0]) for _ in range(ahead)]
        for size in cycle(sizes):
            drawn.append(peer.draw(size))
            batch = drawn.pop(0)
            time.sleep(0.2)
            peer.step(gradient(peer.parameters, batch.rows), batch, loss=float(np.mean(batch.rows)))
            if peer is first:
                seals.extend(first.seals())
            if len(shared()) >= 4:
                return

    def volunteer(name, sizes, ahead):
        peer = office.join(name, first.address)
        keys.add(peer.key)
        train(peer, sizes, ahead)

    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(train, first, [3], 0), pool.submit(volunteer, "ann", [1, 7], 2)]
        for job in [*jobs, pool.submit(volunteer, "bob", [5], 4)]:
            job.result(PATIENCE_S)

    parameters = {seal.state: seal.parameters for seal in seals}
    assert [seal.steps for seal in seals if seal.contributions] == list(range(1, seals[-1].steps + 1))
    for before, seal in pairwise(seals):
        if not seal.contributions:
            continue
        spans = [span for one in seal.contributions for span in one.spans]
        rows = first.rows_of(sample for span in spans for sample in span.ids)
        assert len(set(rows)) == len(rows) == seal.samples >= 64
        assert staleness == 1 or {span.state for span in spans} == {before.state}
        total = sum(len(span.ids) * gradient(parameters[span.state], first.rows_of(span.ids)) for span in spans)
        np.testing.assert_allclose(seal.parameters, before.parameters - total / len(rows), atol=1e-5)
        assert seal.loss == pytest.approx(np.mean(rows), rel=1e-4)
    assert {one.peer for one in shared()[0].contributions} == keys


def test_a_loop_with_data_of_its_own_gives_only_the_number_of_samples(office):
    office.init(3)
    peer = office.first()
    while peer.epoch < 2:
        peer.step([1, 2, 3], 5)
    assert peer.parameters.tolist() == [-2, -4, -6]
    assert not peer.parameters.flags.writeable
    assert peer.state_hash == peer.seals()[-1].state


def test_a_lossy_codecs_noise_averages_out_over_epochs_and_trips_no_limit(office):
    office.init(SIZE, codec="rot2-4", gradient_limit=1.01)
    peer, truth = office.first(), np.cos(np.arange(SIZE))
    while peer.epoch < 8:
        peer.step(truth, 16)
    error = peer.parameters / -peer.epoch - truth
    # One epoch's is 0.14.
    assert 0.001 < np.sum(error**2) / np.sum(truth**2) < 0.04


def test_a_batch_that_is_handed_in_twice_counts_once(office):
    office.init(1, rows=64)
    peer = office.first()
    batch = peer.draw(8)
    peer.step([1], batch)
    peer.step([1000], batch)
    while peer.epoch < 1:
        peer.step([1], peer.draw(8))
    assert peer.parameters.tolist() == [-1]


def test_a_gradient_that_misses_its_epoch_is_dropped(office):
    office.init(1)
    first = office.first(keep_parameters=True)
    office.keep_busy(first)
    late = office.join("late", first.address)
    tag = late.tag
    wait_until(lambda: first.epoch > tag)
    late.step([1000], 16)
    assert late.epoch > tag
    wait_until(lambda: first.epoch > late.tag + 1)
    assert all(one.peer != late.key for seal in first.seals() for one in seal.contributions)
    assert first.parameters[0] > -first.epoch


def test_the_status_command_shows_a_python_peer_with_its_samples_and_caps(office):
    office.init(1)
    peer = office.first(max_upload_bytes_per_s=10**6, max_monthly_bytes=10**9)
    while peer.epoch < 2:
        peer.step([1], 16, loss=2.5)
    samples = sum(seal.samples for seal in peer.seals())
    wait_until(lambda: peer.status()["samples_counted"] == samples)
    status = json.loads(command("status", "--json", "--dir", peer.folder))
    assert (status["peer"], status["trains"], status["samples_counted"]) == (peer.key, True, samples)
    assert status["phase"] != "stopped"
    assert status["history"][-1]["loss"] == 2.5
    assert (status["traffic"]["max_upload_bytes_per_s"], status["traffic"]["max_monthly_bytes"]) == (10**6, 10**9)


def test_a_peer_that_is_closed_and_made_again_goes_on_where_it_was(office):
    office.init(1)
    with office.first() as peer:
        while peer.epoch < 2:
            peer.step([1], 16)
    with pytest.raises(swarmstep.StoppedError):
        peer.step([1], 16)
    again = office.first()
    assert (again.epoch, again.key, again.parameters.tolist()) == (2, peer.key, [-2])


def test_one_peer_after_another_catches_up_with_a_lone_donor_whose_epochs_are_very_short(office):
    office.init(2)
    first = office.first()
    office.keep_busy(first, pause_s=0.01)
    for name in ["ann", "bob", "cat", "dan", "eve"]:
        epoch = first.epoch
        with office.join(name, first.address, vote=False) as peer:
            assert peer.epoch >= epoch


def test_a_run_with_few_trained_parameters_beside_a_large_frozen_tensor_can_be_joined_and_exported(office):
    model = nn.ParameterDict({"adapter": torch.zeros(8), "base": torch.arange(float(SIZE))})
    office.init(model, frozen=["base"])
    first = office.first()
    exported = office.folder / "exported.safetensors"
    command("export", exported, "--newest", "--invitation", office.invite("bob", first.address))
    assert load_file(exported)["base"].tolist() == list(range(SIZE))
    assert office.join("ann", first.address).fixed.tolist() == list(range(SIZE))


def test_a_run_that_begins_from_an_export_with_the_optimizer_takes_the_steps_that_the_first_would_have(office):
    def train(peer, epochs):
        while peer.epoch < epochs:
            peer.step(np.cos(3 * peer.parameters + [1, 2]), 16)
        return peer.parameters.tolist()

    adamw = "[optimizer]\nlr = 0.5\n"
    office.init(2, adamw)
    first, exported = office.first(), office.folder / "exported.safetensors"
    train(first, 3)
    command("export", exported, "--newest", "--optimizer", "--dir", first.folder)
    second = Office(office.folder / "second", office.cleanup)
    second.init(2, adamw, weights=str(exported))
    assert train(second.first(), 3) == train(first, 6)


def test_one_batch_may_not_be_handed_in_as_two(office):
    office.init(SIZE, target_samples=64, rows=ROWS)
    peer = office.first()
    batch = peer.draw(8)
    for batches in ([batch, batch], []):
        with pytest.raises(swarmstep.DataSetError, match="each once"):
            peer.step(gradient(peer.parameters, batch.rows), batches)


def test_batches_may_come_from_an_iterator(office):
    office.init(SIZE, target_samples=64, rows=ROWS)
    peer, deadline = office.first(), time.monotonic() + PATIENCE_S
    while peer.epoch < 1:
        assert time.monotonic() < deadline
        one, other = peer.draw(8), peer.draw(8)
        peer.step(gradient(peer.parameters, [*one.rows, *other.rows]), iter([one, other]))


def test_a_loop_that_draws_its_rows_may_not_give_only_their_number(office):
    office.init(SIZE, target_samples=64, rows=ROWS)
    peer = office.first()
    batch = peer.draw(8)
    with pytest.raises(swarmstep.DataSetError, match="the batch itself"):
        peer.step(gradient(peer.parameters, batch.rows), len(batch))


def test_empty_batches_do_not_shrink_the_weight_of_those_that_name_none(office):
    office.init(4, target_samples=48, rows=4096)
    first, seals = office.first(), []

    def train(peer):
        with suppress(swarmstep.StoppedError):
            for is_empty in cycle([False, False, True]):
                peer.step(np.ones(4), peer.draw(4), weight=0 if is_empty else None)
                seals.extend(peer.seals() if peer is first else [])
                time.sleep(0.02)

    with ThreadPoolExecutor() as pool, first, office.join("ada", first.address) as ada:
        work = [pool.submit(train, it) for it in (first, ada)]
        wait_until(lambda: sum(len({it.peer for it in seal.contributions}) == 2 for seal in list(seals)) > 4)
    assert [it.result() for it in work] == [None] * 2
    assert all(it.weight % 4 == 0 for seal in seals for it in seal.contributions)
