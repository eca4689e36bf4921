"""What goes into an epoch on real peers: about the target's samples, and none from a faulty machine."""

import threading
import time
from contextlib import suppress

import numpy as np
import pytest
import swarmstep
from runs import wait_until

GOAL = np.cos(np.arange(1024, dtype=np.float32))
BATCH = 8


def start_training(office, peer, gradient, pause_s):
    """Gives the list to which the peer's seals are added."""
    seals = []

    def work():
        with suppress(swarmstep.StoppedError):
            while True:
                batch = peer.draw(BATCH)
                time.sleep(pause_s)
                peer.step(gradient(peer), batch)
                seals.extend(peer.seals())

    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    office.cleanup.callback(thread.join)
    office.cleanup.callback(peer.close)
    return seals


def sound(peer):
    return peer.parameters - GOAL + np.random.default_rng().normal(0, 0.05, GOAL.size).astype(np.float32)


def warnings_of(peer, kind):
    return [warning for warning in peer.status()["warnings"] if warning["kind"] == kind]


@pytest.mark.parametrize(
    "faulty",
    [lambda peer: 1000 * sound(peer), lambda peer: np.random.default_rng().normal(0, 1000, GOAL.size)],
    ids=["too large", "noise"],
)
def test_a_faulty_machine_is_left_out_told_and_named_while_the_others_learn(office, faulty):
    office.init(GOAL.size, 'optimizer = { kind = "sgd", lr = 0.2 }', target_samples=96, rows=100_000, staleness=1)
    first = office.first()
    seals = start_training(office, first, sound, 0.05)
    start_training(office, office.join("ada", first.address), sound, 0.05)
    wait_until(lambda: any(len({it.peer for it in seal.contributions}) == 2 for seal in seals))

    mallory = office.join("mal", first.address)
    start_training(office, mallory, faulty, 0.05)
    wait_until(lambda: warnings_of(mallory, "outlying_gradients"))
    wait_until(lambda: [it["name"] for it in warnings_of(first, "member_left_out")] == ["mal"])
    goal = len(seals) + 30
    wait_until(lambda: len(seals) >= goal)

    assert len({it.peer for seal in seals for it in seal.contributions}) == 2
    assert np.mean((first.parameters - GOAL) ** 2) < 1e-3
    assert warnings_of(first, "outlying_gradients") == []


@pytest.mark.parametrize("staleness", [0, 1])
def test_epochs_of_quick_trainers_are_at_most_a_tenth_and_a_batch_each_over_the_target(office, staleness):
    office.init(
        GOAL.size, 'optimizer = { kind = "sgd", lr = 0.2 }', target_samples=128, rows=10**6, staleness=staleness
    )
    first = office.first()
    seals = start_training(office, first, sound, 0.015)
    for name in ["ada", "bob", "cyd"]:
        start_training(office, office.join(name, first.address), sound, 0.015)
    wait_until(lambda: sum(len({it.peer for it in seal.contributions}) == 4 for seal in seals) >= 40)
    assert max(seal.samples for seal in seals) <= 1.1 * 128 + 4 * BATCH
