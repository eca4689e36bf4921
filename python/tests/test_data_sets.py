"""`shard` reads data sets as they are published, and frames documents as their tokenizer does."""

import bz2
import gzip
import io
import json
import lzma
import os
import zipfile
from collections import Counter

import pyarrow
import pyarrow.csv
import pyarrow.parquet
import pytest
from datasets import Dataset, DatasetDict, load_from_disk
from swarmstep.errors import JobError
from swarmstep.jobs import shard
from swarmstep.jobs.cache import Shards
from swarmstep.jobs.description import Index, LanguageModel
from swarmstep.jobs.held_out import HeldOut
from swarmstep.jobs.prepare import read_index
from test_corpus import sharded
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers, processors
from transformers import PreTrainedTokenizerFast

DOCUMENTS = ['one, "two"\nthree;', "é\tfour"]
EXPECTED = Counter("".join(f"{it}\n" for it in DOCUMENTS).encode())
CARD = b"---\nlicense: odc-by\n---\n# ~~~\n"
POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"0" * 64 + b"\nsize 1924281556\n"


def lines(*texts, column="text"):
    return "".join(json.dumps({"id": 7, column: it}) + "\n" for it in texts).encode()


def written(write, column):
    table, file = pyarrow.table({"id": [7, 8], column: DOCUMENTS}), io.BytesIO()
    write(table, file)
    return file.getvalue()


def as_arrow(table, file):
    with pyarrow.ipc.new_stream(file, table.schema) as writer:
        writer.write_table(table)


def as_csv(delimiter):
    return lambda table, file: pyarrow.csv.write_csv(table, file, pyarrow.csv.WriteOptions(delimiter=delimiter))


def zstd(data):
    return pyarrow.compress(data, "zstd", asbytes=True)


FORMS = {
    "a.parquet": lambda column: written(pyarrow.parquet.write_table, column),
    "a.arrow": lambda column: written(as_arrow, column),
    "a.csv": lambda column: written(as_csv(","), column),
    "semicolons.csv": lambda column: written(as_csv(";"), column),
    "a.tsv.gz": lambda column: gzip.compress(written(as_csv("\t"), column)),
    "a.json": lambda column: json.dumps([{column: it} for it in DOCUMENTS], indent=1).encode(),
    "a.ndjson": lambda column: lines(*DOCUMENTS, column=column),
    "en/c4-train.00000-of-01024.json.gz": lambda column: gzip.compress(lines(*DOCUMENTS, column=column)),
    "two-frames.jsonl.zst": lambda column: b"".join(zstd(lines(it, column=column)) for it in DOCUMENTS),
    "a.jsonl.bz2": lambda column: bz2.compress(lines(*DOCUMENTS, column=column)),
    "A.JSONL.XZ": lambda column: lzma.compress(lines(*DOCUMENTS, column=column)),
}


@pytest.mark.parametrize("name", FORMS)
def test_each_published_form_gives_its_column_and_nothing_else(tmp_path, name):
    about = {"README.md": CARD, "LICENSE.txt": b"~~~", "dataset_info.json": b'{\n "about": "~~~"\n}'}
    assert sharded(tmp_path / "usual", about | {name: FORMS[name]("text")}) == EXPECTED
    with pytest.raises(JobError, match=r'has no "text", but .*"content".*--column'):
        sharded(tmp_path, {name: FORMS[name]("content")})
    assert sharded(tmp_path, about, "--column=content") == EXPECTED


@pytest.mark.parametrize("name", FORMS)
def test_a_download_that_was_cut_short_is_refused_by_its_true_cause(tmp_path, name):
    with pytest.raises(JobError, match=name.split("/")[-1]) as refusal:
        sharded(tmp_path, {name: FORMS[name]("text")[: -12 if name == "a.arrow" else -4]})
    assert "encoding" not in str(refusal.value) and not (tmp_path / "out/index.json").exists()


def test_a_spreadsheet_may_have_a_header_in_capitals_and_blanks_after_its_commas(tmp_path, capsys):
    assert sharded(tmp_path, {"a.csv": b'ID, Text\n1, "a,b"\n2, \n', "b.jsonl": b""}) == Counter(b"a,b\n")
    assert "b.jsonl has no text" in capsys.readouterr().err


@pytest.mark.parametrize("name", ["0.txt", "train.parquet", "train.json", "train.jsonl.zst"])
def test_a_git_lfs_pointer_is_refused(tmp_path, name):
    with pytest.raises(JobError, match="git lfs pull"):
        sharded(tmp_path, {"whole.jsonl": lines("abc"), name: POINTER})


