"""`amend --script` and `--sources`: volunteers stop the old job, and run the new one once they have agreed to it."""

import hashlib
import json
import os
import pty
import re
import shutil
import subprocess

import pytest
from runs import COMMAND, PATIENCE_S, command, wait_until
from swarmstep import _core
from test_train import MODEL_JOB, ON_LOOPBACK, RUN, attempt, materials  # noqa: F401

SCRIPT = """\
import time, numpy, swarmstep

def train(invitation, **settings):
    with swarmstep.Peer(invitation, **settings) as peer:
        print("NAME is at work", flush=True)
        while not peer.ended:
            time.sleep(0.05)
            peer.step(numpy.random.rand(peer.run.size).astype("float32"), peer.run.target, loss=LOSS)
"""
FIRST, SECOND = (SCRIPT.replace("NAME", name).replace("LOSS", loss) for name, loss in [("one", "1"), ("two", "2")])
OLD_LOOP = """\
import swarmstep

def train(invitation, **settings):
    raise RuntimeError("as swarmstep.Optimizer(model).step() does")
"""
IN_FOURS = """\
import time, torch, swarmstep

def train(invitation, **settings):
    model = torch.nn.ParameterDict({"weights": torch.zeros(4)})
    loss = lambda model, batch: ((batch @ model["weights"] - 1).square().mean(), len(batch))
    with swarmstep.Optimizer(model, invitation, **settings) as optimizer:
        for _ in optimizer.minimize(loss, torch.randn(64, 4), 4):
            print("at work", flush=True)
            time.sleep(0.05)
"""


def digest(script: str) -> str:
    return hashlib.sha256(script.encode()).hexdigest()


def hears(process: subprocess.Popen, words: str) -> None:
    said = []
    assert any(words in line for line in process.stdout if not said.append(line)), "".join(said)


class Run:
    def __init__(self, office, folder, script: str, **keys) -> None:
        self.office, self.folder = office, folder
        (folder / "loop.py").write_text(script)
        office.init(4, '[job]\nscript = "loop.py"\n', **keys)
        (folder / "loop.py").write_text(SECOND)
        self.first = office.spawn(COMMAND, "join", f"--dir={office.first_folder}", *ON_LOOPBACK)
        self.address = wait_until(lambda: address_of(office.first_folder))

    def amend(self, *words) -> str:
        return command("amend", "--dir", self.office.dir, "--peer", self.address, "--yes", *words)

    def volunteer(self, name: str, script: str, *more: str, address: str | None = None, stdin=subprocess.DEVNULL):
        invitation = self.office.invite(name, address or self.address)
        words = [invitation, f"--allow-script={digest(script)}", "--max-monthly=none", f"--dir={self.folder / name}"]
        return self.office.spawn(COMMAND, "train", *words, *more, *ON_LOOPBACK, stderr=subprocess.STDOUT, stdin=stdin)


def address_of(folder) -> str | None:
    port = folder / "port"
    return f"127.0.0.1:{port.read_text().split()[0]}" if port.exists() and port.read_text() else None


@pytest.fixture
def console():
    ends = pty.openpty()
    yield ends
    for end in ends:
        os.close(end)


@pytest.fixture(autouse=True)
def copies_of_scripts(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))


def test_a_running_volunteer_stops_the_old_script_and_runs_the_new_one_only_after_agreeing(office, tmp_path, console):
    run, (keyboard, terminal) = Run(office, tmp_path, FIRST), console
    ada, ben = run.volunteer("ada", FIRST, stdin=terminal), run.volunteer("ben", FIRST)
    hears(ada, "one is at work")
    hears(ben, "one is at work")
    said = run.amend("--script", tmp_path / "loop.py")
    assert digest(SECOND) in said and "Confirmed by a quorum" in said and "on the disks of" in said

    assert f"give --allow-script {digest(SECOND)}" in ben.stdout.read() and ben.wait() == 2
    refused = attempt("train", f"--dir={tmp_path}/ben", *ON_LOOPBACK, f"--allow-script={digest(FIRST)}")
    assert (refused.returncode, refused.stdout) == (2, "") and digest(SECOND) in refused.stderr
    hears(ada, digest(SECOND))
    hears(ada, "Read the program first")
    # Its peer is in the run while the question waits.
    wait_until(lambda: json.loads(_core.status_of(str(tmp_path / "ada")))["peers_online"] > 1)
    os.write(keyboard, b"y\n")
    hears(ada, "two is at work")

    watcher = office.join("watcher", run.address)
    losses = []
    wait_until(lambda: watcher.skip() is None or losses.extend(it.loss for it in watcher.seals() if it.loss) or losses)
    assert set(losses) == {2}
    # One voter of three has gone and another has restarted, and `amend` needs a quorum.
    wait_until(lambda: (watcher.skip(), watcher.backed)[1])
    assert "has that job already" in run.amend("--script", tmp_path / "loop.py")


def test_a_newcomer_gets_the_new_script_from_a_peer_that_came_later_and_must_agree_to_the_first_if_that_returns(
    office, tmp_path
):
    run = Run(office, tmp_path, FIRST)
    run.amend("--script", tmp_path / "loop.py")
    words = [office.invite("helper", run.address), f"--dir={tmp_path}/helper", *ON_LOOPBACK]
    helper = office.spawn(COMMAND, "join", *words)
    log = tmp_path / "helper/handovers.log"
    wait_until(lambda: log.exists() and SECOND.encode() in log.read_bytes())
    ada = run.volunteer("ada", SECOND, address=address_of(tmp_path / "helper"))
    hears(ada, "two is at work")
    (tmp_path / "loop.py").write_text(FIRST)
    assert "as first signed" in run.amend("--script", tmp_path / "loop.py")
    assert f"give --allow-script {digest(FIRST)}" in ada.stdout.read() and helper.poll() is None


