"""Each thing that can keep a volunteer out is one typed exception, with one line that says what to do."""

import socket
import subprocess
import threading
import time
from contextlib import contextmanager, suppress

import pytest
import swarmstep
from runs import ROOT, Office, command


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


def test_no_route(office, dead_address):
    office.init(1)
    with raises(swarmstep.NoRouteError, dead_address):
        office.join("ann", dead_address)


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


def test_a_link_too_slow_to_keep_up(office):
    office.init(1_000_000)
    with socket.create_server(("127.0.0.1", 0)) as door:
        address = "{}:{}".format(*door.getsockname())
        first = office.first(public_address=address)
        threading.Thread(target=throttle, args=(door, first.address), daemon=True).start()
        office.keep_busy(first)
        with raises(swarmstep.LinkTooSlowError, "faster link"):
            office.join("ann", address, public_address=None, listen="127.0.0.1:0", patience_s=12)


def throttle(door, address):
    """Passes calls on at 100 kB/s."""

    def pump(source, sink):
        with suppress(OSError):
            while piece := source.recv(5000):
                sink.sendall(piece)
                time.sleep(len(piece) / 100_000)
            sink.shutdown(socket.SHUT_WR)

    host, port = address.split(":")
    with suppress(OSError):
        while True:
            ends = door.accept()[0], socket.create_connection((host, int(port)))
            for pair in (ends, ends[::-1]):
                threading.Thread(target=pump, args=pair, daemon=True).start()


def test_the_monthly_cap(office):
    office.init(10_000)
    first = office.first()
    office.keep_busy(first)
    with raises(swarmstep.MonthlyCapError, "cap"):
        ann = office.join("ann", first.address, max_monthly_bytes=300_000)
        while True:
            time.sleep(0.05)
            ann.skip()


def test_a_folder_or_a_port_in_use(office):
    office.init(1)
    first = office.first()
    with raises(swarmstep.FolderError, "first-peer"):
        office.first()
    with raises(swarmstep.ListenError, first.address):
        office.join("ann", first.address, listen=first.address)


def test_a_data_set_that_is_too_small_or_a_gradient_of_another_size(office):
    office.init(2, target_samples=16)
    peer = office.first()
    with raises(swarmstep.DataSetError, "rows=N"):
        peer.draw(4)
    with raises(swarmstep.DataSetError, "has 63 rows, and needs at least 64"):
        peer.draw(4, rows=63)
    with raises(swarmstep.ModelMismatchError, r"must be \(2,\)"):
        peer.step([1, 2, 3], 4)


def test_a_data_set_that_is_not_the_runs(office):
    office.init(1, rows=100)
    with raises(swarmstep.DataSetError, "has 101 rows, and the run's has 100"):
        office.first().draw(4, rows=101)