def test_an_archive_and_a_column_that_is_no_text_are_refused_and_nulls_are_counted(tmp_path, capsys):
    with zipfile.ZipFile(archive := io.BytesIO(), "w") as file:
        file.writestr("a.txt", "abc")
    with pytest.raises(JobError, match="zip archive"):
        sharded(tmp_path / "zip", {"a.txt": archive.getvalue()})
    with pytest.raises(JobError, match='line 1: "text" is no text'):
        sharded(tmp_path / "chat", {"a.jsonl": lines([{"role": "user"}])})
    assert sharded(tmp_path, {"a.jsonl": lines(None, "abc", None)}) == Counter(b"abc\n")
    assert "no value in 2 rows" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("train", "held_out", "split"),
    [
        ("train.jsonl", "test.jsonl", "test"),
        ("data/train-00000-of-00002.jsonl", "data/validation-00000-of-00001.jsonl", "validation"),
        ("train/00.jsonl", "val.jsonl", "validation"),
        ("corpus.jsonl", "dev_0.json", "validation"),
        ("train/the-test-of-time.txt", "test/night-train.txt", "test"),
        ("wiki.train.txt", "wiki.test.txt", "test"),
        ("TinyStoriesV2-train.txt", "TinyStoriesV2-valid.txt", "validation"),
        ("a.jsonl", "kept/b.jsonl", "test"),
    ],
)
def test_held_out_splits_are_left_out_and_named_unless_they_are_asked_for(tmp_path, capsys, train, held_out, split):
    card = b"---\nconfigs:\n- config_name: a\n  data_files:\n  - split: test_sft\n    path: kept/*\n---\n~~~"
    data = {
        name: text.encode() if name.endswith("txt") else lines(text)
        for name, text in [(train, "aaa"), (held_out, "bbb")]
    }
    data["README.md"] = card
    assert sharded(tmp_path, data) == Counter(b"aaa\n") and held_out in capsys.readouterr().err
    assert sharded(tmp_path / "held", data, f"--split={split}") == Counter(b"bbb\n")
    assert sharded(tmp_path / "all", data, "--split=all") == Counter(b"aaa\nbbb\n")


def test_a_folder_from_save_to_disk_is_read(tmp_path):
    splits = {"train": DOCUMENTS, "test": ["~~~"]}
    DatasetDict({it: Dataset.from_dict({"text": texts}) for it, texts in splits.items()}).save_to_disk(
        tmp_path / "books"
    )
    assert sharded(tmp_path, {}) == EXPECTED


def test_what_map_has_cached_in_such_a_folder_is_not_read_as_more_documents(tmp_path):
    Dataset.from_dict({"text": DOCUMENTS}).save_to_disk(tmp_path / "books")
    load_from_disk(tmp_path / "books").map(lambda row: {"text": row["text"].upper()})
    assert list((tmp_path / "books").glob("cache-*.arrow"))
    assert sharded(tmp_path, {}) == EXPECTED


@pytest.mark.parametrize("texts", [['"We go on', "two", 'so it ends"', '"Yes"'], ['"Hello," she said', "two"]])
def test_quotes_are_text_in_a_tsv_that_has_no_quoting(tmp_path, texts):
    table = "id\ttext\n" + "".join(f"{number}\t{text}\n" for number, text in enumerate(texts))
    assert sharded(tmp_path, {"a.tsv": table.encode()}) == Counter("".join(f"{it}\n" for it in texts).encode())


def test_a_spreadsheets_tsv_is_unquoted_though_each_record_is_one_line(tmp_path):
    assert sharded(tmp_path, {"a.tsv": b'id\ttext\n1\t"say ""hi"""\n2\tno\n'}) == Counter(b'say "hi"\nno\n')


def test_books_with_such_words_in_their_titles_are_all_read(tmp_path):
    titles = ["the-test-of-time.txt", "night-train.txt", "dev/notes.md", "dev/README.md", "latest.txt", "contest.txt"]
    assert sharded(tmp_path, dict.fromkeys(titles, b"a")) == Counter(b"a\n" * 6)


def tokens_of(out):
    index = read_index(out)
    return Shards(index, [str(out)], None, 0).rows(range(index.rows)).ravel().tolist()


def test_patterns_need_no_shell_and_a_test_file_that_is_named_is_read_but_not_unsaid(tmp_path, capsys):
    sharded(
        tmp_path, {"x/train.jsonl": lines("aaa"), "x/test.jsonl": lines("bbb"), "x/README.md": CARD, "[1].txt": b"ccc"}
    )

    def read(out, *names):
        shard.main(
            [*(f"{tmp_path}/books/{it}" for it in names), "--tokenizer=bytes", "--length=2", f"--out={tmp_path}/{out}"]
        )
        return set(bytes(tokens_of(tmp_path / out)).decode()) - {"\n"}

    assert read("1", "x/*") == read("2", "**/*.jsonl") == {"a"}
    assert read("3", "*.txt") == read("4", "[1].txt") == {"c"}
    capsys.readouterr()
    assert read("5", "x/train.jsonl", "x/test.jsonl") == {"a", "b"} and "test.jsonl" in capsys.readouterr().err
    with pytest.raises(JobError, match="there is no"):
        read("6", "*.parquet")


