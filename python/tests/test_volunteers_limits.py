"""What a volunteer has set holds, and a trainer that computes nothing still minds its peer."""

import json
import os
import socket
import subprocess
import sys
import time
from unittest import mock

import pytest
import swarmstep
from runs import COMMAND, PATIENCE_S, command, wait_until
from swarmstep import _core
from swarmstep.errors import JobError
from swarmstep.jobs import machine, models, pauses, service, shard, train
from swarmstep.jobs.description import LanguageModel
from swarmstep.jobs.held_out import HeldOut
from swarmstep.jobs.prepare import read_index
from swarmstep.training.learner import Learner
from test_train import CONFIG, MODEL_JOB, ON_LOOPBACK, RUN, attempt, materials  # noqa: F401

pytestmark = pytest.mark.usefixtures("materials")


def init(office, folder):
    (folder / "run.toml").write_text(RUN + MODEL_JOB)
    assert _core.command(["swarmstep", "init", f"{folder}/run.toml", f"--dir={office.dir}"]) == 0


def kept(folder):
    return json.loads((folder / "caps.json").read_text())


def test_caps_hold_after_a_start_that_fails_but_not_one_that_finds_the_folder_in_use(office):
    office.init(1)
    office.first(max_monthly_bytes=10**12).close()
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        with pytest.raises(swarmstep.ListenError):
            office.first(max_monthly_bytes=10**9, listen=address)
        assert attempt("join", "--dir", office.first_folder, "--max-upload=1MB/s", "--listen", address).returncode
    traffic = office.first().status()["traffic"]
    assert (traffic["max_monthly_bytes"], traffic["max_upload_bytes_per_s"]) == (10**9, 10**6)
    with pytest.raises(swarmstep.FolderError):
        office.first(max_monthly_bytes=0)
    assert kept(office.first_folder)["max_monthly_bytes"] == 10**9


def test_limits_and_switches_outlast_trains_that_fail_until_they_are_set_again(office, tmp_path):
    init(office, tmp_path)

    def after(*words, **switches):
        others = {name: value for name, value in os.environ.items() if name not in ("SWARMSTEP_DHT", "SWARMSTEP_UPNP")}
        with mock.patch.dict(os.environ, others | switches, clear=True), pytest.raises(JobError, match="device"):
            train.main([f"--dir={office.first_folder}", "--yes", "--device=none", *ON_LOOPBACK, *words])
        return [
            kept(office.first_folder)[it] for it in ("max_monthly_bytes", "cache_bytes", "no_upnp", "no_public_dht")
        ]

    after("--max-monthly=2MB", "--cache=1MB", "--no-upnp", SWARMSTEP_DHT="0")
    assert after() == after(SWARMSTEP_UPNP="false") == [2e6, 1e6, True, True]
    assert after("--cache=3MB", SWARMSTEP_DHT="public", SWARMSTEP_UPNP="1") == [2e6, 3e6, False, False]
    with pytest.raises(SystemExit):
        train.main([f"--dir={office.first_folder}", "--max-monthly=1MB", "--peer=no port"])
    assert after()[0] == 1e6


@pytest.mark.skipif(sys.platform != "linux", reason="systemd is Linux's")
def test_the_service_has_the_switches_and_paths_and_leaves_caps_to_the_folder(office, tmp_path, monkeypatch):
    office.init(1)
    (office.first_folder / "consent.json").touch()
    monkeypatch.chdir(tmp_path)
    invitation = (office.first_folder / "invitation").read_text().strip()
    set_here = {"SWARMSTEP_DHT": "0", "https_proxy": "http://a$%", "SWARMSTEP_INVITATION": invitation}
    with mock.patch.dict(os.environ, set_here, XDG_CONFIG_HOME=str(tmp_path)):
        service.main(["install", f"--dir={office.first_folder}", "--held-out=other", "--max-monthly", "5GB"])
    unit = (tmp_path / "systemd/user/swarmstep.service").read_text()
    lines = {'Environment="SWARMSTEP_DHT=0"', 'Environment="https_proxy=http://a$%%"', f"WorkingDirectory={tmp_path}"}
    assert lines <= set(unit.splitlines()) and invitation not in unit
    assert "--max-monthly" not in unit and kept(office.first_folder)["max_monthly_bytes"] == 5e9


@pytest.mark.skipif(sys.platform != "linux", reason="systemd is Linux's")
def test_a_cap_that_the_service_lifts_does_not_come_back(office, tmp_path):
    init(office, tmp_path)
    words = [f"--dir={office.first_folder}", "--yes", "--device=none", *ON_LOOPBACK]
    with mock.patch.dict(os.environ, XDG_CONFIG_HOME=str(tmp_path)):
        with pytest.raises(JobError, match="device"):
            train.main([*words, "--max-monthly=1GB"])
        service.main(["install", words[0], "--max-monthly=none"])
        with pytest.raises(JobError, match="device"):
            train.main(words)
    assert office.first().status()["traffic"]["max_monthly_bytes"] is None


