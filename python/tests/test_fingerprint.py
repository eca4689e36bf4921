"""A peer whose data set is not the organiser's is refused, and one whose rows are only rounded otherwise is not."""

import json
import multiprocessing
import os
import subprocess
import warnings

import numpy as np
import pytest
import swarmstep
import torch
from runs import COMMAND
from swarmstep.data import fingerprint, summary
from swarmstep.training.learner import Learner
from torch import nn
from torch.utils.data import ConcatDataset, Dataset, Subset, TensorDataset

ROWS = 1024
_numbers = np.random.default_rng(0)
IMAGES = torch.from_numpy(_numbers.normal(size=(ROWS, 8, 8)))
TOKENS = torch.from_numpy(_numbers.integers(1000, size=(ROWS, 128)))
LABELS = torch.arange(ROWS) * 4 // ROWS
SHUFFLED = _numbers.permutation(ROWS).tolist()
SWAPPED = [1, 0, *range(2, ROWS)]


class Made(Dataset):
    """Its rows are made as they are read."""

    def __init__(self, make, rows=ROWS):
        self.make, self.rows = make, rows

    def __len__(self):
        return self.rows

    def __getitem__(self, row):
        return self.make(row)


@pytest.fixture
def compare(tmp_path):
    def compare(organisers, volunteers):
        swarmstep.save_fingerprint(organisers, tmp_path / "rows.json")
        fingerprint.check((tmp_path / "rows.json").read_text(), volunteers)

    return compare


def any_loss(model, _batch):
    return model.weight.sum() * 0, 1


def train(optimizer, data, size=4, batches=1, **more):
    """Reads so many batches as `minimize` does, and gives them."""
    learner = Learner(optimizer, any_loss, data, size, experiments=False, **more)
    return [drawn.batch for drawn in learner.batches(batches)]


def begin(office, data):
    office.folder.mkdir(exist_ok=True)
    swarmstep.save_fingerprint(data, office.folder / "rows.json")
    office.init(model := nn.Linear(1, 1), rows=len(data), fingerprint="rows.json")
    return model


@pytest.mark.parametrize("workers", [0, 2])
def test_a_peer_with_the_rows_in_another_order_is_refused_and_keeps_nobody_out(office, workers):
    first = office.first(begin(office, IMAGES))
    ben = office.join("ben", first.address, nn.Linear(1, 1))
    wrong = IMAGES.flip(0)
    for _ in range(2):
        with pytest.raises(swarmstep.DataSetError, match="same order"):
            train(first, wrong, 16, num_workers=workers)
    for _ in ben.minimize(
        lambda model, batch: (model(batch.float().view(-1, 1)).mean(), len(batch)), IMAGES, 16, num_workers=workers
    ):
        if ben.epoch >= 1:
            break


def test_so_is_one_without_pytorch(office):
    begin(office, IMAGES)
    peer = office.first()
    assert len(peer.draw(4, data=IMAGES.numpy())) == 4
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        peer.draw(4, data=IMAGES.numpy()[::-1])


def with_column(values):
    table = IMAGES[:, 0, :4].clone()
    table[:, 0] = values
    return table


SETS = {
    "a column of Unix times": with_column(1.7e9 + torch.arange(ROWS).double() / 2),
    "a column of fill values": with_column(1e20),
    "a column with gaps": with_column(torch.where(torch.arange(ROWS) % 20 == 0, -9999, IMAGES[:, 0, 0])),
    "text with slashes": [f"<s>{row} times 7 is {7 * row}</s>" for row in range(ROWS)],
    "names of files": [f"train/{row * 7919}.png" for row in range(ROWS)],
    "a tensor": IMAGES,
    "bytes with a period": torch.arange(ROWS) % 256,
    "text": [f"{row} times 7 is {7 * row}" for row in range(ROWS)],
    "lists in dictionaries": [{"ids": it.tolist(), "mask": [1] * 128} for it in TOKENS],
    "float16": IMAGES.half(),
    "tensors with labels": TensorDataset(IMAGES, LABELS),
    "two in a row": ConcatDataset([IMAGES[:300], Subset(IMAGES, range(300, ROWS))]),
}


