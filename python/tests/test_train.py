"""`swarmstep train`: an organiser who writes no code, and volunteers who type one command."""

import hashlib
import json
import os
import pty
import re
import shutil
import signal
import subprocess
import sys
from datetime import datetime
from unittest import mock

import pytest
import torch
from runs import COMMAND, PATIENCE_S, command, wait_until
from safetensors.torch import load_file
from swarmstep import _core
from swarmstep.errors import JobError
from swarmstep.jobs import machine, models, pauses, prepare, train

TEXT = "the quick brown fox jumps over the lazy dog\n"
CONFIG = {"model_type": "gpt2", "vocab_size": 128, "n_positions": 16, "n_embd": 16, "n_layer": 1, "n_head": 2}
CONFIG |= {"bos_token_id": 0, "eos_token_id": 0}
RUN = 'name = "foxes"\ntarget_samples = 32\nstaleness = 0\noptimizer = { lr = 0.02 }\n[job]\n'
MODEL_JOB = 'config = "config.json"\nshards = "shards"\n'
ON_LOOPBACK = ["--listen=127.0.0.1:0", "--public-address=127.0.0.1:0"]
SCRIPT = """\
import numpy, swarmstep
print("the script has begun")

def train(invitation, **settings):
    with swarmstep.Peer(invitation, **settings) as peer:
        last = peer.epoch + 2
        while peer.epoch < last:
            peer.step(numpy.random.rand(peer.run.size).astype("float32"), peer.run.target)
        print("cap", peer.status()["traffic"]["max_monthly_bytes"])
"""


@pytest.fixture
def materials(tmp_path):
    (tmp_path / "text.txt").write_text(TEXT * 2000)
    (tmp_path / "config.json").write_text(json.dumps(CONFIG), "utf-8-sig")
    out = f"--out={tmp_path}/shards"
    command("shard", tmp_path / "text.txt", "--tokenizer=bytes", "--length=16", "--shard-size=4kB", out)
    return tmp_path


def attempt(*words, program=(COMMAND,), typed=None):
    """With no terminal, or at one where these answers are typed."""
    keyboard, terminal = pty.openpty()
    with open(keyboard, "wb", buffering=0) as keys, open(terminal, "rb") as line:
        keys.write((typed or "").encode())
        stdin = subprocess.DEVNULL if typed is None else line
        return subprocess.run([*program, *words], stdin=stdin, capture_output=True, text=True, timeout=PATIENCE_S)


def test_a_volunteer_who_votes_stays_after_the_end_and_leaves_when_the_run_is_closed(office, materials):
    (materials / "run.toml").write_text(RUN + MODEL_JOB)
    command("init", materials / "run.toml", "--dir", office.dir)
    first = office.first()
    words = ["train", office.invite("ada", first.address), "--yes", "--max-monthly=none", "--batch-size=2"]
    ada = office.spawn(COMMAND, *words, f"--dir={materials}/ada", *ON_LOOPBACK, stderr=subprocess.STDOUT)
    wait_until(lambda: first.status()["epochs_closed"] > 3)
    amend = ["amend", "--dir", office.dir, "--peer", first.address, "--yes"]
    command(*amend, "--end")
    assert any("stays until the run is closed" in line for line in ada.stdout)
    command("export", materials / "last.safetensors", "--dir", office.first_folder, "--newest")
    assert ada.poll() is None
    command(*amend, "--close")
    assert "Left the swarm at epoch" in ada.stdout.read() and ada.wait() == 0


def test_a_volunteer_trains_with_local_steps_to_the_runs_end_with_the_same_command(office, materials):
    schedule = 'schedule = { decay = "linear", decay_epochs = 4 }\nlocal_steps = 16\n'
    (materials / "run.toml").write_text(schedule + RUN.replace("32", "128") + MODEL_JOB)
    command("init", materials / "run.toml", "--dir", office.dir)
    first = office.spawn(
        COMMAND,
        "train",
        f"--dir={office.first_folder}",
        "--yes",
        "--max-monthly=none",
        *ON_LOOPBACK,
        stderr=subprocess.STDOUT,
    )
    assert any("stays until the run is closed" in line for line in first.stdout)
    command("export", materials / "last.safetensors", "--dir", office.first_folder, "--newest")
    model = models.build(models.configure(CONFIG))
    model.load_state_dict(load_file(materials / "last.safetensors"))
    rows = torch.tensor([list(TEXT.encode())[:16]])
    assert model.eval()(input_ids=rows, labels=rows).loss < 2.5


