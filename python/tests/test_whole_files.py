"""`shard` reads only the files that are meant for training, and each of those whole, or else says what is wrong."""

import bz2
import json
import lzma
from collections import Counter

import pyarrow
import pyarrow.parquet
import pytest
import zstandard
from swarmstep.errors import JobError
from swarmstep.jobs import shard
from test_corpus import sharded
from test_data_sets import lines

TRAINING = Counter(b"aaa\n")


def card(*subsets):
    return json.dumps({"configs": subsets}).join(["---\n", "\n---\n"]).encode()


def of_splits(**paths):
    return {"data_files": [{"split": split, "path": path} for split, path in paths.items()]}


def table(texts, write=pyarrow.parquet.write_table, **settings):
    write(pyarrow.table({"text": texts}), sink := pyarrow.BufferOutputStream(), **settings)
    return sink.getvalue().to_pybytes()


A, HELD, BOTH = lines("aaa"), lines("~~~"), lines("aaa", "~~~")
DATA_SETS = {
    "all": {"train.jsonl": A, "test.jsonl": HELD, "all.jsonl": BOTH},
    "raw": {"data/train-0.jsonl": A, "raw/0.jsonl": BOTH, "raw/1.txt": b"~~~"},
    "plain": {"wiki.train.txt": b"aaa", "wiki.test.txt": b"~~~", "wiki.txt": b"aaa~~~"},
    "third split": {
        "README.md": card(of_splits(train="0.jsonl", test="1.jsonl", private="2.jsonl", everything="*.jsonl")),
        **{"0.jsonl": A, "1.jsonl": HELD, "2.jsonl": HELD, "raw/train.jsonl": BOTH},
    },
    "own names": {"README.md": card(of_splits(web="0.jsonl", test="1.jsonl")), "0.jsonl": A, "1.jsonl": HELD},
    "subsets": {
        "README.md": card({"data_files": "data/*"}, {"config_name": "sample", **of_splits(test="*/0.jsonl")}),
        **{"data/0.jsonl": A, "sample/0.jsonl": A},
    },
    "two formats": {"json/train.jsonl": A, "parquet/train-0.parquet": table(["aaa"])},
    "no twin": {"train.txt": b"aaa", "all.txt": b"aaa~~~"},
    "a clone further down": {
        "set/README.md": card(of_splits(train="0.jsonl", test="1.jsonl")),
        **{"set/0.jsonl": A, "set/1.jsonl": HELD},
    },
    "a card that lists nothing": {"README.md": card({}), "0.txt": b"aaa", "dataset_infos.json": b'{"default": {}}'},
    "a catalogue": {"a.txt": b"aaa", "books.csv": "title\nBrontë's text\n".encode("cp1252")},
    "settings": {"a.jsonl": A, "settings.json": b'{\n// A note.\n"rows": 1}'},
    "Spark": {"part-0.jsonl": A, "_temporary/0/part-0.jsonl": A},
}


@pytest.mark.parametrize("files", DATA_SETS.values(), ids=DATA_SETS)
def test_once_a_card_or_a_name_says_which_files_are_for_training_only_those_are_read(tmp_path, capsys, files):
    assert sharded(tmp_path, files) == TRAINING
    assert "Skipping" in capsys.readouterr().err


B = lines("bbb")
MIXTURES = {
    "sources": {"web/train.jsonl": A, "web/test.jsonl": HELD, "papers/0.jsonl": B},
    "more": {"train.txt": b"aaa", "train_extra.txt": b"bbb"},
    "a chapter": {"training/0.txt": b"aaa", "usage/0.txt": b"bbb"},
    "topics": {"dog_training.jsonl": A, "cooking.jsonl": B},
    "manual": {"training.md": b"aaa", "testing.md": b"~~~", "usage.md": b"bbb"},
    "own names": {"a/README.md": card(of_splits(en="0.jsonl")), "a/0.jsonl": A, "b/train.jsonl": B},
}


@pytest.mark.parametrize("files", MIXTURES.values(), ids=MIXTURES)
def test_one_sources_splits_say_nothing_of_the_others(tmp_path, files):
    assert sharded(tmp_path, files) == Counter(b"aaa\nbbb\n")


def test_a_preview_in_another_format_does_not_replace_the_training_file(tmp_path):
    assert sharded(tmp_path, {"train.csv": b"text\naaa\n", "train.parquet": table(["aaa", "bbb"])})[ord("b")] == 3


@pytest.mark.parametrize("words", [["more/0.jsonl"], ["more"], ["more/0.jsonl", "--split=train"]])
@pytest.mark.parametrize("has_card", [False, True])
def test_what_is_skipped_is_read_if_it_is_named_too(tmp_path, monkeypatch, words, has_card):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "more").mkdir(), (tmp_path / "more/0.jsonl").write_bytes(B), (tmp_path / "train.jsonl").write_bytes(A)
    if has_card:
        (tmp_path / "README.md").write_bytes(card(of_splits(train="train.jsonl")))
    shard.main([".", *words, "--tokenizer=bytes", "--length=2", "--out=.out"])
    assert json.loads((tmp_path / ".out/index.json").read_text())["rows"] == len("aaa\nbbb\n") // 2


