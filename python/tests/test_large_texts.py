"""`shard` gives the same shards on many cores, on several machines, from the hub, and after any interruption."""

import json
import os
import random
import subprocess
import sys
from collections import Counter

import mock_hub
import numpy as np
import psutil
import pytest
from runs import COMMAND, PATIENCE_S, wait_until
from swarmstep.errors import JobError
from swarmstep.jobs import shard, shuffling, token_file
from swarmstep.jobs.prepare import read_index
from test_corpus import sharded
from test_data_sets import FORMS, TOKENS, lines, save_tokenizer, tokens_of


def words(seed, count):
    return " ".join(random.Random(seed).choices(["a", "b", "c", "d", "</s>", "<s>"], [9, 9, 9, 9, 1, 1], k=count))


@pytest.fixture
def books(tmp_path, monkeypatch):
    """Shards some text in many small blocks, and gives what the folder then has."""
    monkeypatch.setattr(token_file, "_BLOCK_LETTERS", 300)
    monkeypatch.setattr(token_file, "_SAVE_EVERY_S", 0)
    monkeypatch.setattr(shuffling, "_BYTES_PER_TASK", 1000)
    monkeypatch.setattr("swarmstep.jobs.texts._BLOCK_LETTERS", 100)
    save_tokenizer(tmp_path / "words", "<s> $A")
    (folder := tmp_path / "books").mkdir()
    for number in range(0, 6, 2):
        (folder / f"{number}.txt").write_text(" " * 400 + words(number, 900))
        (folder / f"{number + 1}.jsonl").write_bytes(lines(*(words(f"{number} {it}", 20) for it in range(40))))

    def make(out, *more):
        options = [f"--tokenizer={tmp_path}/words", "--length=7", "--shard-size=500B", "--jobs=1"]
        shard.main([str(folder), *options, f"--out={tmp_path}/{out}", *more])
        return contents(tmp_path / out)

    return make


def contents(folder):
    return {it.name: it.read_bytes() for it in folder.iterdir()}


