"""A loop that comes out of a long batch after the run has ended is told so only if the voters say so then."""

import threading
import time

import numpy as np
import pytest
import swarmstep
from runs import COMMAND, command, wait_until
from test_replaced_jobs import address_of
from test_train import ON_LOOPBACK


def ended_during_a_batch(office, **settings):
    """Three voters in processes of their own, and a peer that has confirmed the end while its loop was away."""
    office.init(4)
    voters = [office.spawn(COMMAND, "join", f"--dir={office.first_folder}", *ON_LOOPBACK)]
    address = wait_until(lambda: address_of(office.first_folder))
    for name in ("ada", "ben"):
        words = office.invite(name, address), f"--dir={office.folder / name}", *ON_LOOPBACK
        voters.append(office.spawn(COMMAND, "join", *words))
    slow = office.join("slow", address, vote=False, **settings)
    while slow.saved is None:
        slow.step(np.random.default_rng().random(4, np.float32), 16)
    command("amend", "--dir", office.dir, "--peer", address, "--yes", "--end")
    wait_until(lambda: slow._is_needed_after_end() is not None)
    return voters, slow


def test_it_is_told_while_they_answer(office):
    _, slow = ended_during_a_batch(office)
    slow.skip()
    assert slow.ended


def test_it_is_not_told_of_an_end_that_they_may_have_taken_back(office):
    voters, slow = ended_during_a_batch(office, patience_s=5)
    for voter in voters:
        voter.kill()
        voter.wait()
    with pytest.raises(swarmstep.StoppedError, match="may have been resumed"):
        slow.skip()
    assert not slow.ended


@pytest.mark.parametrize("vote", [True, False])
def test_it_is_told_beside_the_first_peer_though_the_other_trainers_have_left(office, vote):
    office.init(4)
    office.spawn(COMMAND, "join", f"--dir={office.first_folder}", *ON_LOOPBACK)
    address = wait_until(lambda: address_of(office.first_folder))
    others = [office.join(name, address) for name in ("ada", "ben", "cy")]
    slow = office.join("slow", address, vote=vote, patience_s=30)

    def train(peer):
        while not peer.ended:
            time.sleep(0.1)
            peer.step(np.random.default_rng().random(4, np.float32), 16)
        peer.close()

    threads = [threading.Thread(target=train, args=(peer,), daemon=True) for peer in others]
    for thread in threads:
        thread.start()
    wait_until(lambda: slow.skip() is not None and slow.saved is not None and slow.epoch >= 60)
    command("amend", "--dir", office.dir, "--peer", address, "--yes", "--end")
    wait_until(lambda: not any(thread.is_alive() for thread in threads))
    slow.skip()
    assert slow.ended