def test_a_splits_folder_that_is_named_beside_its_data_set_keeps_its_split(tmp_path):
    files, folders = (
        {"train/0.jsonl": A, "test/0.jsonl": HELD},
        [tmp_path / "books" / it for it in ("", "test", "train")],
    )
    assert sharded(tmp_path, files) == TRAINING
    shard.main([*map(str, folders), "--split=train", "--tokenizer=bytes", "--length=2", f"--out={tmp_path}/again"])
    assert json.loads((tmp_path / "again/index.json").read_text())["rows"] == len("aaa\n") // 2


def test_a_clones_subset_is_chosen_as_on_the_hub(tmp_path):
    files = {
        "README.md": card(*({"config_name": it, "data_dir": it} for it in "ab")),
        "a/0.jsonl": A,
        "b/0.jsonl": HELD,
    }
    with pytest.raises(JobError, match=r"choose a --subset of .*, which has a, b"):
        sharded(tmp_path, files)
    assert sharded(tmp_path, files, "--subset=a") == TRAINING


def test_a_data_sets_splits_say_nothing_of_another_folder_or_of_a_shelf_of_manuals(tmp_path):
    (more := tmp_path / "more").mkdir()
    for name in "training", "testing", "tides", "knots", "sails":
        (more / f"{name}.md").write_text("b")
    (books := tmp_path / "books").mkdir()
    (books / "train.jsonl").write_bytes(A)
    shard.main([str(books), str(more), "--tokenizer=bytes", "--length=2", f"--out={tmp_path}/both"])
    assert json.loads((tmp_path / "both/index.json").read_text())["rows"] == len("aaa\n" + "b\n" * 4) // 2


PACKERS = {"bz2": bz2.compress, "xz": lzma.compress, "zst": zstandard.compress}


@pytest.mark.parametrize("kind", PACKERS)
def test_every_stream_of_a_packed_file_is_read_or_the_file_is_refused(tmp_path, kind):
    stream = PACKERS[kind](A)
    for number, end in enumerate([b"\1" + stream[1:], stream[:-5], stream[:2]]):
        with pytest.raises(JobError, match=r"damaged|cut short"):
            sharded(tmp_path / str(number), {f"a.jsonl.{kind}": stream + end})
    padding = b"\0" * 100_000 * (kind != "zst")
    assert sharded(tmp_path, {f"a.jsonl.{kind}": (stream + padding) * 3}) == Counter(b"aaa\n" * 3)


def test_so_is_one_with_the_longest_window_of_zstd(tmp_path):
    settings = zstandard.ZstdCompressionParameters.from_level(3, window_log=31)
    packer = zstandard.ZstdCompressor(compression_params=settings).compressobj()
    assert sharded(tmp_path, {"a.jsonl.zst": packer.compress(A) + packer.flush()}) == TRAINING


def arrow_stream(texts, sink):
    with pyarrow.ipc.new_stream(sink, texts.schema) as writer:
        writer.write_table(texts, max_chunksize=1)


RIVERS = '{"text": "река"}\n'.encode() * 50
CHECKED = table(["river"] * 9, write_page_checksum=True, use_dictionary=False, write_statistics=False)
STREAM = table(["river"] * 50, arrow_stream)
DAMAGED = {
    "in a letter.jsonl": RIVERS[:-4],
    "zeros at the end.jsonl": RIVERS + b"\0" * 9,
    "zeros in the middle.jsonl": RIVERS + b"\0" * 4096 + RIVERS,
    "in a letter.txt": "река".encode()[:-1],
    "cut.json": json.dumps([{"text": "river"}] * 9, indent=1).encode()[:-9],
    "cut.csv": b"id,text\n" + b"1,river\n" * 50 + b"2",
    "cp1252.csv": "text\ncafé\n".encode("cp1252"),
    "flipped.parquet": CHECKED.replace(b"river", b"River"),
    "zeros.arrow": STREAM[: len(STREAM) // 2].ljust(len(STREAM), b"\0"),
    "joined.arrow": STREAM + STREAM,
}


@pytest.mark.parametrize("name", DAMAGED)
def test_a_damaged_file_among_sound_ones_is_refused_by_name(tmp_path, name):
    with pytest.raises(JobError, match=name) as refusal:
        sharded(tmp_path, {"sound.jsonl": A, name: DAMAGED[name]})
    assert "--column" not in str(refusal.value)


@pytest.mark.parametrize("kind", [pyarrow.binary(), pyarrow.string()])
def test_parquets_text_may_be_bytes_and_a_stray_one_costs_only_its_row(tmp_path, kind):
    texts = pyarrow.array([b"aaa"] * 20 + [b"caf\xe9"]).view(kind)
    assert sharded(tmp_path, {"a.parquet.gzip": table(texts, compression="gzip")}) == Counter(b"aaa\n" * 20)


def test_shards_that_another_command_has_put_below_the_folder_stay(tmp_path, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(shard, "_finish", lambda *_: 1 / 0)
        sharded(tmp_path, {"a.txt": b"aaa"})
    shard.main([f"{tmp_path}/books", "--tokenizer=bytes", "--length=3", f"--out={tmp_path}/out/held"])
    held = sorted((tmp_path / "out/held").iterdir())
    assert sharded(tmp_path, {}) == TRAINING
    assert sorted((tmp_path / "out/held").iterdir()) == held
