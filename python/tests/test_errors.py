"""Each thing that can keep a volunteer out is one typed exception, with one line that says what to do."""

import socket
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from functools import partial

import pytest
import swarmstep
from runs import PATIENCE_S, ROOT, Office, command, wait_until

SLOW_BYTES_PER_S = 100_000


@contextmanager
def raises(kind, advice):
    with pytest.raises(kind, match=advice) as raised:
        yield
    assert raised.type is kind and "\n" not in str(raised.value)


@pytest.fixture
def dead_address():
    with socket.socket() as never_listens:
        never_listens.bind(("127.0.0.1", 0))
        yield "{}:{}".format(*never_listens.getsockname())


def test_no_route_once_patience_has_run_out_and_not_before(office, dead_address):
    office.init(1)
    began = time.monotonic()
    with raises(swarmstep.NoRouteError, dead_address):
        office.join("ann", dead_address, patience_s=14)
    assert time.monotonic() - began >= 14


def test_no_route_for_a_peer_that_has_the_charter_and_no_state(office):
    import torch

    office.init(1)
    with office.first() as first, pytest.raises(swarmstep.ModelMismatchError):
        office.join("ann", first.address, torch.nn.Linear(1, 1), max_upload_bytes_per_s=2000)
    with raises(swarmstep.NoRouteError, "check this machine's connection"):
        office.join("ann", first.address, patience_s=2)


def test_a_damaged_invitation(office, dead_address):
    office.init(1)
    invitation = office.invite("ann", dead_address)
    with raises(swarmstep.InvitationError, "invitation"):
        swarmstep.Peer(invitation[:-3], folder=office.folder / "ann")


def test_an_invitation_to_another_run(office):
    other = Office(office.folder / "other", office.cleanup)
    office.init(1)
    other.init(1)
    with raises(swarmstep.InvitationError, "ask the organiser"):
        other.join("ann", office.first().address)


def test_a_revoked_invitation_ends_a_running_peer_and_keeps_out_a_new_one(office):
    office.init(1)
    first = office.first()
    office.keep_busy(first)
    ann = office.join("ann", first.address)
    invitation = office.invite("ann", first.address)
    command("revoke", "ann", "--dir", office.dir, "--peer", first.address)
    with raises(swarmstep.RevokedError, "revoked ann's"):
        while True:
            time.sleep(0.05)
            ann.step([1], 1)
    with raises(swarmstep.RevokedError, "revoked ann's"):
        swarmstep.Peer(invitation, folder=office.folder / "elsewhere")


def test_another_protocol_version(office, dead_address):
    office.init(1)
    example = ["cargo", "run", "--quiet", "--example=later_version"]
    member = office.spawn(*example, office.invite("future", dead_address), cwd=ROOT, stdin=subprocess.DEVNULL)
    with raises(swarmstep.ProtocolVersionError, "install a newer swarmstep"):
        office.join("ann", member.stdout.readline().strip())


def test_a_link_too_slow_to_keep_up(office, dead_address):
    # Two peers first find their uplinks fast, and only the calls that come after that are slow.
    office.init(1_000_000)
    slow = threading.Event()
    first, address = behind_a_door(office, slow, office.first)
    ben, _ = behind_a_door(office, slow, partial(office.join, "ben", address))

    def is_fast(peer):
        status = peer.status()
        return status["samples_counted"] and (status["traffic"]["uplink_bytes_per_s"] or 0) > 10 * SLOW_BYTES_PER_S

    wait_until(lambda: is_fast(first) and is_fast(ben))
    slow.set()
    with raises(swarmstep.LinkTooSlowError, "faster link"):
        office.join("ann", address, public_address=dead_address, patience_s=12)


def test_a_link_too_slow_to_keep_up_with_a_lone_peer(office):
    office.init(1_000_000)
    slow = threading.Event()
    slow.set()
    first, address = behind_a_door(office, slow, office.first)
    # The verdict takes six seals, and a lone peer may hold each back for 45 s. See journal/changed-tests.md.
    deadline = threading.Timer(2 * PATIENCE_S, first.close)
    deadline.start()
    office.cleanup.callback(deadline.cancel)
    with raises(swarmstep.LinkTooSlowError, "faster link"):
        office.join("ann", address, public_address=None, patience_s=12)


def behind_a_door(office, slow, start):
    """A busy peer, and the address at which others dial it. Calls that are made once `slow` is set are throttled."""
    door = office.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    address = "{}:{}".format(*door.getsockname())
    peer = start(public_address=address)
    host, port = peer.address.split(":")

    def pump(source, sink, is_slow):
        with suppress(OSError):
            while piece := source.recv(5000 if is_slow else 1 << 20):
                sink.sendall(piece)
                time.sleep(is_slow * len(piece) / SLOW_BYTES_PER_S)
            sink.shutdown(socket.SHUT_WR)

    def answer():
        with suppress(OSError):
            while True:
                ends = door.accept()[0], socket.create_connection((host, int(port)))
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=pump, args=(*pair, slow.is_set()), daemon=True).start()

    threading.Thread(target=answer, daemon=True).start()
    office.keep_busy(peer)
    return peer, address


def test_the_monthly_cap(office):
    office.init(10_000)
    first = office.first()
    office.keep_busy(first)
    with raises(swarmstep.MonthlyCapError, "cap"):
        ann = office.join("ann", first.address, max_monthly_bytes=300_000)
        while True:
            time.sleep(0.05)
            ann.skip()


def test_limits_that_cannot_be_written_down_are_only_a_warning(office, capfd):
    office.init(1)
    (office.first_folder / "caps.unfinished").mkdir()
    assert office.first(history_bytes=0).epoch == 0
    assert "these limits again" in capfd.readouterr().err


def test_a_folder_or_a_port_in_use(office):
    office.init(1)
    first = office.first()
    with raises(swarmstep.FolderError, "first-peer"):
        office.first()
    with raises(swarmstep.ListenError, first.address):
        office.join("ann", first.address, listen=first.address)


def test_a_data_set_that_is_too_small_or_a_gradient_of_another_size(office):
    office.init(2, target_samples=16, rows=64)
    peer = office.first()
    with raises(swarmstep.DataSetError, "has 63 rows, and needs at least 64"):
        peer.draw(4, rows=63)
    with raises(swarmstep.ModelMismatchError, r"must be \(2,\)"):
        peer.step([1, 2, 3], 4)


def test_a_data_set_that_is_not_the_runs(office):
    office.init(1, rows=100)
    with raises(swarmstep.DataSetError, "has 101 rows, and the run's has 100"):
        office.first().draw(4, rows=101)