@pytest.mark.parametrize("data", SETS.values(), ids=SETS)
def test_the_same_rows_pass_in_silence_and_in_another_order_are_refused(compare, data):
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        compare(data, data)
    for order in (SHUFFLED, [*range(1, ROWS), 0]):
        with pytest.raises(swarmstep.DataSetError, match="same order"):
            compare(data, Subset(data, order))


def test_other_contents_under_the_same_labels_are_refused(compare):
    with pytest.raises(swarmstep.DataSetError, match=r"data\[\d+\]\[0\]"):
        compare(TensorDataset(IMAGES, LABELS), TensorDataset(IMAGES.flip(1), LABELS))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "data",
    [
        IMAGES.nextafter(IMAGES + 1),
        IMAGES.bfloat16(),
        IMAGES.numpy(),
        ConcatDataset([IMAGES[:9], IMAGES[9:]]),
        range(ROWS),
    ],
    ids=["last bit", "bfloat16", "numpy", "in two pieces", "a length"],
)
def test_rounding_and_a_bare_length_pass_in_silence(compare, data):
    compare(IMAGES, data)


@pytest.mark.filterwarnings("ignore:some rows differ")
@pytest.mark.parametrize("narrow", [torch.float16, torch.bfloat16])
@pytest.mark.parametrize("mean", [30, 1000])
@pytest.mark.parametrize("shape", [(), (2,), (8,)])
def test_a_narrower_type_on_either_side_is_not_refused(compare, narrow, mean, shape):
    table = mean + torch.randn(ROWS, *shape, generator=torch.Generator().manual_seed(0))
    compare(table, table.to(narrow))
    if table.to(narrow).unique().numel() > 8:
        compare(table.to(narrow), table)
    # Where the type is too narrow to tell rows apart, another order is only warned of.
    with pytest.raises((swarmstep.DataSetError, UserWarning), match="same order"), warnings.catch_warnings():
        warnings.filterwarnings("error", "some rows differ")
        compare(table, table.to(narrow)[SHUFFLED])


def test_tokens_that_each_peer_has_masked_beforehand_are_refused_with_advice(compare):
    def masked_by(seed):
        return torch.where(torch.from_numpy(np.random.default_rng(seed).random(TOKENS.shape) < 0.15), 0, TOKENS)

    with pytest.raises(swarmstep.DataSetError, match="as they were before the change"):
        compare(masked_by(0), masked_by(1))


@pytest.mark.filterwarnings("error")
def test_files_may_be_in_a_folder_of_each_machines_own(compare, tmp_path):
    compare(*([tmp_path / folder / f"{row}.png" for row in range(ROWS)] for folder in ("ann", "bens-disk")))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("folder", ["train/", "/home/ben/my data/", "D:\\data\\", ""])
def test_so_may_those_that_strings_name_whatever_is_on_the_disk(compare, folder):
    compare(*([f"{it}clip {row * 7919}" for row in range(ROWS)] for it in ("/mnt/ann/", folder)))


@pytest.mark.filterwarnings("error")
def test_and_so_may_those_that_follow_other_text(compare):
    compare(*([f"clip{row} {it}/{row}.wav" for row in range(ROWS)] for it in ("/mnt/ann", "/home/ben/data")))


@pytest.mark.filterwarnings("error")
def test_and_a_machines_own_folder_may_have_the_name_of_one_in_the_data_set(compare):
    names = [f"{'train' if row % 8 else 'val'}/{row}.png" for row in range(ROWS)]
    compare(*([f"{folder}/{name}" for name in names] for folder in ("/mnt/ann", "/home/ben/train/data")))


@pytest.mark.filterwarnings("error")
def test_and_one_text_may_have_any_number_of_paths(compare):
    def lines(folder):
        return [" ".join(f"{folder}/{row}-{at}.png" for at in range(row % 3 + 1)) for row in range(ROWS)]

    compare(lines("/mnt/ann"), lines("/home/ben/data"))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "make",
    [
        lambda folder, row: f"{folder}/{'train' if row % 8 else 'val'}/{row * 7919}/image.png",
        lambda folder, row: (row, f"{folder}/{row}.png" if row % 3 else None),
        lambda folder, row: (*np.zeros(40, int), *TOKENS[row].numpy()),
    ],
    ids=["one name", "optional", "padded tuple"],
)
def test_and_these_sound_rows_pass_too(compare, make):
    compare(*([make(folder, row) for row in range(ROWS)] for folder in ("/mnt/ann", "/home/ben/train/data")))


