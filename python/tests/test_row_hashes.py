"""Every row counts toward a fingerprint, however the rows are kept, and none can be read out of it."""

import json
import re
import subprocess
import tracemalloc
from pathlib import Path

import datasets
import numpy as np
import pytest
import swarmstep
import torch
from runs import COMMAND
from swarmstep.data import fingerprint, summary, trainers
from torch.utils.data import ConcatDataset, Subset, TensorDataset

pytestmark = pytest.mark.filterwarnings("error")

STORED = Path(__file__).parent / "fingerprints"
ROWS = 9000
"""That makes two shards."""
_numbers = np.random.default_rng(0)
TOKENS = _numbers.integers(50_000, size=(ROWS, 12))
FLOATS = _numbers.normal(size=(ROWS, 12)).astype(np.float32)
SHUFFLED = _numbers.permutation(ROWS)
SWAPPED = np.array([*range(ROWS - 2), ROWS - 1, ROWS - 2])


@pytest.fixture
def save(tmp_path):
    def save(data):
        swarmstep.save_fingerprint(data, tmp_path / "rows.json")
        return (tmp_path / "rows.json").read_text()

    return save


def refused(text, data, words="same order"):
    with pytest.raises(swarmstep.DataSetError, match=words):
        fingerprint.check(text, data)


def table(**columns):
    """In several record batches, as one on a disk is."""
    pieces = [{key: it[start : start + 2500] for key, it in columns.items()} for start in range(0, ROWS, 2500)]
    features = datasets.Dataset.from_dict(columns).features
    return datasets.concatenate_datasets([datasets.Dataset.from_dict(it, features) for it in pieces])


KEPT = {
    "uint16": lambda rows: rows.astype(np.uint16),
    "big-endian": lambda rows: rows.astype(">i4"),
    "by columns": np.asfortranarray,
    "floats": lambda rows: rows.astype(np.float32),
    "a tensor": torch.from_numpy,
    "lists": np.ndarray.tolist,
    "a list of arrays": list,
    "nested lists": lambda rows: rows.reshape(-1, 3, 4).tolist(),
    "counted from the end": lambda rows: Subset(table(ids=rows.tolist())["ids"], range(-ROWS, 0)),
    "a tensor of uint16": lambda rows: Subset(torch.from_numpy(rows[SHUFFLED].astype(np.uint16)), SHUFFLED.argsort()),
    "joined": lambda rows: ConcatDataset([rows[:5000].tolist(), torch.from_numpy(rows[5000:])]),
    "put back in order": lambda rows: Subset(rows[SHUFFLED], torch.from_numpy(SHUFFLED.argsort())),
    "a column": lambda rows: table(ids=rows.tolist())["ids"],
    "a field": lambda rows: table(row=[{"ids": it} for it in rows.tolist()])["row"]["ids"],
    "a column of matrices": lambda rows: table(ids=rows.reshape(-1, 3, 4).tolist()).cast_column(
        "ids", datasets.Array2D((3, 4), "int32")
    )["ids"],
    "a selected column": lambda rows: table(ids=rows[SHUFFLED].tolist()).select(SHUFFLED.argsort())["ids"],
}


@pytest.mark.parametrize("keep", KEPT.values(), ids=KEPT)
def test_tokens_are_exact_however_they_are_kept(save, keep):
    text, changed = save(TOKENS), TOKENS.copy()
    changed[7000, 3] ^= 1
    fingerprint.check(text, keep(TOKENS))
    refused(text, keep(changed), r"from data\[4500\] to data\[8999\] are not")
    refused(text, keep(TOKENS[SWAPPED]), "are in another order")


