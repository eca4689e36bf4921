"""A running peer checks the rows that it draws: against the fingerprint, or else against the other trainers'."""

import json
import warnings
from pathlib import Path

import datasets
import numpy as np
import pytest
import swarmstep
import torch
from runs import wait_until
from swarmstep.data import checks, fingerprint, trainers
from swarmstep.training.learner import Learner
from test_fingerprint import IMAGES, ROWS, SHUFFLED, SWAPPED, TOKENS, Made, any_loss, begin, train
from test_row_hashes import stored_rows
from torch import nn
from torch.utils.data import Dataset, Subset

pytestmark = pytest.mark.filterwarnings("error::UserWarning")


@pytest.fixture
def passes(monkeypatch):
    """Lists the passes over a whole data set."""
    made, compare = [], fingerprint.compare
    monkeypatch.setattr(fingerprint, "compare", lambda *arguments: made.append(1) or compare(*arguments))
    return made


def test_the_hashes_are_worked_out_once_and_still_find_one_changed_row(office, passes):
    begin(office, data := TOKENS.clone())
    for _ in range(2):
        with office.first() as peer:
            peer.draw(4, data=data)
    assert len(passes) == 1
    data[500, 0] += 1
    peer = office.first()
    with pytest.raises(swarmstep.DataSetError):
        for _ in range(ROWS):
            assert 500 not in peer.draw(64, data=data).rows
    data[500, 0] -= 1
    peer.draw(64, data=data)


@pytest.mark.parametrize("damage", ["zeros", "cut short", "unwritable"])
def test_a_damaged_file_of_hashes_costs_only_a_pass(office, damage):
    begin(office, TOKENS)
    with office.first() as peer:
        peer.draw(4, data=TOKENS)
    (file,) = office.first_folder.glob("*.hashes")
    assert file.stat().st_size == 8 * ROWS
    file.write_bytes(bytes(8 * ROWS if damage == "zeros" else 12))
    if damage == "unwritable":
        file.with_suffix(".draft").mkdir()
    peer = office.first()
    peer.draw(4, data=TOKENS)
    with pytest.raises(swarmstep.DataSetError):
        peer.draw(4, data=TOKENS[SHUFFLED])


def test_a_hugging_face_data_set_is_drawn_from_and_a_shuffled_one_is_not(office):
    data = datasets.Dataset.from_dict({"ids": TOKENS.tolist()}).with_format("torch")
    optimizer, shuffled = office.first(begin(office, data)), data.shuffle(seed=0)
    train(optimizer, data, batches=8)
    for checked in (shuffled, data):
        with pytest.raises(swarmstep.DataSetError, match="same order"):
            train(optimizer, shuffled, batches=8, rows=checked)


@pytest.mark.parametrize("organiser_gives_the_column", [True, False])
def test_one_side_may_give_a_table_and_the_other_its_column(office, organiser_gives_the_column):
    table = datasets.Dataset.from_dict({"ids": TOKENS.tolist()})
    begin(office, table["ids"] if organiser_gives_the_column else table)
    peer, ours = office.first(), table.add_column("label", SHUFFLED) if organiser_gives_the_column else TOKENS
    peer.draw(4, data=ours)
    with pytest.raises(swarmstep.DataSetError, match="another order"):
        peer.draw(4, data=Subset(ours, SHUFFLED))


class Holder(Dataset):
    """It counts its reads."""

    def __init__(self, rows, make=lambda it: it):
        self.rows, self.make, self.reads = rows, make, 0

    def __len__(self):
        return len(self.rows)

    def __getitem__(self, row):
        self.reads += 1
        return self.make(self.rows[row])


def test_a_class_of_its_own_is_checked_by_what_it_holds_and_the_check_reads_none_of_it(office):
    optimizer = office.first(begin(office, IMAGES))
    for make in (lambda it: it, lambda it: it + torch.randn(8, 8), lambda it: (it.float(), 1), lambda it: {"x": it}):
        data = Holder(IMAGES, make)
        train(optimizer, data, batches=8)
        assert data.reads == 8 * 4
        for wrong in (Holder(IMAGES[SWAPPED], make), Subset(data, SHUFFLED)):
            with pytest.raises(swarmstep.DataSetError, match="same order"):
                train(optimizer, wrong, batches=ROWS)


