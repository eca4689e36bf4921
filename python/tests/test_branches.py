"""A loop is told how far it can rely on its epoch, what its peer waits for, and when its branch has lost."""

import _posixshmem
import signal
import socket
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest
from runs import COMMAND, PATIENCE_S, command, wait_until
from swarmstep.peer import member


def train(peer, until):
    wait_until(lambda: until() or (peer.step([1.0], 16) is None))


def elsewhere():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    return {"listen": address, "public_address": address}


def test_discarded_epochs_are_told_even_to_a_loop_that_shows_no_progress(office, capfd):
    office.init(1)
    first = office.first()
    loser = office.join("loser", first.address, vote=False)
    first.close()
    # The only voter comes back on another port, and has forgotten where the other is.
    (office.first_folder / "addresses").unlink(missing_ok=True)
    command("claim", "--dir", office.first_folder)
    winner = office.first(**elsewhere())
    train(loser, lambda: loser.epoch >= 3)
    train(winner, lambda: winner.epoch >= 6)
    lost = loser.epoch
    office.join("bridge", winner.address, vote=False, peers=[loser.address])

    wait_until(lambda: {"kind": "discarded", "epochs": lost} in loser.status()["warnings"])
    assert (loser.status()["epochs_discarded"], winner.status()["epochs_discarded"]) == (lost, 0)
    assert f"{lost} of its epochs were discarded" in capfd.readouterr().err
    wait_until(lambda: loser.status()["backed"])
    assert (loser.epoch, loser.backed) == (lost, False)
    wait_until(lambda: loser.skip() is not None and loser.backed)
    assert loser.state_hash == winner.state_hash


def test_saved_takes_three_voters_and_is_never_beyond_the_epoch_that_the_loop_has(office):
    office.init(1, checkpoint_every=2)
    first = office.first()
    idle = office.join("idle", first.address)
    train(first, lambda: first.epoch >= 5 and first.backed)
    assert (first.saved, first.waiting) == (None, None)
    assert {seal.saved for seal in first.seals()} == {None}

    office.join("third", first.address)
    train(first, lambda: first.saved is not None)
    saved, epoch = first.saved, first.epoch
    assert 0 < saved <= epoch
    train(first, lambda: first.epoch > epoch + 1)
    assert first.seals()[-1].saved >= saved
    wait_until(lambda: idle.status()["saved"])
    assert (idle.epoch, idle.saved) == (0, None)


def test_a_loop_whose_epochs_are_quicker_than_anchors_sees_that_they_are_backed(office):
    office.init(1)
    first = office.first()
    train(first, lambda: first.epoch >= 5)
    deadline = time.monotonic() + PATIENCE_S
    while first.step([1.0], 16) is None or not first.backed:
        assert time.monotonic() < deadline
    assert first.status()["backed_epoch"] >= first.epoch


@pytest.mark.parametrize("second_read", [1.0, 2.0])
def test_such_a_loop_waits_for_an_anchor_after_a_second_at_most(office, monkeypatch, second_read):
    office.init(1)
    first = office.first()
    clock = SimpleNamespace(now=0.0, sleep=lambda seconds: setattr(clock, "now", clock.now + seconds))
    clock.monotonic = lambda: clock.now
    monkeypatch.setattr(member, "time", clock)
    monkeypatch.setattr(first, "_awaits_anchor", lambda: clock.now < 2.5)
    for clock.now in (0.0, second_read):
        _ = first.backed
    assert clock.now >= 2.5


def test_parameters_that_lack_a_saved_checkpoint_are_not_backed(office):
    office.init(1, checkpoint_every=2)
    first = office.first()
    idle = office.join("idle", first.address)
    office.join("third", first.address)
    wait_until(lambda: idle.backed)
    train(first, lambda: (first.saved or 0) > idle.epoch)
    assert not idle.backed
    wait_until(lambda: idle.skip() is not None and idle.backed)


def test_an_epoch_from_before_a_freeze_is_not_backed_after_it(office):
    office.init(1)
    first = office.first()
    invitation = office.invite("sleeper", first.address, vote=False)
    code = f"""
        import os
        peer = swarmstep.Peer({invitation!r}, **first | {{"folder": "sleeper"}})
        while not peer.backed:
            time.sleep(0.02)
        os.kill(os.getpid(), signal.SIGSTOP)
        print(peer.backed)
        while not peer.status()["backed"]:
            time.sleep(0.02)
        print(peer.epoch, peer.backed)
        while not peer.backed:
            peer.skip()
        print(peer.epoch)
    """
    sleeper = office.script(code, cwd=office.folder)
    wait_until(lambda: first.status()["peers_online"] == 2)
    wait_until(lambda: first.status()["peers_online"] == 1)
    train(first, lambda: first.epoch >= 5)
    sleeper.send_signal(signal.SIGCONT)
    assert [sleeper.stdout.readline() for _ in range(3)] == ["False\n", "0 False\n", f"{first.epoch}\n"]


