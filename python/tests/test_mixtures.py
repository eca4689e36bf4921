"""A running job gets other sources and more data, and its organiser hears when volunteers cannot get that."""

import json
import shutil
import subprocess
import sys
from collections import Counter

import pytest
from runs import KnownIssue, command, wait_until
from test_shards import server  # noqa: F401
from test_train import CONFIG, ON_LOOPBACK, RUN, attempt

RECORDING = """\
import sys
from swarmstep.__main__ import main
from swarmstep.jobs import mixture

def rows(self, numbers, rows=mixture.Mixture.rows, log=open(sys.argv.pop(1), "a", buffering=1)):
    if (found := rows(self, numbers)) is not None:
        log.writelines(f"{number} {bytes(row).decode()}\\n" for number, row in zip(numbers, found.tolist()))
    return found

mixture.Mixture.rows = rows
main()
"""
"""`swarmstep`, noting the text that it trains on for each sample."""


class Run:
    """Each row of a data set is its letter and a number."""

    def __init__(self, office, folder):
        self.office, self.folder = office, folder
        self.shard("a", 40_000)
        (folder / "config.json").write_text(json.dumps(CONFIG))
        (folder / "run.toml").write_text(RUN + 'config = "config.json"\nshards = "a"\n')
        command("init", folder / "run.toml", "--dir", office.dir)
        self.first = office.first()
        self.amend = ["amend", "--dir", office.dir, "--peer", self.first.address, "--yes"]

    def shard(self, letter, rows, *more, out=None):
        (text := self.folder / f"{letter}.txt").write_text("".join(f"{letter}{it:07}" for it in range(rows)))
        out = self.folder / (out or letter)
        command("shard", text, "--tokenizer=bytes", "--length=8", "--shard-size=1kB", f"--out={out}", *more)
        return out

    def volunteer(self, name, *more):
        words = [self.office.invite(name, self.first.address), f"--dir={self.folder}/{name}", *ON_LOOPBACK]
        words += ["--yes", "--max-monthly=none", "--batch-size=4", *more]
        with (self.folder / f"{name}.log").open("a") as log:
            program = [sys.executable, "-c", RECORDING, self.folder / "rows.log"]
            return self.office.spawn(*program, "train", *words, stdout=log, stderr=subprocess.STDOUT)

    def closes(self, epochs):
        """Gives the first and the last of so many more."""
        first = self.first.status()["swarm_epoch"] + 1
        wait_until(lambda: self.first.status()["swarm_epoch"] >= first + epochs)
        return first, first + epochs

    def warning(self):
        lines = command("status", "--dir", self.office.first_folder).splitlines()
        return next((line for line in lines if "cannot fetch" in line), None)

    def texts(self):
        """What each epoch has trained on."""
        text_of = dict(line.split() for line in (self.folder / "rows.log").read_text().split("\n")[:-1])
        texts = {}
        for seal in self.first.seals():
            spans = [span.ids for it in seal.contributions for span in it.spans]
            texts[seal.epoch] = [text_of[str(sample)] for samples in spans for sample in samples]
        return texts


def shares(texts, epochs):
    letters = Counter(text[0] for epoch in range(*epochs) for text in texts.get(epoch, []))
    return {letter: count / letters.total() for letter, count in letters.items()}


def test_added_data_is_drawn_in_its_share_by_those_who_train_and_by_newcomers(office, tmp_path, server):  # noqa: F811
    run, (url, asked) = Run(office, tmp_path), server
    more, trainers = run.shard("b", 30_000, out="out"), [run.volunteer("ada")]
    before = run.closes(10)
    said = command(*run.amend, "--add-data", more, "--sources", url, "--mix", "70", "30")
    assert url in said and "70% of data set 1, 30% of data set 2" in said
    run.closes(3)
    trainers.append(run.volunteer("ben"))
    wait_until(lambda: run.first.status()["contributor_count"] == 2)
    mixed = run.closes(30)
    command(*run.amend, "--add-data", run.shard("c", 20_000), "--mix", "0,1,3")
    run.closes(3)
    without_first = run.closes(30)
    command(*run.amend, "--pause")

    texts = run.texts()
    assert shares(texts, before) == {"a": 1}
    assert shares(texts, mixed) == pytest.approx({"a": 0.7, "b": 0.3}, abs=0.02)
    assert shares(texts, without_first) == pytest.approx({"b": 0.25, "c": 0.75}, abs=0.02)
    assert max(Counter(text for epoch in texts.values() for text in epoch).values()) == 1
    assert "/index.json" in asked and all(it.poll() is None for it in trainers)
    assert (tmp_path / "ada.log").read_text().count("Training on") == 1


