"""Watching a run: held-out losses, the time left, and TensorBoard."""

import json
import math
import subprocess

import pytest
from runs import COMMAND, SGD, command, wait_until
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from test_train import CONFIG, MODEL_JOB, ON_LOOPBACK, RUN, TEXT, attempt


def test_tensorboard_gets_another_members_held_out_loss_the_warnings_and_each_epoch_once(office, tmp_path):
    office.init(4, '[optimizer]\nkind = "sgd"\nlr = 0.5\n[schedule]\nwarmup_epochs = 1000\n')
    first = office.first()
    zoe = office.join("Zoë O'Brien", first.address)

    def train(epochs, loss):
        last = zoe.epoch + epochs
        while zoe.epoch < last:
            zoe.step([3, 4, 0, 1e-6 * zoe.epoch], 16, loss=loss)
        zoe.report_held_out_loss(loss + 1)
        point = {"epoch": zoe.epoch, "loss": loss + 1}
        wait_until(lambda: point in first.status()["held_out"].get("Zoë O'Brien", []))
        command("tensorboard", tmp_path / "events", "--dir", first.folder, "--once")
        return zoe.epoch, loss + 1

    reports = [train(14, 2.0), train(5, 9.0)]
    with pytest.warns(UserWarning, match="nan is not reported"):
        zoe.report_held_out_loss(math.nan)
    events = EventAccumulator(str(tmp_path / "events")).Reload()

    def curve(tag):
        return [(point.step, point.value) for point in events.Scalars(tag)]

    assert curve("held-out loss/Zoë O'Brien") == reports
    seals = [seal for seal in first.seals() if seal.contributions and seal.epoch <= zoe.epoch]
    assert curve("loss/swarm")[: len(seals)] == [(seal.epoch, seal.loss) for seal in seals]
    rates = [(seal.epoch, pytest.approx(0.5 * seal.steps / 1000)) for seal in seals]
    assert curve("optimizer/learning_rate")[: len(seals)] == rates
    assert curve("optimizer/gradient_norm")[-1][1] == pytest.approx(5)
    assert curve("time/gathering_s")
    assert b"the loss has risen" in events.Tensors("warnings/loss_spike/text_summary")[0].tensor_proto.string_val[0]


def test_a_trainer_with_held_out_shards_reports_a_falling_loss_and_refuses_the_runs_own(office, tmp_path):
    for name, text in [("shards", TEXT * 2000), ("held-out", "the lazy fox jumps over the quick dog\n" * 20)]:
        (tmp_path / "text.txt").write_text(text)
        command("shard", tmp_path / "text.txt", "--tokenizer=bytes", "--length=16", "--out", tmp_path / name)
    (tmp_path / "config.json").write_text(json.dumps(CONFIG))
    (tmp_path / "run.toml").write_text(RUN + MODEL_JOB)
    command("init", tmp_path / "run.toml", "--dir", office.dir)
    first = office.first()
    words = ["train", office.invite("ada", first.address), "--yes", "--max-monthly=none", *ON_LOOPBACK]
    assert "the run trains on the shards" in attempt(*words, "--held-out", tmp_path / "shards").stderr

    office.spawn(COMMAND, *words, "--held-out", tmp_path / "held-out", "--evaluate-every=5", stdin=subprocess.DEVNULL)
    wait_until(lambda: len(first.status()["held_out"].get("ada", [])) >= 4)
    points = first.status()["held_out"]["ada"]
    assert min(point["loss"] for point in points) < 0.6 * math.log(CONFIG["vocab_size"])
    assert points[1]["epoch"] - points[0]["epoch"] >= 5


def test_the_status_counts_down_to_the_end_of_the_schedule(office):
    office.init(1, SGD + '[schedule]\nwarmup_epochs = 0\ndecay = "linear"\ndecay_epochs = 100\nfinal_lr = 0.0\n')
    peer = office.first()
    while peer.epoch < 8:
        peer.step([peer.epoch + 1], 16)
    status = wait_until(lambda: (it := peer.status())["epochs_left"] == 92 and it)
    durations = [record["duration_s"] for record in status["history"] if record["duration_s"] is not None]
    assert 92 * min(durations) <= status["time_left_s"] <= 92 * max(durations)
    assert "92 epochs, about" in command("status", "--dir", peer.folder)


def test_a_held_out_loss_that_is_reported_just_before_leaving_reaches_the_others(office):
    office.init(4)
    first = office.first()
    while first.epoch < 1:
        first.step([1, 2, 3, 4], 16)
    for name in ("ada", "ben", "cleo"):
        with office.join(name, first.address, vote=False) as peer:
            peer.report_held_out_loss(1.5)
        wait_until(lambda name=name: name in first.status()["held_out"])