def test_no_folder_has_more_shards_than_the_hub_takes(tmp_path, monkeypatch):
    monkeypatch.setattr(shard.synced, "write", lambda path, data: path.write_bytes(data))
    (tmp_path / "a.txt").write_text(text := "".join(f"{number:05}\n" for number in range(10_001)))
    shard.main([f"{tmp_path}/a.txt", "--tokenizer=bytes", "--length=6", "--shard-size=12B", f"--out={tmp_path}/out"])
    assert max(len(files) + len(folders) for _, folders, files in os.walk(tmp_path / "out")) <= 257
    assert sorted(bytes(tokens_of(tmp_path / "out")).decode().split()) == text.split()


TOKENS = ["?", "<s>", "</s>", "[SEP]", "a", "b", "c", "d"]


def save_tokenizer(folder, template="$A", tokens=TOKENS, lowers=False, **special):
    made = Tokenizer(models.WordLevel({text: token for token, text in enumerate(tokens)}, "?"))
    made.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    if lowers:
        made.normalizer = normalizers.Lowercase()
    specials = [(it, tokens.index(it)) for it in TOKENS[1:4]]
    made.post_processor = processors.TemplateProcessing(single=template, special_tokens=specials)
    special = {"bos_token": "<s>", "eos_token": "</s>", "unk_token": "?"} | special
    PreTrainedTokenizerFast(tokenizer_object=made, **special).save_pretrained(folder)


def shards_of(folder, out, text, tokenizer="words", length=2):
    (file := folder / f"{out}.jsonl").write_bytes(lines(*text.split("|")))
    shard.main([str(file), f"--tokenizer={folder}/{tokenizer}", f"--length={length}", f"--out={folder}/{out}"])
    return read_index(folder / out)


@pytest.mark.parametrize(
    ("template", "special", "text", "expected"),
    [
        ("<s> $A", {}, "a b|c", "<s> a b </s> <s> c </s>"),
        ("$A", {}, "a b|c", "a b </s> c </s>"),
        ("$A </s>", {}, "a b|c", "a b </s> c </s>"),
        ("<s> $A </s>", {}, "a b||c", "<s> a b </s> <s> c </s>"),
        ("<s> $A [SEP]", {"eos_token": None}, "a b|c", "<s> a b [SEP] <s> c [SEP]"),
        ("</s> $A", {"bos_token": "</s>"}, "a b|c", "</s> a b </s> c"),
        ("<s> $A", {}, "<s> a </s>|b </s> c", "<s> a </s> <s> b </s> <s> c </s>"),
    ],
    ids=["Llama", "GPT-2", "T5", "RoBERTa", "BERT", "OPT", "spelled out"],
)
def test_documents_are_framed_by_the_tokenizers_own_template(tmp_path, template, special, text, expected):
    save_tokenizer(tmp_path / "words", template, **special)
    shards_of(tmp_path, "out", text, length=len(expected.split()))
    assert [TOKENS[it] for it in tokens_of(tmp_path / "out")] == expected.split()


def test_a_long_file_has_one_start_token(tmp_path):
    save_tokenizer(tmp_path / "words", "<s> $A")
    assert sharded(tmp_path, {"a.txt": b"a " * 100_000}, f"--tokenizer={tmp_path}/words") == {1: 1, 4: 100_000, 2: 1}


def as_it_was_written_before(folder):
    index = json.loads((folder / "index.json").read_text())
    older = {key: it for key, it in index.items() if key not in ("tokenizer_hash", "start", "is_nested")}
    (folder / "index.json").write_text(json.dumps(older))
    return Index(**older)


CONFIG = {"model_type": "gpt2", "vocab_size": 8}


@pytest.mark.parametrize("older", [[], ["run"], ["run", "same", "other"]], ids=["new", "older run", "all older"])
def test_held_out_shards_are_compared_by_what_their_tokens_mean_and_not_by_a_name(tmp_path, older):
    for name in "words", "copy":
        save_tokenizer(tmp_path / name)
    # Each text has another largest token.
    shards_of(tmp_path, "run", "a b c d"), shards_of(tmp_path, "same", "b a b", "copy")
    save_tokenizer(tmp_path / "words", tokens=[*TOKENS[:4], *"bacd"])
    shards_of(tmp_path, "other", "b a b")
    for name in older:
        as_it_was_written_before(tmp_path / name)
    job = LanguageModel(CONFIG, read_index(tmp_path / "run"), [])
    HeldOut(tmp_path / "same", job, 1)
    with pytest.raises(JobError, match="the run's --tokenizer"):
        HeldOut(tmp_path / "other", job, 1)


@pytest.mark.parametrize("change", [{"lowers": True}, {"template": "<s> $A"}])
def test_nor_will_the_same_tokens_do_if_they_spell_or_frame_text_otherwise(tmp_path, change):
    tokens = [*TOKENS, "said"]
    save_tokenizer(tmp_path / "words", tokens=tokens)
    job = LanguageModel(CONFIG, shards_of(tmp_path, "run", "a b c d"), [])
    save_tokenizer(tmp_path / "words", tokens=tokens, **change)
    shards_of(tmp_path, "other", "d c b")
    with pytest.raises(JobError, match="the run's --tokenizer"):
        HeldOut(tmp_path / "other", job, 1)
