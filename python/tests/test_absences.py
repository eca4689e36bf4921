"""Outside its hours, in a long pause and at the day's share of its cap, `train` leaves the run, and it comes back."""

import hashlib
import json
import os
import subprocess
import time
from datetime import datetime, timedelta, timezone
from unittest import mock

import psutil
import pytest
from runs import COMMAND, command, wait_until
from swarmstep.jobs import pauses
from swarmstep.jobs.absence import LONG_PAUSE_S, Absence
from test_train import MODEL_JOB, ON_LOOPBACK, RUN, SCRIPT, materials  # noqa: F401


class Volunteer:
    def __init__(self, office, *words):
        self.folder, self._log = office.folder / "ada", office.folder / "ada.log"
        with self._log.open("w") as log:
            self.process = office.spawn(COMMAND, "train", f"--dir={self.folder}", *ON_LOOPBACK, *words, stderr=log)

    def says(self, words, times=1):
        def has_said():
            text = self._log.read_text()
            assert self.process.poll() is None, text
            return text.count(words) >= times

        wait_until(has_said)

    def status(self):
        done = subprocess.run([COMMAND, "status", "--json", "--dir", self.folder], capture_output=True, text=True)
        return json.loads(done.stdout or "{}")


def with_script(office, tmp_path):
    """Gives the option that agrees to it."""
    (tmp_path / "loop.py").write_text(SCRIPT.replace("peer.epoch + 2", "10**9"))
    office.init(10_000, '[job]\nscript = "loop.py"\n')
    return f"--allow-script={hashlib.sha256((tmp_path / 'loop.py').read_bytes()).hexdigest()}"


@pytest.mark.usefixtures("materials")
def test_in_a_long_pause_a_trainer_leaves_lets_go_of_pytorch_and_comes_back(office, tmp_path):
    (tmp_path / "run.toml").write_text(RUN + MODEL_JOB)
    command("init", tmp_path / "run.toml", "--dir", office.dir)
    first = office.first()
    ada = Volunteer(office, office.invite("ada", first.address), "--yes", "--max-monthly=none")
    wait_until(lambda: first.status()["epochs_closed"] > 1)
    process = psutil.Process(ada.process.pid)
    training_bytes = process.memory_info().rss
    command("pause", "--dir", ada.folder)
    ada.says("Paused until")
    assert ada.status()["phase"] != "stopped"
    os.utime(ada.folder / pauses.PAUSE_FILE, (time.time() - LONG_PAUSE_S,) * 2)
    ada.says("out of the run")
    assert (ada.status()["phase"], process.net_connections()) == ("stopped", [])
    assert "swarmstep resume" in ada.status()["stopped_because"]
    assert os.name != "posix" or process.memory_info().rss < training_bytes / 2
    counted = ada.status()["samples_counted"]
    command("resume", "--dir", ada.folder)
    wait_until(lambda: ada.status()["samples_counted"] > counted)


def test_a_start_outside_the_hours_moves_nothing_until_they_begin_and_leaves_when_they_end(office, tmp_path):
    agrees = with_script(office, tmp_path)
    office.keep_busy(first := office.first())
    begins = (datetime.now() + timedelta(seconds=75)).replace(second=0, microsecond=0)
    hours = f"--hours={begins:%H:%M}-{begins + timedelta(minutes=1):%H:%M}"
    ada = Volunteer(office, office.invite("ada", first.address), agrees, "--max-monthly=none", hours)
    ada.says("out of the run")
    assert ada.status()["phase"] == "stopped" and ada.status()["traffic"]["month_bytes"] < 100_000
    ada.says("out of the run", times=2)
    assert ada.status()["samples_counted"] > 0 and datetime.now() > begins + timedelta(minutes=1)
    wait_until(lambda: first.status()["peers_online"] == 1)


def test_a_capped_trainer_says_what_it_can_afford_and_leaves_with_the_days_share(office, tmp_path):
    agrees, today = with_script(office, tmp_path), datetime.now(timezone.utc)
    office.keep_busy(first := office.first())
    limits = "--max-monthly=300MB", f"--month-starts={today.day}"
    ada = Volunteer(office, office.invite("ada", first.address), agrees, *limits)
    ada.says("hours a day")
    ada.says("Today's share")
    if datetime.now(timezone.utc).day == today.day:
        ada.says(f"{today + timedelta(days=1):%Y-%m-%d}")
        assert 9e6 < ada.status()["traffic"]["month_bytes"] < 20e6


def test_stepping_aside_ends_in_an_absence_only_once_it_has_lasted(tmp_path, monkeypatch):
    clock = mock.Mock(now=0.0)
    clock.monotonic = lambda: clock.now
    monkeypatch.setattr(pauses, "time", clock)
    monkeypatch.setattr(pauses, "_others_cpu_s", lambda: min(clock.now, 1000))
    absence, away = Absence(pauses.Pauses(tmp_path, None, pauses.OtherPrograms()), None), []
    for clock.now in range(1200):
        away += [clock.now] if absence.reason(LONG_PAUSE_S) else []
    assert away[0] == LONG_PAUSE_S + 3 and 1055 < away[-1] <= 1060
