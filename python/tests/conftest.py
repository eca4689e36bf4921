"""Keeps the tests' peers to this machine and to one core each, and makes sure that none outlives its test."""

import faulthandler
import os
import signal
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

os.environ |= {"SWARMSTEP_UPNP": "0", "SWARMSTEP_DHT": "0", "OMP_NUM_THREADS": "1"}

from runs import PATIENCE_S, Office


@pytest.fixture(autouse=True, scope="session")
def marks_stay_out_of_the_home_folder(tmp_path_factory: pytest.TempPathFactory) -> None:
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture(autouse=True, scope="session")
def children_get_the_usual_signals() -> None:
    """A child inherits an ignored signal, as under `nohup` or in a shell's background, but never a handler."""
    for number in (signal.SIGHUP, signal.SIGINT):
        if signal.getsignal(number) == signal.SIG_IGN:
            signal.signal(number, signal.default_int_handler if number == signal.SIGINT else lambda *_: None)


@pytest.fixture
def office(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Office]:
    monkeypatch.setenv("SWARMSTEP_HOME", str(tmp_path / "home"))
    monkeypatch.delenv("SWARMSTEP_INVITATION", raising=False)
    faulthandler.dump_traceback_later(2 * PATIENCE_S, exit=True, file=2)
    with ExitStack() as cleanup:
        yield Office(tmp_path, cleanup)
    faulthandler.cancel_dump_traceback_later()


@pytest.fixture
def an_older_run(monkeypatch: pytest.MonkeyPatch) -> None:
    """Trainers find no reference, as in a run from before version 3004. `init` cannot make one."""
    monkeypatch.setattr("swarmstep.peer.reference.RunsReference.follow", lambda *_: None)