def test_text_that_varies_a_little_after_its_last_slash_is_refused_in_another_order(compare):
    pages = [f"<p>{TOKENS[row, :30].tolist()}</p>" + "\n" * (row % 3 == 0) for row in range(ROWS)]
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        compare(pages, Subset(pages, SHUFFLED))


@pytest.mark.parametrize(
    ("ours", "theirs"),
    [
        (lambda row: f"{row // 64 * 7919}/{row % 64}.png", lambda row: f"{(row // 64 + 1) * 7919}/{row % 64}.png"),
        (lambda row: f"{row}/t1.nii", lambda row: f"{row}/segmentation_mask.nii"),
        (lambda row: f"train/{row}.png", lambda row: f"{'test' if row % 4 else 'train'}/{row}.png"),
    ],
    ids=["other classes", "another name", "another folder"],
)
def test_other_files_never_pass_in_silence(compare, ours, theirs):
    with pytest.raises((swarmstep.DataSetError, UserWarning), match="same order"), warnings.catch_warnings():
        warnings.filterwarnings("error", "some rows differ")
        compare(*([make(row) for row in range(ROWS)] for make in (ours, theirs)))


@pytest.mark.parametrize("form", ["/mnt/ann/{}/0.png", "train/{}/0.png", "12/{}/2020"])
def test_what_tells_strings_apart_may_come_before_their_last_slash(compare, form):
    names = [form.format(row) for row in range(ROWS)]
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        compare(names, Subset(names, SHUFFLED))