def test_the_organiser_hears_of_a_dead_source_and_trainers_go_on_from_a_new_one_without_leaving(office, tmp_path):
    run = Run(office, tmp_path)
    run.volunteer("ada"), run.volunteer("ben")
    wait_until(lambda: run.first.status()["contributor_count"] == 2)
    assert run.warning() is None
    shutil.move(tmp_path / "a", tmp_path / "moved")
    wait_until(lambda: "ben and at least 1 more cannot fetch any of the job's data:" in (run.warning() or ""))
    command(*run.amend, "--sources", tmp_path / "moved")
    run.closes(5)
    wait_until(lambda: run.warning() is None)

    command(*run.amend, "--add-data", run.shard("b", 30_000), "--mix", "1", "1")
    run.closes(5)
    shutil.move(tmp_path / "b", tmp_path / "b-moved")
    wait_until(lambda: "1 more cannot fetch any of the job's data set 2" in (run.warning() or ""))
    command(*run.amend, "--mix", "1", "0")
    without = run.closes(5)
    assert "data set 2 of" in command(*run.amend, "--add-data", tmp_path / "b-moved", "--mix", "1", "1")
    run.closes(3)
    again = run.closes(10)
    texts = run.texts()
    assert shares(texts, (without[0] + 2, without[1])) == {"a": 1}
    assert shares(texts, again) == pytest.approx({"a": 0.5, "b": 0.5}, abs=0.02)
    assert all((tmp_path / f"{it}.log").read_text().count("Training on") == 1 for it in ("ada", "ben"))


def test_data_that_could_not_be_trained_on_is_not_signed(office, tmp_path):
    run = Run(office, tmp_path)
    sound, without_index = run.shard("b", 1000), shutil.copytree(tmp_path / "b", tmp_path / "bare")
    (without_index / "index.json").unlink()
    for words, problem in [
        ([sound], "a weight for each of the 2 data sets"),
        ([sound, "--mix=1,1,1"], "a weight for each of the 2"),
        ([sound, "--mix=0,0"], "cannot all be 0"),
        ([sound, "--mix=1,-1"], "0 or more"),
        ([sound, "--mix=1,1", "--sources", without_index], "copy the whole folder"),
        ([sound, "--mix=1,1", "--target-samples=1000"], "data set 2 is too small"),
        ([tmp_path / "a", "--mix=1,1"], "the run trains on the shards"),
        ([run.shard("c", 1000, "--length=4"), "--mix=1,1"], "the run's --length, 8"),
        ([run.shard("é", 1000), "--mix=1,1"], "the model knows only 128"),
    ]:
        assert problem in attempt(*run.amend, "--add-data", *words).stderr
    assert "data set" not in command(*run.amend)


def test_a_mixture_names_only_the_data_that_the_run_has_where_it_begins(office, tmp_path):
    run = Run(office, tmp_path)
    command(*run.amend, "--add-data", run.shard("b", 30_000), "--mix=1,1", "--from=50000")
    assert "a weight for each of the 1 data sets" in attempt(*run.amend, "--mix=1,3").stderr
    command(*run.amend, "--mix=1,3", "--from=60000")
    assert "give --withdraw 60000 first" in attempt(*run.amend, "--withdraw=50000").stderr


def test_added_data_is_no_held_out_text_and_a_run_that_resumes_does_not_drop_it_unsaid(office, tmp_path):
    run, folder = Run(office, tmp_path), f"--dir={office.first_folder}"
    more, in_other_shards = run.shard("b", 30_000), run.shard("b", 30_000, "--shard-size=2kB", out="again")
    run.volunteer("ada", f"--held-out={in_other_shards}")
    run.closes(2)
    command("export", before := tmp_path / "before.safetensors", folder, "--newest")
    command(*run.amend, "--add-data", more, "--mix", "1", "9")
    wait_until(lambda: "No held-out loss is reported any more" in (tmp_path / "ada.log").read_text())
    run.closes(3)
    command("export", after := tmp_path / "after.safetensors", folder, "--newest")
    command(*run.amend, "--pause")

    for shards in more, in_other_shards:
        assert "the run trains on the shards" in attempt("eval", after, folder, f"--held-out={shards}").stderr
    assert "held-out loss" in command("eval", before, folder, f"--held-out={more}", "--rows=8")
    recipe = (tmp_path / "run.toml").read_text()
    (tmp_path / "next.toml").write_text(f'resume = true\nweights = "{after.name}"\n{recipe}')
    assert "`amend --add-data`" in attempt("init", tmp_path / "next.toml", "--dir", tmp_path / "next").stderr


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 2262")
def test_the_text_of_the_run_that_is_resumed_is_no_held_out_text(office, tmp_path):
    run = Run(office, tmp_path)
    run.volunteer("ada")
    run.closes(2)
    command("export", tmp_path / "one.safetensors", f"--dir={office.first_folder}", "--newest")
    command(*run.amend, "--pause")
    recipe = (tmp_path / "run.toml").read_text().replace('shards = "a"', f'shards = "{run.shard("b", 30_000)}"')
    (tmp_path / "next.toml").write_text(f'resume = true\nchange_settings = true\nweights = "one.safetensors"\n{recipe}')
    command("init", tmp_path / "next.toml", "--dir", tmp_path / "next")
    office.first(folder=tmp_path / "next/first-peer").close()
    words = f"--dir={tmp_path}/next/first-peer", "--offline", f"--held-out={tmp_path}/a", "--rows=8"
    if "held-out loss" in (done := attempt("eval", *words)).stdout:
        raise KnownIssue(done.stdout)
    assert "trains on the shards" in done.stderr
