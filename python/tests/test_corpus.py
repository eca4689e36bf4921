"""`shard` loses, garbles, doubles and publishes nothing unsaid."""

import json
import string
from collections import Counter

import pytest
from swarmstep.errors import JobError
from swarmstep.jobs import shard
from swarmstep.jobs.cache import Shards
from swarmstep.jobs.prepare import read_index
from tokenizers import Tokenizer
from tokenizers.models import BPE
from transformers import BertTokenizer, GPT2Config, GPT2Tokenizer, PreTrainedTokenizerFast


def sharded(folder, files, *words):
    """How often each token is in the shards of a folder that has these files."""
    for name, data in files.items():
        (path := folder / "books" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
    shard.main([str(folder / "books"), "--tokenizer=bytes", "--length=2", f"--out={folder}/out", *words])
    index = read_index(folder / "out")
    return Counter(Shards(index, [f"{folder}/out"], folder / "cache", 0).rows(range(index.rows)).ravel().tolist())


def test_hidden_folders_are_left_out_and_all_that_is_passed_over_or_doubled_is_named(tmp_path, capsys):
    hidden = dict.fromkeys([".Trash/files/a.txt", ".ipynb_checkpoints/a.txt", "$RECYCLE.BIN/a.txt"], b"xxx")
    assert sharded(tmp_path, hidden | {"a.txt": b"aaa", "copy.txt": b"aaa", "b.csv": b"bbb"}) == Counter(b"aaa\n" * 2)
    said = capsys.readouterr().err
    assert all(it in said for it in [".Trash", "b.csv", "copy.txt has the same text", "6 letters in 2 documents"])


def test_linked_folders_are_read_once_and_a_broken_link_is_refused(tmp_path):
    (books := tmp_path / "books").mkdir()
    for name, target in [("novels", "disk"), ("again", "disk"), ("up", ".")]:
        (books / name).symlink_to(tmp_path / target)
    with pytest.raises(JobError, match="link to nothing"):
        sharded(tmp_path, {"a.txt": b"aaa"})
    (tmp_path / "disk").mkdir()
    (tmp_path / "private.txt").write_text("xxx")
    assert sharded(tmp_path, {"novels/b.txt": b"bbb"}) == Counter(b"aaa\nbbb\n")


def test_a_data_sets_readme_is_not_taken_for_its_text(tmp_path):
    with pytest.raises(JobError, match=r"but for README\.md"):
        sharded(tmp_path, {"README.md": b"About the data", "data/train.tfrecord": b"records"})


def test_a_named_encoding_leaves_utf8_files_as_they_are(tmp_path):
    text = "le café d\u2019à côté"
    with pytest.raises(JobError, match="is UTF-8 but for 1 of its bytes"):
        sharded(tmp_path, {"new.txt": text.encode() + b"\xe9"}, "--encoding=cp1252")
    files = {"new.txt": text.encode(), "old.txt": text.encode("cp1252")}
    assert sharded(tmp_path, files, "--encoding=cp1252") == Counter(f"{text}\n".encode() * 2)


@pytest.mark.parametrize(("text", "encoding"), [("ภาษาไทย", "utf-16-le"), ("abc", "utf-16-be"), ("abc", "utf-32-le")])
def test_wide_text_with_no_mark_is_refused_until_its_encoding_is_named(tmp_path, text, encoding):
    with pytest.raises(JobError, match=r"a\.txt .*--encoding"):
        sharded(tmp_path, {"a.txt": text.encode(encoding)})
    assert sharded(tmp_path, {"b.txt": b"UTF8", "c.txt": b"text"}, f"--encoding={encoding}") == Counter(
        f"{text}\nUTF8\ntext\n".encode()
    )


def numbered(tokens):
    return {token: number for number, token in enumerate(tokens)}


@pytest.mark.parametrize(
    ("make", "words"),
    [
        (GPT2Config, "has no tokenizer's files"),
        (lambda: GPT2Tokenizer(numbered(["<|endoftext|>", *string.ascii_letters]), []), "would drop every"),
        (lambda: BertTokenizer(numbered(["[UNK]", "one", "two"])), "cannot spell"),
        (
            lambda: PreTrainedTokenizerFast(tokenizer_object=Tokenizer(BPE(numbered("?one"), [], unk_token="?"))),
            "cannot spell",
        ),
    ],
)
def test_a_tokenizer_that_would_lose_the_text_is_refused(tmp_path, make, words):
    make().save_pretrained(tmp_path / "model")
    lines = (json.dumps({"text": "one два"}) + "\n") * 10
    with pytest.raises(JobError, match=words):
        sharded(tmp_path, {"a.jsonl": lines.encode()}, f"--tokenizer={tmp_path}/model")
    assert not (tmp_path / "out/index.json").exists()


def test_half_a_letter_is_refused_and_dropped_signs_are_named(tmp_path, capsys):
    # Ã stands for the first of the two bytes of ü.
    GPT2Tokenizer(numbered(["<|endoftext|>", "Ã", *string.ascii_letters]), []).save_pretrained(tmp_path / "model")
    with pytest.raises(JobError, match="would drop every 'ü'"):
        sharded(tmp_path, {"a.txt": "grün".encode()}, f"--tokenizer={tmp_path}/model")
    sharded(tmp_path, {"a.txt": b"a=b\n"}, f"--tokenizer={tmp_path}/model")
    assert r"drops 2 kinds of sign, such as '\n='" in capsys.readouterr().err


WORDS = "some plain words "


@pytest.mark.parametrize(
    "data",
    ["books\n".encode("utf-16") + WORDS.encode() * 4, WORDS.encode() * 4 + b"\0\0", "слова ".encode() * 10 + b"\0\0"],
    ids=["appended", "ASCII with zeros", "Russian with zeros"],
)
def test_utf8_is_never_read_as_utf16(tmp_path, data):
    with pytest.raises(JobError, match=r"a\.txt"):
        sharded(tmp_path, {"a.txt": data}, "--encoding=utf-16-le")


def test_nor_is_a_long_book_that_ends_in_a_few_control_codes(tmp_path):
    tokens = sharded(tmp_path, {"a.txt": b"a" * 2**16 + b"\x1a" * 4}, "--encoding=utf-16-le")
    assert tokens[ord("a")] == 2**16


def test_records_under_another_suffix_are_not_taken_for_text(tmp_path):
    (part := tmp_path / "part.jsonl.00").write_text('{"id": 1, "text": "words"}\n' * 10)
    with pytest.raises(JobError, match="holds JSON"):
        shard.main([str(part), "--tokenizer=bytes", "--length=2", f"--out={tmp_path}/out"])