def test_a_volunteer_whose_script_has_the_old_loop_stays_until_that_is_replaced(office, tmp_path, console):
    keyboard, terminal = console
    run = Run(office, tmp_path, OLD_LOOP)
    ada = run.volunteer("ada", OLD_LOOP, stdin=terminal)
    hears(ada, "stays in the run without training")
    assert "THE RUN NEEDS A NEW SCRIPT" in run.amend()
    run.amend("--script", tmp_path / "loop.py")
    hears(ada, digest(SECOND))
    os.write(keyboard, b"y\n")
    hears(ada, "two is at work")
    assert "NEEDS A NEW SCRIPT" not in run.amend()


def test_a_volunteer_that_was_killed_and_finds_nobody_does_not_go_back_to_the_replaced_script(office, tmp_path):
    run = Run(office, tmp_path, FIRST)
    ada = run.volunteer("ada", FIRST, f"--allow-script={digest(SECOND)}")
    hears(ada, "one is at work")
    run.amend("--script", tmp_path / "loop.py")
    hears(ada, "two is at work")
    for process in ada, run.first:
        process.kill()
        process.wait()
    again = office.spawn(COMMAND, "train", f"--dir={tmp_path}/ada", *ON_LOOPBACK, stderr=subprocess.STDOUT)
    assert digest(SECOND) in next(line for line in again.stdout if "SHA-256" in line)


def test_a_volunteer_whose_new_script_fails_stays_until_that_is_replaced(office, tmp_path):
    broken = "def train(invitation, **settings):\n    raise KeyError('a slip')\n"
    run = Run(office, tmp_path, FIRST)
    ada = run.volunteer("ada", FIRST, f"--allow-script={digest(broken)}")
    hears(ada, "one is at work")
    for script, words in (broken, "stays in the run without training"), (FIRST, "one is at work"):
        (tmp_path / "loop.py").write_text(script)
        run.amend("--script", tmp_path / "loop.py")
        hears(ada, words)


def test_a_volunteer_whose_script_has_another_batch_size_stays_until_any_will_do(office, tmp_path):
    run = Run(office, tmp_path, IN_FOURS, rows=64)
    ada = run.volunteer("ada", IN_FOURS)
    hears(ada, "at work")
    run.amend("--batch-size", "16")
    hears(ada, "stays in the run without training")
    run.amend("--any-batch-size")
    hears(ada, "at work")


def test_what_could_not_be_run_is_not_signed(office, tmp_path):
    run = Run(office, tmp_path, FIRST)
    amend = ["amend", f"--dir={office.dir}", f"--peer={run.address}", "--yes"]
    for text, words in [("def train(", "no Python"), ("", "must define train"), (FIRST + "#" * 500_000, "has over")]:
        (tmp_path / "loop.py").write_text(text)
        assert words in attempt(*amend, f"--script={tmp_path}/loop.py").stderr
    assert "nowhere.py" in attempt(*amend, "--script=nowhere.py").stderr
    assert "reads no shards" in attempt(*amend, "--sources", tmp_path).stderr
    assert "job" not in run.amend()


def test_a_model_is_trained_from_its_new_sources_when_the_old_ones_are_gone(office, materials):  # noqa: F811
    (materials / "run.toml").write_text(RUN + MODEL_JOB)
    command("init", materials / "run.toml", "--dir", office.dir)
    first = office.first()
    shutil.move(materials / "shards", materials / "moved")
    amend = ["amend", "--dir", office.dir, "--peer", first.address, "--yes"]
    assert "cannot become one" in attempt(*amend, "--script=loop.py").stderr
    assert "must begin with https://" in attempt(*amend, "--sources=s3://bucket").stderr
    command(*amend, "--sources", materials / "moved")
    assert f" are {materials}/moved" in command(*amend)
    words = [office.invite("ada", first.address), "--yes", "--max-monthly=none", "--batch-size=4", "--until-epoch=5"]
    done = subprocess.run(
        [COMMAND, "train", *words, f"--dir={materials}/ada", *ON_LOOPBACK],
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert done.returncode == 0 and f"from {materials / 'moved'}" in done.stderr, done.stderr
    assert first.status()["epochs_closed"] > 0


def test_a_run_that_resumes_an_export_does_not_go_back_to_the_script_that_was_replaced(office, tmp_path):
    run = Run(office, tmp_path, FIRST)
    hears(ada := run.volunteer("ada", FIRST, f"--allow-script={digest(SECOND)}"), "one is at work")
    run.amend("--script", tmp_path / "loop.py")
    hears(ada, "two is at work")
    command("export", tmp_path / "state.safetensors", "--dir", office.first_folder, "--newest")
    recipe = re.sub(r"weights = .*", 'weights = "state.safetensors"', (tmp_path / "run.toml").read_text())
    (tmp_path / "next.toml").write_text(f"resume = true\n{recipe}")
    init = "init", tmp_path / "next.toml", "--dir", tmp_path / "next"
    (tmp_path / "loop.py").write_text(FIRST)
    assert f'`script` was "{digest(SECOND)}"' in attempt(*init).stderr
    (tmp_path / "loop.py").write_text(SECOND)
    assert "script` was" not in command(*init)