def test_a_constructor_that_waits_says_what_for_even_if_it_shows_no_progress(office):
    office.init(1)
    first = office.first()
    address, ben = first.address, office.join("ben", first.address, vote=False)
    train(ben, lambda: ben.epoch >= 2 and ben.backed)
    ben.close()
    first.close()
    code = f"print(swarmstep.Peer(**first | {{'folder': {str(ben.folder)!r}}}).epoch)"
    waiter = office.script(code, stderr=subprocess.PIPE)
    assert "waiting to find the swarm" in waiter.stderr.readline()
    said = waiter.stderr.readline()
    assert "waiting for a quorum" in said
    assert "swarmstep recover" in said
    office.first(listen=address, public_address=address)
    assert int(waiter.stdout.readline()) >= ben.epoch


def test_a_peer_that_waits_for_a_quorum_is_not_told_that_its_batches_are_too_slow(office):
    office.init(1)
    first = office.first()
    ben = office.join("ben", first.address, vote=False)
    train(ben, lambda: ben.epoch >= 2 and ben.backed)
    invitation, folder = office.invite("carl", ben.address, vote=False), office.folder / "carl"
    first.close()
    office.keep_busy(ben, pause_s=0.5)
    code = f"swarmstep.Peer({invitation!r}, **first | {{'folder': {str(folder)!r}}})"
    waiter = office.script(code, stderr=subprocess.PIPE)
    assert any("waiting for a quorum" in line for line in waiter.stderr)
    since = ben.epoch
    wait_until(lambda: ben.epoch > since + 20)
    assert "not being counted" not in command("status", "--dir", folder)


def test_a_peer_that_slept_through_a_rollback_calls_nothing_saved_that_was_undone(office):
    office.init(1, checkpoint_every=2)
    first = office.first()
    for name in ("ann", "ben"):
        office.join(name, first.address)
    wait_until(lambda: first.status()["peers_online"] == 3)
    train(first, lambda: first.status()["epochs_closed"] >= 2)
    # A run's first checkpoint is kept for good.
    target = wait_until(lambda: first.status()["saved"])
    office.keep_busy(first)
    sleeper = office.script(
        f"""
        settings = first | {{"folder": {str(office.folder / "sleeper")!r}}}
        peer = swarmstep.Peer({office.invite("sleeper", first.address, vote=False)!r}, **settings)
        while (peer.saved or 0) <= {target}:
            peer.skip()
            time.sleep(0.05)
        print(peer.epoch)
        later = int(input())
        while (peer.status()["saved"] or 0) < later:
            time.sleep(0.05)
        print(peer.saved or 0, *(checkpoint["epoch"] for checkpoint in peer.status()["checkpoints"]))
        """,
        stdin=subprocess.PIPE,
    )
    undone = int(sleeper.stdout.readline())
    sleeper.send_signal(signal.SIGSTOP)
    command("rollback", "--to", target, "--dir", office.dir, "--peer", first.address, "--yes")
    reached = first.status()["swarm_epoch"]
    wait_until(lambda: (first.status()["saved"] or 0) > reached)
    sleeper.send_signal(signal.SIGCONT)
    saved, *listed = map(int, sleeper.communicate(f"{reached + 1}\n", PATIENCE_S)[0].split())
    assert (saved <= target, [epoch for epoch in listed if target < epoch <= undone]) == (True, [])


def roll_back_with_two_peers(office):
    office.init(1, checkpoint_every=2)
    first = office.first()
    others = [office.join(name, first.address) for name in ("ann", "ben")]
    wait_until(lambda: first.status()["peers_online"] == 3)
    train(first, lambda: first.saved)
    earlier = first.saved
    train(first, lambda: first.saved > earlier)
    others[1].close()
    target = first.status()["checkpoints"][0]["epoch"]
    # With two peers left, no anchor after the order has three receipts.
    command("rollback", "--to", target, "--dir", office.dir, "--peer", first.address, "--yes", "--force")
    wait_until(lambda: first.status()["epochs_discarded"])
    first.skip()
    return first, target


def test_the_checkpoint_that_a_rollback_goes_back_to_is_still_called_saved(office):
    first, target = roll_back_with_two_peers(office)
    assert first.saved == target


@pytest.mark.parametrize("restarts", [False, True])
def test_so_is_one_that_the_anchors_no_longer_named(office, restarts):
    office.init(1, checkpoint_every=2)
    first, told = office.first(), set()
    others = [office.join(name, first.address) for name in ("ann", "ben")]
    wait_until(lambda: first.status()["peers_online"] == 3)
    train(first, lambda: told.add(first.saved) or len(told) > 8)
    target = max(told - {None} - {checkpoint["epoch"] for checkpoint in first.status()["checkpoints"]})
    seal = next(seal.hash for seal in first.seals() if seal.epoch == target)
    if restarts:
        address = first.address
        first.close()
        first = office.first(listen=address, public_address=address)
    others[1].close()
    command("rollback", "--seal", seal[:16], "--dir", office.dir, "--peer", first.address, "--yes", "--force")
    wait_until(lambda: first.status()["epochs_discarded"])
    first.skip()
    assert (first.saved, first.status()["saved"]) == (target, target)