COLUMNS = {
    "ids": [row[: at % 12] for at, row in enumerate(TOKENS.tolist())],
    "text": [f"row {at} é" * (at % 3) for at in range(ROWS)],
    "bytes": [row.tobytes()[: at % 50] for at, row in enumerate(TOKENS)],
    "score": [None if at % 1000 == 5 else it for at, it in enumerate(FLOATS[:, 0].tolist())],
    "chat": [[{"role": "user", "content": f"{it}"} for it in row[:2]] for row in TOKENS.tolist()],
    "words": [[f"{it}" for it in row[:3]] for row in TOKENS.tolist()],
}


def test_a_hugging_face_data_set_reads_as_its_rows_do_whatever_its_format(save, tmp_path):
    data = table(**COLUMNS)
    text = save(data)
    assert json.loads(text) == json.loads(save(data.to_list()))
    data.save_to_disk(tmp_path / "set")
    transformed = data.with_transform(lambda _: pytest.fail("that is the loop's own code"))
    wider = data.add_column("more", list(range(ROWS)))
    for same in (datasets.load_from_disk(tmp_path / "set"), data.with_format("torch"), transformed, wider):
        fingerprint.check(text, same)
    refused(text, data.shuffle(seed=0))
    for name, column in COLUMNS.items():
        refused(text, table(**COLUMNS | {name: [column[at] for at in SWAPPED]}), re.escape(f"[{name!r}]"))


@pytest.mark.parametrize("narrow", [np.float64, np.float32, np.float16])
def test_rounded_floats_pass_and_two_swapped_rows_among_them_do_not(save, narrow):
    text, rounded = save(FLOATS), np.nextafter(FLOATS, 0).astype(narrow)
    fingerprint.check(text, rounded)
    refused(text, rounded[SWAPPED])