def test_many_cores_and_small_blocks_give_the_tokens_of_one_pass_in_the_order_of_older_releases(books, tmp_path):
    assert books("one") == books("three", "--jobs=3")
    expected = []
    for file in sorted((tmp_path / "books").iterdir()):
        text = file.read_text()
        for document in [text] if file.suffix == ".txt" else [json.loads(it)["text"] for it in text.splitlines()]:
            for part in f"{document} ".replace("</s>", "</s>|").split("|"):
                if part := part.split():
                    expected += ["<s>"] * (part[0] != "<s>") + part + ["</s>"] * (part[-1] != "</s>")
    rows = np.array(expected[: len(expected) // 7 * 7]).reshape(-1, 7)
    shuffled = rows[np.random.default_rng(0).permutation(len(rows))]
    assert [TOKENS[it] for it in tokens_of(tmp_path / "three")] == shuffled.ravel().tolist()


def test_it_goes_on_from_wherever_it_was_stopped_and_ends_with_the_same_shards(books, monkeypatch, capsys):
    add, encode, encoded = token_file.Log.add, token_file._encode, []
    monkeypatch.setattr(token_file, "_encode", lambda *given: encoded.append(1) or encode(*given))
    whole, blocks = books("whole"), len(encoded)

    def add_two(*given):
        # The tokens of a third block are then on the disk, and not in the log.
        if not allowed.pop():
            raise KeyboardInterrupt
        add(*given)

    monkeypatch.setattr(token_file.Log, "add", add_two)
    for tries in range(1, blocks):  # noqa: B007
        allowed = [False, True, True]
        try:
            assert books("stopped") == whole
            break
        except KeyboardInterrupt:
            pass
    assert blocks > 30 and tries == -(-blocks // 2) and len(encoded) == 2 * blocks + tries - 1
    assert "same text" not in (said := capsys.readouterr().err)
    assert len({line for line in said.splitlines() if line.startswith("Read ")}) == 1


def test_a_file_that_is_refused_costs_no_work_before_it_and_a_changed_one_is_read_again(books, tmp_path, capsys):
    whole, last, first = books("whole"), tmp_path / "books/5.jsonl", tmp_path / "books/0.txt"
    sound = last.read_bytes()
    last.write_bytes(sound[:-9])
    for out in "mended", "changed", "other":
        with pytest.raises(JobError, match=r"5\.jsonl, line 40 is no JSON"):
            books(out)
    last.write_bytes(sound)
    assert "The work so far is kept" in capsys.readouterr().err
    assert books("mended") == whole and "Going on from an earlier try" in capsys.readouterr().err
    assert books("other", "--tokenizer=bytes") == books("bytes", "--tokenizer=bytes")
    first.write_text(first.read_text().replace("a", "b"))
    assert books("changed") == books("anew") != whole


def test_shards_that_an_interrupted_try_of_another_length_has_left_are_removed(books, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(shard, "_finish", lambda *_: 1 / 0)
        books("out", "--length=5")
    assert books("out") == books("whole")


def test_after_a_kill_no_worker_stays_and_the_same_command_finishes(office, tmp_path):
    save_tokenizer(tmp_path / "words", "<s> $A")
    for number in range(12):
        (tmp_path / f"{number:02}.txt").write_text(words(number, 200_000))
    given = [f"{tmp_path}/*.txt", f"--tokenizer={tmp_path}/words", "--jobs=2"]
    # It stops for good at the eighth file, and so cannot finish before it is killed.
    stalling = """
        from swarmstep.jobs import shard, texts
        pieces = texts.pieces
        texts.pieces = lambda path, *more: time.sleep(999) if path.stem == "07" and not print() else pieces(path, *more)
    """
    first = office.script(f"{stalling}    shard.main({[*given, f'--out={tmp_path}/killed']})")
    assert first.stdout.readline()
    with pytest.raises(JobError, match="another `swarmstep shard` is at work"):
        shard.main([*given, f"--out={tmp_path}/killed"])
    workers = psutil.Process(first.pid).children()
    first.kill()
    wait_until(lambda: all(not it.is_running() or it.status() == psutil.STATUS_ZOMBIE for it in workers))
    again = [sys.executable, "-m", "swarmstep", "shard", *given, f"--out={tmp_path}/killed"]
    assert "Going on from" in subprocess.run(again, capture_output=True, text=True, timeout=PATIENCE_S).stderr
    shard.main([*given, "--jobs=1", f"--out={tmp_path}/whole"])
    assert len(workers) >= 2 and contents(tmp_path / "killed") == contents(tmp_path / "whole")


def test_parts_from_several_machines_merge_into_the_shards_that_one_would_make(books, tmp_path):
    def merge(*names):
        shard.main(["--merge", *(f"{tmp_path}/{it}" for it in names), f"--out={tmp_path}/merged"])

    whole, sizes = books("whole"), [len(books(f"part{it}", f"--part={it}/3")["tokens"]) for it in (1, 2, 3)]
    assert max(sizes) < 1.2 * min(sizes)
    books("bytes2", "--part=2/3", "--tokenizer=bytes")
    with pytest.raises(JobError, match="only 6"):
        books("many", "--part=1/7")
    (tmp_path / "books/6.txt").write_text("a")
    books("more2", "--part=2/3")
    for names, problem in [
        (["part1", "part3"], "part 2 of 3 is missing"),
        (["part?", "part3"], "part 3 of 3 is there twice"),
        (["part1", "bytes2", "part3"], "differ in their tokenizer"),
        (["part1", "more2", "part3"], "differ in their files"),
        (["whole"], "no finished part"),
    ]:
        with pytest.raises(JobError, match=problem):
            merge(*names)
    sound = (tokens := tmp_path / "part2/tokens").read_bytes()
    tokens.write_bytes(sound[::-1])
    with pytest.raises(JobError, match="is damaged"):
        merge("part?")
    tokens.write_bytes(sound)
    merge("part3", "part1", "part2")
    assert contents(tmp_path / "merged") == whole


@pytest.mark.parametrize(
    "bad", [b'{"text": "~', b'{"body": "~"}', b'{"text": 7}', b'{"text": "~\xe9"}', b"\0\0~", b"7", b"[WARN] ~"]
)
@pytest.mark.parametrize("before", [0, 15])
def test_a_bad_line_is_named_and_costs_only_itself(tmp_path, capsys, bad, before):
    data = lines(*["abc"] * before) + bad + b"\n" + lines(*["abc"] * (20 - before))
    assert sharded(tmp_path, {"a.jsonl": data}) == Counter(b"abc\n" * 20)
    assert f"a.jsonl, line {before + 1}" in (said := capsys.readouterr().err) and "1 bad lines were left out" in said


def test_many_bad_lines_are_left_out_only_if_that_is_asked_for(tmp_path, capsys):
    files = {"a.jsonl": (lines("abc") + b"~\n") * 20 + b'{"text": "~', "b.csv": b"text,id\nabc,1\n~,~,2\n"}
    with pytest.raises(JobError, match=r"20 bad lines of 40, which --skip-bad-lines"):
        sharded(tmp_path, files | {"a.jsonl": (lines("abc") + b"~\n") * 20})
    assert sharded(tmp_path, files, "--skip-bad-lines") == Counter(b"abc\n" * 21)
    assert "22 bad lines were left out" in capsys.readouterr().err


CARD = b"""---
configs:
- config_name: prose
  data_files:
  - {split: train, path: prose/train-*}
  - {split: test, path: prose/test-*}
- config_name: verse
  data_files: verse/**
---
~~~"""


@pytest.fixture
def hub(tmp_path):
    """The stand-in, and a way to run `shard` against it alone."""
    prose = {f"prose/train-{it}.jsonl": lines(str(it) * 300_001, column="body") for it in range(3)}
    others = {"prose/test-0.jsonl": lines("ttt", column="body"), "verse/a/0.parquet": FORMS["a.parquet"]("body")}
    hub = mock_hub.Hub({"README.md": CARD, ".gitattributes": b"~"} | prose | others)
    with mock_hub.serving(hub) as url:
        own = {"HF_ENDPOINT": url, "HF_HOME": f"{tmp_path}/home", "HF_HUB_OFFLINE": "0", "NO_PROXY": "127.0.0.1"}
        settings = {key: it for key, it in os.environ.items() if key != "HF_TOKEN"} | own

        def run(out, address, *more):
            given = [address, "--tokenizer=bytes", "--length=2", "--column=body", f"--out={tmp_path}/{out}", *more]
            hub.downloads.clear()
            done = subprocess.run([COMMAND, "shard", *given], env=settings, capture_output=True, timeout=PATIENCE_S)
            assert b"Traceback" not in done.stderr and done.returncode in (0, 2), done.stderr.decode()
            return done.stderr.decode()

        yield hub, run


def test_a_data_set_on_the_hub_is_read_by_its_card_and_only_what_is_needed_is_fetched(hub, tmp_path):
    (hub, run), address = hub, f"hf://datasets/{mock_hub.NAME}"
    assert "choose a --subset of club/books, which has prose, verse" in run("out", address)
    assert "test split" in run("out", address, "--subset=prose")
    assert hub.downloads == [f"prose/train-{it}.jsonl" for it in range(3)]
    assert Counter(bytes(tokens_of(tmp_path / "out"))) == dict.fromkeys(b"012", 300_001) | {10: 3}
    assert {it.suffix for it in (tmp_path / "out").iterdir()} == {".tokens", ".json"}
    run("held", f"https://huggingface.co/datasets/{mock_hub.NAME}/tree/main/prose", "--split=test")
    assert Counter(bytes(tokens_of(tmp_path / "held"))) == Counter(b"ttt\n")
    run("verse", address, "--subset=verse"), run("pattern", f"{address}@main/**/*.parquet")
    assert read_index(tmp_path / "verse") == read_index(tmp_path / "pattern")
    run("part", address, "--subset=prose", "--part=2/3")
    assert hub.downloads == ["README.md", "prose/train-1.jsonl"]
    assert "check its name" in run("none", "hf://datasets/club/boks")
    assert "has no nothing" in run("none", f"{address}/nothing")
    assert "hf://datasets/club/books" in run("none", mock_hub.NAME)


def test_a_download_that_fails_costs_none_of_the_files_before_it(hub, tmp_path):
    (hub, run), address = hub, f"hf://datasets/{mock_hub.NAME}/prose"
    hub.refused.add("prose/train-2.jsonl")
    assert "cannot download prose/train-2.jsonl" in run("out", address, "--jobs=1")
    hub.refused.clear()
    assert "Going on" in run("out", address) and hub.downloads == ["prose/train-2.jsonl"]
    run("whole", address)
    assert contents(tmp_path / "out") == contents(tmp_path / "whole")