def test_consent_is_asked_for_the_traffic_of_the_amended_settings(office, materials):
    (materials / "run.toml").write_text('codec = "rot2-4"\n' + RUN + MODEL_JOB)
    command("init", materials / "run.toml", "--dir", office.dir)
    first = office.first()
    command("amend", "--dir", office.dir, "--peer", first.address, "--yes", "--codec=f32", "--pause")
    said = attempt("train", office.invite("ada", first.address), f"--dir={materials}/ada", *ON_LOOPBACK).stderr
    parameters = int(re.search(r"of ([\d,]+) parameters", said)[1].replace(",", ""))
    # A gradient and an update, each sent once and received once.
    assert float(re.search(r"moves about ([\d.]+) kB", said)[1]) == pytest.approx(16e-3 * parameters, rel=0.1)


def test_an_interrupted_init_draws_the_same_random_weights_again_and_another_run_does_not(materials):
    (materials / "run.toml").write_text(RUN + MODEL_JOB)

    def first_weights(name):
        command("init", materials / "run.toml", "--dir", materials / name)
        return (materials / name / "first-peer/first-weights.safetensors").read_bytes()

    signed = first_weights("run")
    (materials / "run/first-peer").rename(materials / "run/first-peer.unfinished")
    assert first_weights("run") == signed != first_weights("other")


def test_three_volunteers_who_each_type_one_command_train_a_language_model(office, materials):
    (materials / "run.toml").write_text(RUN + MODEL_JOB)
    command("init", materials / "run.toml", "--dir", office.dir)
    min((materials / "shards").glob("*.tokens")).unlink()
    first, volunteers = office.first(), {}
    for name in ("ada", "ben", "cleo"):
        keyboard, terminal = pty.openpty()
        office.cleanup.callback(os.close, keyboard)
        os.write(keyboard, b"y\nplenty\n500GB\n")
        words = [
            "train",
            f"Hi {name},\n\n`{office.invite(name, first.address)}`\n\nThanks",
            f"--dir={materials / name}",
        ]
        with (materials / f"{name}.log").open("w") as log, open(terminal, "rb") as stdin:
            volunteers[name] = office.spawn(COMMAND, *words, *ON_LOOPBACK, stdin=stdin, stderr=log)

    def said(name):
        text = (materials / f"{name}.log").read_text()
        assert volunteers[name].poll() is None, text
        return text

    seals = []

    def have_all_counted(epochs):
        assert all(said(name) is not None for name in volunteers)
        seals.extend(first.seals())
        return len(seals) >= epochs and len({one.peer for seal in seals for one in seal.contributions}) == 3

    wait_until(lambda: have_all_counted(40))
    assert first.rows_of([7, 8, 9]) == [7, 8, 9]
    for words in ['"foxes"', "whose key is", "gpt2 language model", "a month", "Please give an amount", "batch size"]:
        assert words in said("ada")
    assert json.loads((materials / "ada/caps.json").read_text())["max_monthly_bytes"] == 500e9

    command("pause", "--dir", materials / "ada")
    wait_until(lambda: "Paused until" in said("ada"))
    paused_at = wait_until(lambda: first.status()["epoch"])
    wait_until(
        lambda: (json.loads(command("status", "--json", "--dir", materials / "ada"))["epoch"] or 0) > paused_at + 5
    )
    first.seals()
    later = []
    wait_until(lambda: later.extend(first.seals()) or len(later) >= 5)
    assert len({one.peer for seal in later for one in seal.contributions}) <= 2
    seals.clear()
    command("resume", "--dir", materials / "ada")
    wait_until(lambda: have_all_counted(1))

    volunteers["ben"].kill()
    volunteers["ben"].wait()
    with (materials / "ben.log").open("w") as log:
        again = [COMMAND, "train", f"--dir={materials / 'ben'}", *ON_LOOPBACK]
        volunteers["ben"] = office.spawn(*again, stdin=subprocess.DEVNULL, stderr=log)
    wait_until(lambda: "batch size" in said("ben"))
    first.seals()
    seals.clear()
    wait_until(lambda: have_all_counted(1))

    command("export", materials / "model.safetensors", "--dir", office.first_folder, "--newest")
    model = models.build(models.configure(CONFIG)).eval()
    row = torch.tensor([list(TEXT[:16].encode())])
    untrained = machine.loss_of(model, row)
    model.load_state_dict(load_file(materials / "model.safetensors"))
    assert machine.loss_of(model, row) < 0.7 * untrained
    for process in volunteers.values():
        process.terminate()
    assert [process.wait(PATIENCE_S) for process in volunteers.values()] == [128 + signal.SIGTERM] * 3

    without = "import sys; sys.modules['torch'] = None; from swarmstep.__main__ import main; main()"
    refused = attempt("train", f"--dir={materials / 'ada'}", program=[sys.executable, "-c", without])
    assert refused.returncode == 2 and "this needs torch: install" in refused.stderr