def test_sorted_labels_are_checked_beside_paths_in_another_folder(save):
    def samples(folder, classes):
        return [(f"{folder}/{row // 3000}/{row}.png", classes[row // 3000]) for row in range(ROWS)]

    text = save(samples("/mnt/ann", [0, 1, 2]))
    fingerprint.check(text, samples("D:\\ben", [0, 1, 2]))
    refused(text, samples("D:\\ben", [0, 2, 1]), r"\[1\]")


def test_rows_whose_keys_vary_are_compared_whole(save):
    bags = [{f"word {row[0]}": 1, f"word {row[1]}": 2} for row in TOKENS.tolist()]
    text = save(bags)
    fingerprint.check(text, bags)
    refused(text, Subset(bags, SWAPPED))


def test_a_memory_mapped_file_is_not_loaded_whole(save, tmp_path):
    tokens = np.memmap(tmp_path / "tokens", np.uint16, "w+", shape=(1 << 15, 1 << 12))
    tokens[:, 0] = np.arange(len(tokens))
    tracemalloc.start()
    try:
        # Every other value, so that what is read must be copied.
        fingerprint.check(save(tokens[:, ::2]), tokens[:, ::2])
        assert tracemalloc.get_traced_memory()[1] < 3 * tokens[:, ::2].nbytes // 4
    finally:
        tracemalloc.stop()


def stored_values(noted):
    """All that a fingerprint or a digest says, but for names."""
    if isinstance(noted, dict | list):
        return [value for it in (noted.values() if isinstance(noted, dict) else noted) for value in stored_values(it)]
    return [noted]


@pytest.mark.parametrize(
    "data",
    [TOKENS[:, 0], TOKENS[:, 0] % 2, FLOATS[:, 0], [f"{it % 10_000:04}" for it in TOKENS[:, 0]]],
    ids=["integers", "bits", "floats", "short texts"],
)
def test_nothing_in_a_fingerprint_follows_from_only_a_few_rows(save, data):
    """So no row can be read or guessed by itself: whatever one row changes, many others change too."""
    data, other = list(data[:256]), next(it for it in data[256:] if it not in (0, "0000"))

    def told(rows):
        return stored_values([fingerprint.parse(save(rows)), trainers.digest_of(rows)])

    before, depends_on = told(data), {}
    for row in range(256):
        after = told([*data[:row], type(other)(data[row] + other), *data[row + 1 :]])
        for at, (ours, theirs) in enumerate(zip(before, after, strict=True)):
            depends_on[at] = depends_on.get(at, 0) + (ours != theirs)
    # A sketch's scale is the median's power of two.
    few = [before[at] for at, rows in depends_on.items() if 0 < rows < 8]
    assert all(isinstance(it, int) and abs(it) < 8 for it in few)
    assert max(depends_on.values()) == 256


def test_a_part_that_is_nearly_constant_gives_nothing_to_test_a_guess_against(save):
    flags = torch.zeros(ROWS)
    flags[[5, 77]] = 0.3
    told = fingerprint.parse(save(TensorDataset(torch.from_numpy(FLOATS), flags)))
    assert told["parts"]["[1]"] == {"is_exact": False}
    assert "[1]" not in trainers.digest_of(TensorDataset(torch.from_numpy(FLOATS), flags))
    with pytest.raises(swarmstep.DataSetError, match="nearly all alike"):
        save(flags)


def test_nor_does_a_shard_of_sorted_rows(save):
    ages = np.concatenate([np.full(ROWS // 2, 40), TOKENS[ROWS // 2 :, 0]])
    guess = np.concatenate([ages[: ROWS // 2], TOKENS[ROWS // 2 :, 1]])
    assert not set(json.loads(save(ages))["shards"]) & set(json.loads(save(guess))["shards"])
    fingerprint.check(save(ages), ages)


def test_a_key_that_few_rows_have_is_not_shown(save):
    rows = [{"ids": it} for it in TOKENS.tolist()]
    rows[4000]["a secret"] = 1
    assert "secret" not in save(rows)
    refused(save(rows), Subset(rows, SWAPPED))


def test_a_rows_hash_does_not_depend_on_the_rows_that_are_read_with_it():
    for cells in ([1, 2.5, None, [3, 4], "five"], [-1, 2**63, 2**64 + 5, 7], [[], [1, 2], [0.5], [True], [-0.0]]):
        names, rows = ["", " text"], np.arange(len(cells))
        alone = [summary.hash_rows(cells, rows[at : at + 1], names, True)[0] for at in rows]
        assert summary.hash_rows(cells, rows, names, True).tolist() == alone


def stored_rows(folder="/mnt/ann", kind=np.float64):
    values = (np.arange(1024 * 6).reshape(1024, 6) * 7919 % 1009 - 500) / 7
    return [
        {"ids": [row * 131 % 50_000, -100, row], "x": values[row].astype(kind), "file": f"{folder}/{row * 7919}.png"}
        for row in range(1024)
    ]


@pytest.mark.parametrize("name", ["format-1.json", "format-2.json"])
def test_the_fingerprints_of_runs_that_have_begun_pass_and_refuse_what_they_did(name):
    text = (STORED / name).read_text()
    fingerprint.check(text, stored_rows())
    fingerprint.check(text, stored_rows("/home/ben/data", np.float32))
    refused(text, stored_rows()[::-1])
    with pytest.warns(UserWarning, match="not compared"):
        fingerprint.check(text, dict.fromkeys(range(1024)).keys())


def test_a_new_run_takes_no_fingerprint_that_shows_its_rows(office):
    office.init(1)
    (office.folder / "rows.json").write_text((STORED / "format-1.json").read_text())
    keys = "name = 't'\nweights = 'weights.safetensors'\ntarget_samples = 1\nrows = 1024\nfingerprint = 'rows.json'"
    (office.folder / "run.toml").write_text(keys)
    init = [COMMAND, "init", "run.toml", "--dir", "other"]
    done = subprocess.run(init, cwd=office.folder, capture_output=True, text=True)
    assert (done.returncode != 0, "made again" in done.stderr) == (True, True)
    swarmstep.save_fingerprint(stored_rows(), office.folder / "rows.json")
    subprocess.run(init, cwd=office.folder, capture_output=True, check=True)