@pytest.mark.parametrize("workers", [0, 2])
def test_loaders_that_sort_replace_or_add_rows_are_not_refused(office, workers):
    optimizer = office.first(begin(office, IMAGES))
    for data, collate in [
        (Made(lambda row: IMAGES[row]), lambda rows: torch.stack(rows[::-1])),
        (Made(lambda row: IMAGES[row - (row % 64 == 1)]), None),
        (Made(lambda row: (IMAGES[row] + 1, IMAGES[SHUFFLED[row]])), None),
    ]:
        assert len(train(optimizer, data, 8, batches=3, collate=collate, num_workers=workers)) == 3


def test_nor_is_a_class_that_holds_other_data_or_changes_what_it_holds(office):
    optimizer = office.first(begin(office, IMAGES))
    scaled, changing = Holder(IMAGES * 2), Holder(IMAGES.clone(), lambda it: it.mul_(2))
    for data in (scaled, changing):
        with pytest.warns(UserWarning, match="not compared"):
            train(optimizer, data, 64, batches=64)


def test_a_run_with_a_fingerprint_of_the_first_format_keeps_its_check(office):
    office.init(1)
    text = (Path(__file__).parent / "fingerprints/format-1.json").read_text()
    peer = office.first()
    check, rows = checks.of(peer._node, text, peer._reference), np.arange(4)
    check.check(stored_rows(), rows)
    with pytest.raises(swarmstep.DataSetError, match="32 rows that were compared"):
        check.check(stored_rows()[::-1], rows)


def is_refused(peer, data):
    try:
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "the rows of")
            peer.draw(4, data=data)
    except swarmstep.DataSetError:
        return True
    return False


@pytest.mark.usefixtures("an_older_run")
def test_in_an_older_run_one_volunteer_with_other_rows_is_refused_and_gets_nobody_else_refused(office):
    """The first peer has no data, and no volunteer can be dialled. The wrong one comes first, on two machines."""
    office.init(1, rows=ROWS)
    first, wrong = office.first(), TOKENS[SHUFFLED]

    def join(name, folder):
        options = {"folder": office.folder / folder, "public_address": None, "listen": "127.0.0.1:0"}
        return office.join(name, first.address, vote=False, **options)

    eves, ann, ben = [join("eve", "eve-1"), join("eve", "eve-2")], join("ann", "ann"), join("ben", "ben")
    assert not any(is_refused(eve, wrong) for eve in eves)
    with pytest.warns(UserWarning, match="rows of eve differ"):
        wait_until(lambda: ann.draw(4, data=TOKENS[:]) and len(ann._node.row_digests()[1]) == 2)
        ann.draw(4, data=TOKENS)

    def eve_is_refused():
        assert not is_refused(ann, TOKENS) and not is_refused(ben, TOKENS.numpy().astype(np.uint16))
        return all(is_refused(eve, wrong) for eve in eves)

    wait_until(eve_is_refused)
    assert not is_refused(eves[0], TOKENS)


def test_without_a_fingerprint_rows_that_are_shuffled_later_are_refused(office):
    office.init(nn.Linear(1, 1), rows=ROWS)
    first = office.first()
    first.draw(4, data=IMAGES)
    ben, data = office.join("ben", first.address), IMAGES.float()
    assert not is_refused(ben, data)
    data[:] = data[SHUFFLED]
    wait_until(lambda: is_refused(ben, data))
    assert not is_refused(first, IMAGES)


def digests(*sets):
    return [json.loads(json.dumps(trainers.digest_of(it))) for it in sets]


def files(folder):
    return [f"{folder.format(row % 2)}/{row * 7919}.png" for row in range(ROWS)]