def test_a_cap_that_is_lifted_outside_train_does_not_come_back(office, tmp_path):
    init(office, tmp_path)
    words = [f"--dir={office.first_folder}", "--yes", "--device=none", *ON_LOOPBACK]
    with pytest.raises(JobError, match="device"):
        train.main([*words, "--max-monthly=1GB"])
    office.first(max_monthly_bytes=0).close()
    with pytest.raises(JobError, match="device"):
        train.main(words)
    assert office.first().status()["traffic"]["max_monthly_bytes"] is None


def test_a_paused_trainer_is_shown_truly_leaves_a_closed_run_and_does_not_wait_for_it_again(office, tmp_path):
    init(office, tmp_path)
    first, folder = office.first(), tmp_path / "ada"
    words = ["train", office.invite("ada", first.address, vote=False), "--yes", "--max-monthly=none", *ON_LOOPBACK]
    ada = office.spawn(COMMAND, *words, f"--dir={folder}", stderr=subprocess.STDOUT)
    wait_until(lambda: first.status()["epochs_closed"] > 1)
    amend = ["amend", "--dir", office.dir, "--peer", first.address, "--yes"]
    command(*amend, "--target-samples=64")
    wait_until(lambda: first.status()["run"]["target_samples"] == 64)
    command("pause", "--dir", folder)
    assert any("Paused until" in line for line in ada.stdout)

    def shown():
        status = json.loads(command("status", "--json", "--dir", folder))
        return status["phase"], status["run"]["target_samples"]

    wait_until(lambda: shown() == ("helping", 64))
    # A round that can close is over by then.
    time.sleep(3)
    wait_until(lambda: shown() == ("helping", 64))
    command(*amend, "--end")
    command(*amend, "--close")
    assert ada.wait(PATIENCE_S) == 0
    first.close()
    for verb in ("train", "join"):
        again = attempt(verb, f"--dir={folder}", *ON_LOOPBACK)
        assert again.returncode == 0 and "is over" in again.stderr
    with pytest.raises(swarmstep.RunEndedError):
        office.first(folder=folder)


def test_in_an_outage_a_trainer_waits_and_leaves_no_rows_out(office, tmp_path, monkeypatch, capsys):
    init(office, tmp_path)
    away = (tmp_path / "shards").rename(tmp_path / "away")
    monkeypatch.setattr(Learner, "skip", mock.Mock(side_effect=AssertionError("rows were left out")))
    waits = iter(range(3))
    clock = mock.Mock(sleep=lambda _: next(waits, None) == 2 and away.rename(tmp_path / "shards"))
    monkeypatch.setattr("swarmstep.jobs.loop.time", clock)
    with mock.patch.dict(os.environ):
        train.main([f"--dir={office.first_folder}", "--yes", "--max-monthly=none", "--until-epoch=1", *ON_LOOPBACK])
    assert "no text can be fetched" in capsys.readouterr().err


def held_out(folder, text_file):
    shard.main([str(folder / text_file), "--tokenizer=bytes", "--length=16", f"--out={folder}/held-out"])
    return HeldOut(folder / "held-out", LanguageModel(CONFIG, read_index(folder / "shards"), []), 20)


def test_the_runs_own_text_is_not_held_out_at_another_size_of_shard(tmp_path):
    with pytest.raises(JobError, match="the run trains on"):
        held_out(tmp_path, "text.txt")


def test_an_evaluation_can_be_called_off_and_a_slow_one_leaves_time_to_train(tmp_path):
    (tmp_path / "other.txt").write_text("other text " * 10)
    evaluator, model = held_out(tmp_path, "other.txt"), models.build(models.configure(CONFIG))
    optimizer, evaluated = mock.Mock(epoch=0), []
    optimizer.report_held_out_loss = lambda _: evaluated.append(optimizer.epoch)
    evaluator.report_if_due(model, optimizer, 1, iter([True, False]).__next__)
    for optimizer.epoch in [1, 20, *range(80, 140)]:
        evaluator.report_if_due(model, optimizer, 1, lambda: True)
    assert evaluated == [20, 139]


def test_memory_is_not_planned_to_the_last_byte(monkeypatch):
    monkeypatch.setattr(machine, "free_bytes", lambda _: 10**9)
    assert machine.room_for_batches(machine.find_device("cpu"), 0, 95 * 10**7) < 0


def test_a_paused_trainer_leaves_at_its_last_epoch(office, tmp_path):
    init(office, tmp_path)
    first, folder = office.first(), tmp_path / "ada"
    folder.mkdir()
    (folder / pauses.PAUSE_FILE).touch()
    words = ["train", office.invite("ada", first.address, vote=False), "--yes", "--max-monthly=none", *ON_LOOPBACK]
    ada = office.spawn(COMMAND, *words, f"--dir={folder}", "--until-epoch=2", stderr=subprocess.STDOUT)
    assert any("Paused until" in line for line in ada.stdout)
    while first.epoch < 3:
        first.step([0.01] * first.run.size, first.draw(8))
    assert ada.wait(PATIENCE_S) == 0