def test_the_status_calls_the_checkpoint_that_a_rollback_goes_back_to_saved_also_after_a_restart(office):
    first, target = roll_back_with_two_peers(office)
    assert first.status()["saved"] == target
    address = first.address
    first.close()
    first = office.first(listen=address, public_address=address)
    assert (first.saved, first.status()["saved"]) == (target, target)


def test_weights_that_a_recovery_gave_up_are_not_called_saved_by_the_checkpoints_of_the_new_history(office):
    office.init(1, checkpoint_every=2)
    first = office.first()
    address = first.address
    others = [office.join(name, address) for name in ("ann", "ben", "cleo")]
    train(first, lambda: any(checkpoint["holders"] == 4 for checkpoint in first.status()["checkpoints"]))
    sleeper = office.script(
        f"""
        settings = first | {{"folder": {str(office.folder / "sleeper")!r}}}
        peer = swarmstep.Peer({office.invite("sleeper", address, others[0].address, vote=False)!r}, **settings)
        print()
        forked = int(input())
        while (peer.saved or 0) < forked + 30:
            peer.step([1.0], 16)
        print()
        input()
        while not peer.status()["epochs_discarded"] or (peer.status()["saved"] or 0) <= forked:
            time.sleep(0.05)
        print(peer.saved or 0)
        """,
        stdin=subprocess.PIPE,
    )
    sleeper.stdout.readline()
    first.close()
    forked = first.status()["epoch"]
    print(forked, file=sleeper.stdin, flush=True)
    sleeper.stdout.readline()
    sleeper.send_signal(signal.SIGSTOP)
    for other in others:
        other.close()

    office.spawn(COMMAND, "join", "--dir", office.first_folder, "--listen", address, "--public-address", address)
    command("recover", "--dir", office.dir, "--peer", address, "--yes", "--force")
    dora, _ = (office.join(name, address) for name in ("dora", "eve"))
    wait_until(lambda: dora.status()["peers_online"] == 3)
    train(dora, lambda: dora.epoch >= forked + 4)
    wait_until(lambda: (dora.status()["saved"] or 0) > forked)
    sleeper.send_signal(signal.SIGCONT)
    assert int(sleeper.communicate("\n", PATIENCE_S)[0]) <= forked


def reboot(folder):
    """Takes from the machine's memory the token of a folder's vote file, whose number is its last bytes."""
    number = int.from_bytes(Path(folder, "votes").read_bytes()[-8:], "little")
    _posixshmem.shm_unlink(f"/swarmstep-{number:x}")


def test_a_first_peer_that_restarts_alone_with_no_reboot_saves_unclaimed(office):
    office.init(1, checkpoint_every=2)
    for _ in range(2):
        first = office.first()
        train(first, lambda first=first: first.backed)
        first.close()
    first = office.first()
    for name in ("ada", "ben"):
        office.keep_busy(office.join(name, first.address))
    train(first, lambda: first.saved is not None)


def test_a_first_peer_that_reboots_alone_says_that_it_waits_and_saves_once_it_is_claimed(office):
    office.init(1, checkpoint_every=2)
    first = office.first()
    address = first.address
    first.close()
    reboot(office.first_folder)
    settings = {"listen": address, "public_address": address}
    waiter = office.script(f"swarmstep.Peer(**first | {settings!r})", stderr=subprocess.PIPE)
    assert any("waiting for a claim" in line for line in waiter.stderr)
    code = f"swarmstep.Peer({office.invite('cy', address)!r}, **first | {{'folder': {str(office.folder / 'cy')!r}}})"
    friend = office.script(code, stderr=subprocess.PIPE)
    assert any("ask the organiser to run swarmstep claim" in line for line in friend.stderr)
    for process in (waiter, friend):
        process.kill()
        process.wait()
    assert "then has its vote" in command("claim", "--dir", office.first_folder)
    first = office.first(**settings)
    for name in ("ada", "ben"):
        office.keep_busy(office.join(name, address))
    train(first, lambda: first.saved is not None)


def test_a_first_peer_that_reboots_alone_is_backed_once_it_is_claimed_while_it_runs(office):
    office.init(1)
    office.first().close()
    reboot(office.first_folder)
    code = """
        peer = swarmstep.Peer(**first)
        while not peer.backed:
            peer.skip()
            time.sleep(0.05)
        print("backed")
        input()
        """
    waiter = office.script(code, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    assert any("waiting for a claim" in line for line in waiter.stderr)
    assert "has its vote again" in command("claim", "--dir", office.first_folder)
    assert waiter.stdout.readline() == "backed\n"
    again = subprocess.run([COMMAND, "claim", "--dir", office.first_folder], capture_output=True, text=True)
    assert again.returncode and "awaits no claim" in again.stderr