def test_a_device_that_runs_out_of_memory_goes_on_with_smaller_batches(office, materials, monkeypatch, capsys):
    (materials / "run.toml").write_text(RUN.replace("[job]", 'job = { config = "config.json", shards = "shards" }'))
    assert _core.command(["swarmstep", "init", f"{materials}/run.toml", f"--dir={office.dir}"]) == 0
    loss_of = machine.loss_of

    def on_a_small_card(model, rows):
        if len(rows) > 2:
            raise torch.cuda.OutOfMemoryError
        return loss_of(model, rows)

    monkeypatch.setattr(machine, "loss_of", on_a_small_card)
    with mock.patch.dict(os.environ):
        train.main(
            [
                f"--dir={office.first_folder}",
                "--yes",
                "--max-monthly=none",
                "--batch-size=8",
                "--until-epoch=2",
                *ON_LOOPBACK,
            ]
        )
    said = capsys.readouterr().err
    assert "Going on with a batch size of 2." in said and "Left the swarm at epoch" in said


def test_at_its_monthly_cap_a_peer_waits_for_the_next_month(office, tmp_path):
    (tmp_path / "loop.py").write_text(SCRIPT.replace("peer.epoch + 2", "10**9"))
    office.init(10_000, '[job]\nscript = "loop.py"\n')
    digest = hashlib.sha256((tmp_path / "loop.py").read_bytes()).hexdigest()
    words = [office.invite("ada", office.first().address), f"--allow-script={digest}", "--max-monthly=500kB"]
    peer = office.spawn(COMMAND, "train", *words, *ON_LOOPBACK, stderr=subprocess.PIPE)
    assert any("Waiting for the next month" in line for line in peer.stderr) and peer.poll() is None