@pytest.mark.filterwarnings("error")
def test_a_list_of_files_passes_whether_or_not_they_are_there(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    swarmstep.save_fingerprint(names := SETS["names of files"], "rows.json")
    os.mkdir("train")
    for name in names:
        (tmp_path / name).touch()
    fingerprint.check((tmp_path / "rows.json").read_text(), names)


def test_rows_with_other_parts_are_warned_of(compare):
    with pytest.warns(UserWarning, match="not compared"):
        compare(IMAGES, [{"other": row} for row in range(ROWS)])


@pytest.mark.parametrize("unread", [lambda image: object(), nn.Parameter, lambda image: np.array(["a", "b"])])
def test_so_are_both_sides_if_a_part_beside_a_label_cannot_be_read(compare, unread):
    data = [(unread(IMAGES[row]), row // 16) for row in range(ROWS)]
    with pytest.warns(UserWarning, match=r"\[0\] .* not compared") as warned:
        compare(data, data)
    assert len(warned) == 2


def test_so_is_a_peer_that_lacks_one_of_the_runs_parts(compare):
    with pytest.warns(UserWarning, match="not compared"):
        compare([{"image": it, "row": at} for at, it in enumerate(IMAGES)], [{"row": at} for at in range(ROWS)])


@pytest.mark.filterwarnings("error")
def test_a_part_that_some_rows_lack_is_compared(compare):
    data = [{"image": IMAGES[row] if row % 5 else None, "label": row // 16} for row in range(ROWS)]
    compare(data, data)
    with pytest.raises(swarmstep.DataSetError, match="image"):
        compare(data, Subset(data, [row ^ 15 for row in range(ROWS)]))


@pytest.mark.parametrize(
    "make",
    [
        lambda row: (*[row // 16] * 8, IMAGES[row]),
        lambda row: (*[f"a long name for the class number {row // 16 * 7919**9}"] * 8, str(SHUFFLED[row])),
        lambda row: (row // 16, [*np.zeros(40, int), *TOKENS[row].numpy()]),
        lambda row: (np.int64(row // 16), np.int64(row)),
    ],
    ids=["after eight labels", "after eight texts", "after padding", "after a NumPy label"],
)
def test_and_so_is_one_that_comes_late_in_a_row(compare, make):
    data = [make(row) for row in range(ROWS)]
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        compare(data, Subset(data, [row ^ 15 for row in range(ROWS)]))


def test_parts_that_are_none_leave_room_for_a_later_one(compare):
    data = [(row // 16, [None] * 20, [None] * 20, IMAGES[row]) for row in range(ROWS)]
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        compare(data, Subset(data, [row ^ 15 for row in range(ROWS)]))


def test_a_part_is_compared_though_it_is_none_in_the_first_row_that_is_read(compare):
    data = [{"image": IMAGES[row], "tags": [f"{row // 16} {tag}" for tag in range(32)]} for row in range(ROWS)]
    for row in [0, *summary.sample_rows(ROWS)]:
        data[row]["image"] = None
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        compare(data, Subset(data, [row ^ 15 for row in range(ROWS)]))


def test_wide_rows_with_nones_may_have_their_keys_in_another_order(compare):
    numbers = np.random.default_rng(1)

    def texts():
        return {f"{key}": f"{numbers.integers(10**9)}" if numbers.random() < 0.8 else None for key in range(24)}

    data = [{"b": texts(), "a": texts()} for _ in range(ROWS)]
    compare(data, json.loads(json.dumps(data, sort_keys=True)))


def test_a_dictionarys_keys_are_warned_of(compare):
    files = [f"{row * 7919}.png" for row in range(ROWS)]
    with pytest.warns(UserWarning, match="not compared"):
        compare(files, dict.fromkeys(reversed(files)).keys())


@pytest.mark.parametrize("workers", [0, 2])
def test_a_loader_whose_own_data_set_has_another_length_is_refused(office, workers):
    optimizer, longer = office.first(begin(office, IMAGES)), torch.cat([IMAGES[:100], IMAGES])
    with pytest.raises(swarmstep.DataSetError, match="Subset"):
        train(optimizer, longer, rows=IMAGES, num_workers=workers)
    cut = Subset(longer, range(100, 100 + ROWS))
    assert len(train(optimizer, cut, rows=IMAGES, num_workers=workers)[0]) == 4


def test_files_may_be_spread_over_two_disks(compare):
    ours = [f"/mnt/ann/{row * 7919}.png" for row in range(ROWS)]
    theirs = [f"/disk{row % 2}/{row * 7919}.png" for row in range(ROWS)]
    with pytest.warns(UserWarning, match="rows differ"):
        compare(ours, theirs)
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        compare(ours, Subset(theirs, SWAPPED))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("first", [0, None])
def test_every_part_of_a_wide_row_is_compared(compare, first):
    data = [(first, *[row // 16] * 40, IMAGES[row]) for row in range(ROWS)]
    compare(data, data)
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        compare(data, Subset(data, SWAPPED))


def test_a_huge_range_stands_for_a_length_and_is_not_read(compare, tmp_path):
    huge = Subset(range(10**15), range(10**15))
    compare(IMAGES, huge)
    with pytest.raises(swarmstep.DataSetError, match="cannot be told apart"):
        swarmstep.save_fingerprint(huge, tmp_path / "rows.json")


class Lazy:
    """It counts each attempt to read it."""

    reads = 0

    def __len__(self):
        return ROWS

    def __getitem__(self, _):
        Lazy.reads += 1
        return 0

    def __array__(self, *_, **__):
        Lazy.reads += 1
        return np.zeros(1)


class LazyTensors(Lazy, TensorDataset):
    pass


@pytest.mark.parametrize(
    "data",
    [
        Lazy(),
        LazyTensors(IMAGES),
        Subset(Lazy(), SHUFFLED),
        Subset(IMAGES, Lazy()),
        ConcatDataset([Lazy()]),
        [Lazy()] * ROWS,
    ],
    ids=["own", "subclass", "subset", "indices", "joined", "in a list"],
)
def test_a_data_sets_own_code_is_never_run_here_or_in_a_child(compare, tmp_path, monkeypatch, data):
    monkeypatch.setattr(os, "fork", lambda: pytest.fail("a child may hang, or share a file or a lock with the loop"))
    with pytest.warns(UserWarning, match="not compared"):
        compare(IMAGES, data)
    with pytest.raises(swarmstep.DataSetError, match="made from"):
        swarmstep.save_fingerprint(data, tmp_path / "rows.json")
    assert Lazy.reads == 0


@pytest.mark.filterwarnings("error:the data set")
def test_each_worker_is_set_up_once_and_rows_that_the_loader_wraps_are_compared(office):
    optimizer, calls = office.first(begin(office, IMAGES)), multiprocessing.Value("i")

    def set_up(_):
        calls.value += 1
        assert torch.utils.data.get_worker_info().dataset.rows

    def first_batch(data):
        return train(optimizer, Made(data.__getitem__), rows=data, num_workers=1, worker_init_fn=set_up)

    first_batch(Subset(IMAGES, range(ROWS)))
    assert calls.value == 1
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        first_batch(Subset(IMAGES, SHUFFLED))


@pytest.mark.parametrize("data", [range(ROWS), torch.zeros(ROWS)])
def test_no_fingerprint_is_made_of_rows_that_cannot_be_told_apart(compare, data):
    with pytest.raises(swarmstep.DataSetError, match="cannot be told apart"):
        compare(data, data)


def test_a_fingerprint_replaces_no_other_file(tmp_path):
    (tmp_path / "data.json").write_text("[]")
    with pytest.raises(FileExistsError):
        swarmstep.save_fingerprint(IMAGES, tmp_path / "data.json")


@pytest.mark.parametrize(
    ("keys", "is_made", "words"),
    [
        ("rows = 1024", True, "no `fingerprint`"),
        ("rows = 1000\nfingerprint = 'rows.json'", False, "say `rows = 1024`"),
        ("fingerprint = 'rows.json'", False, "say `rows = 1024`"),
        ("rows = 1024\nfingerprint = 'weights.safetensors'", False, "a file that swarmstep.save_fingerprint wrote"),
    ],
)
def test_init_says_if_the_fingerprint_is_missing_or_of_other_data(office, keys, is_made, words):
    begin(office, IMAGES)
    (office.folder / "run.toml").write_text(f"name = 't'\nweights = 'weights.safetensors'\ntarget_samples = 1\n{keys}")
    init = [COMMAND, "init", "run.toml", "--dir", "other"]
    done = subprocess.run(init, cwd=office.folder, capture_output=True, text=True)
    assert (done.returncode == 0, words in done.stdout + done.stderr) == (is_made, True)


def test_a_data_set_with_two_rows_swapped_is_refused(compare):
    with pytest.raises(swarmstep.DataSetError):
        compare(IMAGES, IMAGES[SWAPPED])


def test_a_data_set_that_is_shuffled_after_the_first_batch_is_refused(office):
    begin(office, data := IMAGES.clone())
    peer = office.first()
    peer.draw(4, data=data)
    data[:] = IMAGES[SHUFFLED]
    with pytest.raises(swarmstep.DataSetError):
        peer.draw(4, data=data)


@pytest.mark.parametrize("workers", [0, 2])
def test_a_shuffled_data_set_of_a_class_of_its_own_is_refused(office, workers):
    optimizer, data = office.first(begin(office, IMAGES)), Made(lambda row: IMAGES[SHUFFLED[row]])
    with pytest.raises(swarmstep.DataSetError):
        train(optimizer, data, num_workers=workers)


def test_shuffled_rows_of_nothing_but_large_and_close_numbers_are_refused(compare):
    times = 1.7e9 + np.arange(ROWS) / 2
    for theirs in (times, np.nextafter(times, 0)):
        with pytest.raises(swarmstep.DataSetError):
            compare(times, theirs[SHUFFLED])


def test_another_prompt_does_not_pass_for_another_folder(compare):
    def chats(*prompts):
        return ([f"{prompt} question {row * 7919}" for row in range(ROWS)] for prompt in prompts)

    with pytest.raises(swarmstep.DataSetError, match="are not the run's"):
        compare(*chats("<s>You are a doctor.</s>", "<s>You are a pirate.</s>"))
    with pytest.warns(UserWarning, match="some rows differ"):
        compare(*chats("Say yes/no", "Never say yes/no"))