@pytest.mark.parametrize(
    ("ours", "theirs", "verdict"),
    [
        (TOKENS, TOKENS.tolist(), True),
        (IMAGES, IMAGES.bfloat16(), True),
        (files("/mnt/ann"), files("D:\\disk{}"), True),
        (TOKENS, TOKENS[SWAPPED], False),
        (IMAGES, IMAGES.float()[SWAPPED], False),
        (IMAGES, IMAGES * 100, False),
        (files("/mnt/ann"), files("/mnt/ann")[::-1], False),
        (TOKENS, TOKENS[:, 0], None),
        (TOKENS, TOKENS / 7, None),
        (IMAGES, files("/mnt/ann"), None),
    ],
)
def test_digests_differ_only_if_they_are_of_one_kind_of_data(ours, theirs, verdict):
    ours, theirs = digests(ours, theirs)
    assert trainers.agree(ours, theirs) is trainers.agree(theirs, ours) is verdict


@pytest.mark.usefixtures("an_older_run")
def test_the_longest_digest_fits_the_wire_and_reaches_another_peer(office):
    office.init(1, rows=ROWS)
    data = [{f"{key:é<6}": it.numpy() * key for key in range(1, 9)} for it in IMAGES]
    first = office.first()
    first.draw(4, data=data)
    assert len(trainers.digest_of(data)) == trainers.MOST_PARTS
    assert is_refused(office.join("b" * 64, first.address), data[::-1])


@pytest.mark.parametrize(
    ("own", "others", "overruling"),
    [
        ("ann", "ben:wrong", ""),
        ("ann", "ben:wrong ben:wrong ben:other", ""),
        ("ann", "ben:wrong cat:other", ""),
        ("ann", "ben:wrong cat:wrong", "ben cat"),
        ("ann", "ben:wrong cat:wrong dan:same", ""),
        ("ann", "ann:wrong ben:wrong", ""),
        ("ann", "organiser:wrong", "organiser"),
        ("ann", "organiser:wrong ben:wrong cat:same", "ben organiser"),
        ("ann", "organiser:wrong ben:same", ""),
        ("ann", "organiser:same ben:wrong cat:wrong", ""),
        ("organiser", "ben:wrong", ""),
        ("organiser", "ben:wrong cat:wrong", "ben cat"),
        ("ann", "ben:junk cat:junk organiser:list", ""),
    ],
)
def test_who_is_overruled(own, others, overruling):
    known = dict(zip(["same", "wrong", "other"], digests(TOKENS, TOKENS[SHUFFLED], TOKENS[SWAPPED]), strict=True))
    known |= {"junk": {"": {"root": []}}, "list": [""]}
    others = [(it.split(":")[0], known[it.split(":")[1]]) for it in others.split()]
    assert trainers.judge(own, known["same"], others)[0] == overruling.split()


def test_floats_in_another_order_differ_though_that_gives_their_sketch_another_exponent():
    features = np.random.RandomState(0).normal(size=(1024, 8)).astype(np.float32)
    ours, theirs = digests(features, features[np.random.RandomState(8).permutation(1024)])
    assert ours[""]["sketch"]["exponent"] != theirs[""]["sketch"]["exponent"]
    assert trainers.agree(ours, theirs) is False


@pytest.mark.usefixtures("an_older_run")
def test_rows_that_cannot_be_compared_bring_a_warning(office):
    office.init(1, rows=ROWS)
    ours, theirs = ([f"{prompt} yes/no {row * 7919}" for row in range(ROWS)] for prompt in ("Say", "Never say"))
    first = office.first()
    first.draw(4, data=ours)
    other = office.join("ann", first.address)
    with pytest.warns(UserWarning, match="organiser could not be compared") as warned:
        wait_until(lambda: other.draw(4, data=theirs) and len(warned))


def test_batches_that_were_drawn_ahead_and_never_used_are_drawn_again(office):
    office.init(model := nn.Linear(1, 1), rows=2000)
    learner = Learner(office.first(model), any_loss, range(2000), 4, experiments=False)
    batches = learner.batches(num_workers=1, prefetch_factor=2)
    next(batches)
    ahead = [it for it, _ in learner._feed.waiting]
    batches.close()
    assert len(ahead) == 2 and [it.ids for it in learner.batches(2)] == ahead