def test_an_organisers_script_runs_only_after_the_volunteer_has_agreed_to_it(office, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    (tmp_path / "loop.py").write_text(SCRIPT)
    office.init(4, '[job]\nscript = "loop.py"\n')
    invitation, digest = office.invite("ada", office.first().address), hashlib.sha256(SCRIPT.encode()).hexdigest()
    for words, typed in [(["--yes", "--max-monthly=1GB"], None), (["--allow-script=00"], None), ([], "\n")]:
        refused = attempt("train", invitation, *ON_LOOPBACK, *words, typed=typed)
        assert (refused.returncode, refused.stdout) == (2, "") and digest in refused.stderr
    assert next(tmp_path.glob("swarmstep-*.py.txt")).read_text() == SCRIPT
    uncapped = attempt("train", invitation, *ON_LOOPBACK, f"--allow-script={digest}")
    assert "give --max-monthly" in uncapped.stderr and not (tmp_path / "home").exists()

    agreed = attempt("train", invitation, *ON_LOOPBACK, f"--allow-script={digest}", "--max-monthly=1GB")
    again = attempt("train", *ON_LOOPBACK)
    assert agreed.stdout == again.stdout == "the script has begun\ncap 1000000000\n", agreed.stderr + again.stderr


def test_a_run_without_a_job_says_what_to_do_instead(office):
    office.init(4)
    refused = attempt("train", "--dir", office.first_folder, *ON_LOOPBACK)
    assert refused.returncode == 2 and "does not say what to train" in refused.stderr


@pytest.mark.parametrize(
    ("job", "line", "words"),
    [
        ('config = "config.json"\nshards = "nowhere"\n', 7, "cannot read"),
        (MODEL_JOB + "rows = 5\n", 8, "[job] has no `rows`"),
        (MODEL_JOB + 'sources = ["s3://bucket"]\n', 8, "must begin with https://"),
        ('script = "text.txt"\n', 6, "is no Python"),
        ("", 1, "missing field `weights`"),
    ],
)
def test_a_mistake_in_the_job_is_refused_by_its_line(materials, job, line, words):
    (materials / "run.toml").write_text(RUN + job)
    refused = attempt("init", materials / "run.toml", "--dir", materials / "run")
    assert f"line {line}: " in refused.stderr and words in refused.stderr and not (materials / "run").exists()


def prepared(folder, **table):
    request = {"table": {"shards": "shards"} | table, "folder": str(folder), "weights": str(folder / "first")}
    return json.loads(prepare.answer(json.dumps(request)))


def test_a_models_weights_come_from_safetensors_and_never_from_a_pickle(materials):
    (model := models.build(models.configure(CONFIG))).save_pretrained(materials / "base")
    assert prepared(materials, model="base")["rows"] == 5500
    assert load_file(materials / "first")["transformer.wte.weight"].equal(model.transformer.wte.weight)
    (materials / "base/model.safetensors").unlink()
    torch.save(model.state_dict(), materials / "base/pytorch_model.bin")
    assert "from safetensors" in prepared(materials, model="base")["problem"]
    # A config can name its own file of weights.
    torch.save(model.state_dict(), materials / "base/adapter_model.bin")
    (materials / "base/config.json").write_text(json.dumps(CONFIG | {"transformers_weights": "adapter_model.bin"}))
    assert "from safetensors" in prepared(materials, model="base")["problem"]


@pytest.mark.parametrize(
    ("change", "words"), [({"vocab_size": 100}, "--tokenizer"), ({"n_positions": 8}, "--length 8")]
)
def test_shards_that_do_not_suit_the_model_are_refused(materials, change, words):
    (materials / "config.json").write_text(json.dumps(CONFIG | change))
    refusal = prepared(materials, config="config.json")
    assert refusal["key"] == "shards" and words in refusal["problem"]


def test_a_config_cannot_name_code():
    own = {"auto_map": {"AutoModelForCausalLM": "own.Model"}, "attn_implementation": "./own-kernel"}
    model = models.build(models.configure(CONFIG | own | {"inner": [own], "kept": 1}))
    assert "own" not in repr(vars(model.config)) and model.config.kept == 1
    with pytest.raises(JobError, match="own code is never run"):
        models.configure(own | {"model_type": "own"})


def test_the_batch_size_follows_the_memory_and_a_machine_that_will_not_do_is_told_so(monkeypatch):
    monkeypatch.setattr(machine, "_seconds", lambda *_: 0.0)
    model = models.build(models.configure(CONFIG))
    small, large = (machine.find_batch_size(model, 16, room, 1 << 20) for room in (1 << 20, 1 << 22))
    assert large == 4 * small and machine.find_batch_size(model, 16, 1 << 30, 64) == 8
    assert machine.pass_bytes(model, torch.ones(1, 16, dtype=torch.int64), 1000) is None
    with pytest.raises(JobError, match=r"needs 120\.0 TB of memory.*swarmstep join"):
        machine.room_for_batches(torch.device("cpu"), 10**13, 0)


def test_a_slow_first_pass_does_not_make_the_batches_small(monkeypatch):
    model, warmed = models.build(models.configure(CONFIG)), set()
    model.register_forward_hook(lambda *_: warmed.add("forward"))
    model.lm_head.weight.register_hook(lambda _: warmed.add("backward"))
    monkeypatch.setattr(machine, "time", mock.Mock(monotonic=lambda: 5.0 * len(warmed)))
    assert machine.find_batch_size(model, 16, 1 << 30, 64) == 8


def test_chosen_hours_may_cross_midnight():
    def included(text):
        return [hour for hour in range(24) if pauses.hours(text).include(datetime(2030, 1, 1, hour))]

    assert (included("22-2"), included("9:30-12"), included("0-24")) == ([0, 1, 22, 23], [10, 11], list(range(24)))


def test_a_trainer_steps_aside_while_other_programs_are_busy_and_for_a_minute_more(tmp_path, monkeypatch):
    clock = mock.Mock(now=0.0)
    clock.monotonic, clock.sleep = lambda: clock.now, lambda seconds: setattr(clock, "now", clock.now + seconds)
    monkeypatch.setattr(pauses, "time", clock)
    # This process uses four cores. Others use a tenth of one, and one more from 100 s to 200 s.
    whole = lambda: mock.Mock(user=4.1 * clock.now, nice=min(max(clock.now - 100, 0), 100))  # noqa: E731
    monkeypatch.setattr("psutil.cpu_times", whole)
    monkeypatch.setattr("psutil.Process.cpu_times", lambda _: mock.Mock(user=4 * clock.now))
    waiter, trained = pauses.Pauses(tmp_path, None, pauses.OtherPrograms()), []
    while clock.now < 300:
        waiter.wait()
        trained.append(int(clock.now))
        clock.sleep(1)
    assert {*range(100), *range(265, 300)} <= set(trained) and not set(range(106, 255)) & set(trained)


@pytest.mark.skipif(sys.platform != "linux", reason="systemd is Linux's")
def test_the_service_is_a_unit_that_systemd_accepts(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    (folder := tmp_path / "100% mine").mkdir()
    assert "run it first" in attempt("service", "install", "--dir", folder).stderr
    (folder / "consent.json").touch()
    command("service", "install", "--dir", folder, "--hours=22-7")
    unit = tmp_path / "systemd/user/swarmstep.service"
    assert f'"train" "--dir" "{tmp_path}/100%% mine" "--hours=22-7"\n' in unit.read_text()
    if shutil.which("systemd-analyze"):
        checked = attempt("verify", unit, program=["systemd-analyze"])
        assert checked.returncode == 0 and unit.name not in checked.stderr, checked.stderr
