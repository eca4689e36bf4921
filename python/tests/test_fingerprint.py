"""A peer whose data set is not the organiser's is refused, and one whose rows only vary in a sound way is not."""

import multiprocessing
import os
import random
import socket
import subprocess
import threading
import warnings

import numpy as np
import psutil
import pytest
import swarmstep
import torch
from runs import COMMAND, KnownIssue
from swarmstep import fingerprint
from torch import nn
from torch.utils.data import DataLoader, Dataset, Subset, TensorDataset

ROWS = 1024
_numbers = np.random.default_rng(0)
IMAGES = torch.from_numpy(_numbers.normal(size=(ROWS, 8, 8)))
TOKENS = torch.from_numpy(_numbers.integers(1000, size=(ROWS, 128)))
LABELS = torch.arange(ROWS) * 4 // ROWS
SHUFFLED = _numbers.permutation(ROWS).tolist()


class Made(Dataset):
    """Its rows are made as they are read."""

    def __init__(self, make, rows=ROWS):
        self.make, self.rows = make, rows

    def __len__(self):
        return self.rows

    def __getitem__(self, row):
        return self.make(row)


def masked(row, numbers=np.random):
    return torch.where(torch.from_numpy(numbers.random(128) < 0.15), 0, TOKENS[row])


def flipped(row, chance=0.5):
    return IMAGES[row].flip(0) if random.random() < chance else IMAGES[row], row % 10


@pytest.fixture
def compare(tmp_path):
    random.seed(0), np.random.seed(0), torch.manual_seed(0)

    def compare(organisers, volunteers):
        swarmstep.save_fingerprint(organisers, tmp_path / "rows.json")
        # As on another machine.
        random.seed(1), np.random.seed(1), torch.manual_seed(1)
        fingerprint.check((tmp_path / "rows.json").read_text(), volunteers)

    return compare


def begin(office, data):
    office.folder.mkdir(exist_ok=True)
    swarmstep.save_fingerprint(data, office.folder / "rows.json")
    office.init(model := nn.Linear(1, 1), rows=len(data), fingerprint="rows.json")
    return model


@pytest.mark.parametrize("workers", [0, 2])
def test_a_peer_with_the_rows_in_another_order_is_refused_and_keeps_nobody_out(office, workers):
    first = office.first(begin(office, IMAGES))
    ben = office.join("ben", first.address, model := nn.Linear(1, 1))
    wrong = IMAGES.flip(0)
    loader = DataLoader(wrong, batch_sampler=first.sampler(wrong, 16), num_workers=workers)
    for _ in range(2):
        with pytest.raises(swarmstep.DataSetError, match="same order"):
            next(iter(loader))
    for batch in DataLoader(IMAGES, batch_sampler=ben.sampler(IMAGES, 16), num_workers=workers):
        model(batch.float().view(-1, 1)).mean().backward()
        ben.step()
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
    "masked": Made(masked),
    "flipped": Made(flipped),
    "seldom flipped": Made(lambda row: flipped(row, 0.02)),
    "noisy": Made(lambda row: IMAGES[row] + 0.1 * torch.randn(8, 8)),
    "cropped, with labels": Made(lambda row: (TOKENS[row].roll(random.randrange(128))[:16], row % 10)),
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
    [IMAGES.nextafter(IMAGES + 1), IMAGES.bfloat16(), IMAGES.numpy(), Made(lambda it: flipped(it)[0]), range(ROWS)],
    ids=["last bit", "bfloat16", "numpy", "augmented only here", "a length"],
)
def test_rounding_augmentation_and_a_bare_length_pass_in_silence(compare, data):
    compare(IMAGES, data)


def test_masking_that_is_fixed_for_each_peer_is_only_warned_of(compare):
    def masked_by(seed):
        return Made(lambda row: masked(row, np.random.default_rng([seed, row])))

    with pytest.warns(UserWarning, match="rows differ"):
        compare(masked_by(0), masked_by(1))


@pytest.mark.filterwarnings("error")
def test_files_may_be_in_a_folder_of_each_machines_own(compare, tmp_path):
    compare(*([tmp_path / folder / f"{row}.png" for row in range(ROWS)] for folder in ("ann", "bens-disk")))


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("folder", ["train/", "/home/ben/my data/", "D:\\data\\", ""])
def test_so_may_those_that_strings_name_whatever_is_on_the_disk(compare, folder):
    compare(*([f"{it}clip {row * 7919}" for row in range(ROWS)] for it in ("/mnt/ann/", folder)))


