"""`service install` for Windows: what it writes, and what the task then runs. Nothing is registered."""

import json
import os
import sys
from unittest import mock
from xml.etree import ElementTree

import pytest
from swarmstep.errors import JobError
from swarmstep.jobs import service, task, train


@pytest.fixture
def folder(tmp_path, monkeypatch):
    (folder := tmp_path / "Zoë & Co").mkdir()
    (folder / "consent.json").touch()
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(service, "sys", mock.Mock(platform="win32"))
    with mock.patch.dict(os.environ, https_proxy="http://a:b@proxy", SWARMSTEP_INVITATION="secret"):
        service.main(["install", f"--dir={folder}", "--name=night.shift", "--hours=22-7", "--held-out=other"])
    return folder


def test_the_task_runs_without_a_time_limit_and_once_at_a_time(folder):
    found = {it.tag.partition("}")[2]: it.text for it in ElementTree.parse(folder / "night.shift.task.xml").iter()}
    assert found["Command"] == f'"{sys.executable}"'
    assert found["Arguments"] == f'-m swarmstep.jobs.task "{folder / "night.shift.task.json"}"'
    assert (found["ExecutionTimeLimit"], found["MultipleInstancesPolicy"]) == ("PT0S", "IgnoreNew")
    assert "secret" not in json.loads((folder / "night.shift.task.json").read_text())["variables"].values()
    with pytest.raises(JobError, match="there already"):
        service.main(["install", f"--dir={folder}", "--name=night.shift"])


@pytest.mark.parametrize("failure", [None, JobError("no route")])
def test_it_trains_as_it_was_told_and_turns_itself_off_only_when_that_is_over(folder, monkeypatch, failure):
    def trains(words):
        assert words == ["--dir", str(folder), "--hours=22-7", "--held-out=other"]
        assert (os.environ["https_proxy"], os.getcwd()) == ("http://a:b@proxy", str(folder.parent))
        if failure:
            raise failure

    monkeypatch.chdir(folder)
    monkeypatch.setattr(train, "main", trains)
    monkeypatch.setattr("subprocess.run", schtasks := mock.Mock())
    kept = mock.patch.multiple(sys, stdout=None, stderr=None, argv=["task"])
    with kept, mock.patch.dict(os.environ), pytest.raises(SystemExit):
        task.run(folder / "night.shift.task.json")
    assert schtasks.called == (failure is None)
    assert ("no route" if failure else "turns itself off") in (folder / "night.shift.task.log").read_text()