@pytest.mark.filterwarnings("error")
def test_a_list_of_files_passes_whether_or_not_they_are_there(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    swarmstep.save_fingerprint(names := SETS["names of files"], "rows.json")
    os.mkdir("train")
    for name in names:
        (tmp_path / name).touch()
    fingerprint.check((tmp_path / "rows.json").read_text(), names)


@pytest.mark.parametrize("make", [lambda row: 1 / 0, lambda row: {"other": row}])
def test_rows_that_cannot_be_compared_are_warned_of(compare, make):
    with pytest.warns(UserWarning, match="not compared"):
        compare(IMAGES, Made(make))


def test_a_huge_data_set_is_hardly_read(compare):
    read = multiprocessing.Value("i")

    def count(row):
        read.value += 1
        return row % 1009

    huge = Made(count, 10**15)
    compare(huge, huge)
    assert read.value == 4 * fingerprint.ROWS_READ


class Augmented(Made):
    """It draws from every kind of generator, and notes which process has opened it."""

    def __init__(self):
        self.own = [random.Random(0), np.random.default_rng(0), np.random.RandomState(0), torch.Generator()]
        self.rows, self.opened_by = ROWS, None

    def draws(self):
        plain = [it.random() for it in [random, np.random, *self.own[:3]]]
        return [*plain, torch.rand(()).item(), torch.rand((), generator=self.own[3]).item()]

    def __getitem__(self, row):
        self.opened_by = self.opened_by or os.getpid()
        assert self.opened_by == os.getpid()
        return IMAGES[row] + 0.01 * sum(self.draws())


@pytest.mark.filterwarnings("error:the data set")
@pytest.mark.parametrize("workers", [0, 1])
def test_the_loop_gets_the_same_random_numbers_and_its_workers_open_their_own_files(office, workers):
    optimizer = office.first(begin(office, Augmented()))

    def draws_after_a_batch(is_compared):
        random.seed(0), np.random.seed(0), torch.manual_seed(0)
        data = Augmented()
        sampler = optimizer.sampler(data if is_compared else range(ROWS), 1)
        for _ in range(2):
            next(iter(DataLoader(data, batch_sampler=sampler, num_workers=workers)))
        return data.draws()

    assert draws_after_a_batch(True) == draws_after_a_batch(False)


class Opened(Made):
    """It opens its file at the first reading, so that each worker has its own."""

    def __init__(self, path):
        path.write_bytes(IMAGES.numpy().tobytes())
        self.path, self.rows, self.file = path, ROWS, None

    def __getitem__(self, row):
        self.file = self.file or self.path.open("rb")
        self.file.seek(512 * row)
        return np.frombuffer(self.file.read(512))


@pytest.mark.filterwarnings("error:the data set")
@pytest.mark.parametrize("reader", ["save_fingerprint", "draw", "sampler"])
def test_no_file_is_left_open_for_later_workers_to_share(office, tmp_path, reader):
    data, children = Opened(tmp_path / "rows"), set(psutil.Process().children())
    model = begin(office, data if reader == "save_fingerprint" else IMAGES)
    if reader == "draw":
        office.first().draw(4, data=data)
    elif reader == "sampler":
        next(iter(office.first(model).sampler(data, 4)))
    assert data.file is None and set(psutil.Process().children()) <= children


@pytest.mark.filterwarnings("error")
def test_a_file_that_is_open_already_is_read_and_keeps_its_place(compare, tmp_path):
    data = Opened(tmp_path / "rows")
    data[0]
    with data.file:
        place = data.file.raw.tell()
        compare(IMAGES, data)
        assert data.file.raw.tell() == place


def test_nothing_is_taken_from_a_connection_of_the_loops(compare):
    ours, theirs = socket.socketpair()
    with ours, theirs:
        theirs.sendall(bytes(range(100)))
        with pytest.warns(UserWarning, match="not compared"):
            compare(IMAGES, Made(lambda _: ours.recv(1)))
        assert ours.recv(1) == b"\0"


def test_a_data_set_that_gives_a_blank_for_each_row_that_it_cannot_read_is_only_warned_of(compare):
    with pytest.warns(UserWarning, match="rows differ"):
        compare(TensorDataset(IMAGES, LABELS), Made(lambda row: (torch.zeros(8, 8), LABELS[row])))


@pytest.mark.filterwarnings("error:the data set")
def test_each_worker_is_set_up_once_and_rows_that_the_loader_wraps_are_compared(office):
    optimizer, calls = office.first(begin(office, IMAGES)), multiprocessing.Value("i")

    def set_up(_):
        calls.value += 1
        assert torch.utils.data.get_worker_info().dataset.rows

    def first_batch(data):
        sampler, wrapped = optimizer.sampler(data, 4), Made(data.__getitem__)
        return next(iter(DataLoader(wrapped, batch_sampler=sampler, num_workers=1, worker_init_fn=set_up)))

    first_batch(Subset(IMAGES, range(ROWS)))
    assert calls.value == 1
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        first_batch(Subset(IMAGES, SHUFFLED))


@pytest.mark.parametrize("make", [lambda _: threading.Event().wait(), lambda _: os._exit(0)], ids=["hangs", "exits"])
def test_a_reading_that_gives_no_row_is_warned_of(compare, monkeypatch, make):
    children = set(psutil.Process().children())
    monkeypatch.setattr("swarmstep.isolation.PATIENCE_S", 1)
    with pytest.warns(UserWarning, match="not compared"):
        compare(IMAGES, Made(make))
    assert set(psutil.Process().children()) <= children


@pytest.mark.filterwarnings("error")
def test_rows_that_take_pytorchs_threads_are_read_after_the_loop_has_used_them(compare):
    data, threads = Made(lambda row: IMAGES[row] + torch.zeros(1 << 18).sum()), torch.get_num_threads()
    torch.set_num_threads(2)
    try:
        data[0]
        compare(IMAGES, data)
    finally:
        torch.set_num_threads(threads)


def test_the_organiser_is_warned_of_a_fingerprint_that_would_let_another_order_pass(tmp_path):
    with pytest.warns(UserWarning, match="another order"):
        swarmstep.save_fingerprint(1.7e9 + np.arange(ROWS) / 2, tmp_path / "rows.json")


@pytest.mark.parametrize("data", [range(ROWS), torch.zeros(ROWS), Made(lambda _: torch.rand(4))])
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


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 1: only a few rows are read")
def test_a_data_set_with_two_rows_swapped_is_refused(compare):
    with pytest.raises(swarmstep.DataSetError):
        compare(IMAGES, IMAGES[[1, 0, *range(2, ROWS)]])
        raise KnownIssue("each of the two rows has two ids")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 1: the rows are compared once")
def test_a_data_set_that_is_shuffled_after_the_first_batch_is_refused(office):
    begin(office, data := IMAGES.clone())
    peer = office.first()
    peer.draw(4, data=data)
    data[:] = IMAGES[SHUFFLED]
    with pytest.raises(swarmstep.DataSetError):
        peer.draw(4, data=data)
        raise KnownIssue("its rows have other ids from now on")


@pytest.mark.filterwarnings("ignore:the data set")
@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 1: rows that only a worker can read are not compared")
def test_a_shuffled_data_set_that_its_workers_must_open_is_refused(office):
    optimizer, opened = office.first(begin(office, IMAGES)), []
    data, set_up = Made(lambda row: opened[0][SHUFFLED[row]]), lambda _: opened.append(IMAGES)
    with pytest.raises(swarmstep.DataSetError):
        next(iter(DataLoader(data, batch_sampler=optimizer.sampler(data, 4), num_workers=1, worker_init_fn=set_up)))
        raise KnownIssue("it is only warned of")


@pytest.mark.filterwarnings("ignore:.*another order")
@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 1: rows may differ by too little for their size")
def test_shuffled_rows_of_nothing_but_large_and_close_numbers_are_refused(compare):
    times = 1.7e9 + np.arange(ROWS) / 2
    with pytest.raises(swarmstep.DataSetError):
        compare(times, times[SHUFFLED])
        raise KnownIssue("the difference is taken for rounding")
