"""A sound program is let in at every start and in every phase, though its run goes by the first trainer's reference."""

import copy
from functools import partial

import numpy as np
import pytest
import swarmstep
import torch
from runs import wait_until
from swarmstep.peer.reference import Part
from swarmstep.training import probe
from torch import nn
from torch.utils.data import Dataset, TensorDataset, default_collate

ROWS = 1024
INPUTS = torch.randn(ROWS, 16, generator=torch.Generator().manual_seed(0))
LABELS = INPUTS[:, :4].argmax(1)
DATA = TensorDataset(INPUTS, LABELS)
NOT_THE_RUNS, A_PHASE = "not the run's loss", "later phase"

pytestmark = pytest.mark.filterwarnings("error:the loss was not compared", f"error:.*{A_PHASE}")


def network():
    return nn.Sequential(nn.Linear(16, 32), nn.BatchNorm1d(32), nn.Dropout(0.1), nn.ReLU(), nn.Linear(32, 4))


def plain(model, batch, smoothing=0.0, factor=1):
    return factor * nn.functional.cross_entropy(model(batch[0]), batch[1], label_smoothing=smoothing), len(batch[1])


def close_an_epoch(optimizer, loss=plain, data=DATA, **more):
    before, batches = optimizer.epoch, optimizer.minimize(loss, data, 8, **more)
    wait_until(lambda: next(batches) is not None and optimizer.epoch > before)


def newcomer(office, first, build=network, name="ben"):
    joined = office.join(name, first.address, build(), vote=False)
    wait_until(lambda: joined.restore() or joined.epoch >= first.epoch)
    return joined


class Augmented(Dataset):
    def __init__(self, noise):
        self.noise = noise

    def __len__(self):
        return ROWS

    def __getitem__(self, at):
        return INPUTS[at] + torch.from_numpy(self.noise(at).standard_normal(16, np.float32)), LABELS[at]


def test_a_data_set_may_draw_from_a_generator_of_its_own(office):
    def data(seed):
        generator = np.random.default_rng(seed)
        return Augmented(lambda _: generator)

    office.init(network(), rows=ROWS)
    close_an_epoch(first := office.first(network()), data=data(0), rows=INPUTS)
    ben = newcomer(office, first)
    with pytest.raises(swarmstep.LossError, match=NOT_THE_RUNS):
        ben.minimize(partial(plain, factor=4), data(1), 8, rows=INPUTS)
    for seed in range(2, 5):
        ben.minimize(plain, data(seed), 8, rows=INPUTS)


def test_a_data_set_may_have_an_augmentation_for_each_process_or_each_pass(office):
    def data(seed):
        return Augmented(lambda at: np.random.default_rng([seed, at]))

    office.init(network(), rows=ROWS)
    close_an_epoch(first := office.first(network()), data=data(0), rows=INPUTS)
    ben = newcomer(office, first)
    with pytest.raises(swarmstep.LossError, match=NOT_THE_RUNS):
        ben.minimize(partial(plain, factor=4), data(0), 8, rows=INPUTS)
    with pytest.warns(UserWarning, match="not compared .* data set"):
        close_an_epoch(ben, data=data(1), rows=INPUTS)


@pytest.mark.parametrize("listed", ["averaged", "unshared_buffers"])
def test_state_that_the_first_batches_leave_alone_neither_shuts_out_the_same_loss_nor_lets_in_another(office, listed):
    def build():
        torch.manual_seed(0)
        model = nn.ModuleDict({"student": (student := nn.Linear(16, 4))})
        model["teacher"] = copy.deepcopy(student).requires_grad_(False) if listed == "averaged" else nn.Module()
        if listed != "averaged":
            model.teacher.register_buffer("weight", student.weight.detach().clone())
        return model

    def taught(model, batch, factor=1):
        model.teacher.weight.lerp_(model.student.weight.detach(), 0.5)
        scores, (mean, count) = model.student(batch[0]), plain(model.student, batch)
        return factor * (mean + nn.functional.mse_loss(scores, batch[0] @ model.teacher.weight.T)), count

    office.init(build(), rows=ROWS, **{listed: ["teacher.*"]})
    first = office.first(build())
    for _ in range(6):
        close_an_epoch(first, taught)
    ben = newcomer(office, first, build)
    if listed != "averaged":
        ben._model.teacher.weight.copy_(first._model.teacher.weight)
    with pytest.raises(swarmstep.LossError, match=NOT_THE_RUNS):
        ben.minimize(partial(taught, factor=4), DATA, 8)
    close_an_epoch(ben, taught)


def brighter(rows):
    inputs, labels = default_collate(rows)
    return 8 * inputs, labels


LATER_PHASES = {
    "loss": {"loss": partial(plain, smoothing=0.5)},
    "collate": {"collate": brighter},
    "rows": {"data": TensorDataset(-INPUTS, LABELS)},
    "count": {"loss": lambda model, batch: (plain(model, batch)[0], 16 * len(batch[1]))},
}


@pytest.mark.parametrize("phase", LATER_PHASES)
def test_a_program_may_go_on_to_other_phases_and_a_volunteer_may_begin_in_one(office, phase):
    office.init(network(), rows=ROWS)
    close_an_epoch(first := office.first(network()))
    ben, cat = (newcomer(office, first, name=name) for name in ("ben", "cat"))
    for _ in range(2):
        with pytest.raises((swarmstep.LossError, swarmstep.DataSetError), match="amend --loss-tolerance"):
            ben.minimize(**{"loss": plain, "data": DATA, "batch_size": 8} | LATER_PHASES[phase])
    with pytest.warns(UserWarning, match=A_PHASE):
        close_an_epoch(first, **LATER_PHASES[phase])
    wait_until(lambda: ben.restore() or ben.epoch >= first.epoch)
    with pytest.warns(UserWarning, match=A_PHASE):
        close_an_epoch(ben, **LATER_PHASES[phase])
    wait_until(lambda: cat.restore() or cat.epoch >= ben.epoch)
    with pytest.warns(UserWarning, match=A_PHASE):
        close_an_epoch(cat, partial(plain, factor=2))


def test_a_volunteer_may_begin_in_a_phase_none_of_whose_work_is_sealed_yet(office):
    office.init(network(), rows=ROWS)
    close_an_epoch(first := office.first(network()))
    ben = newcomer(office, first)
    for optimizer in (first, ben):
        with pytest.warns(UserWarning, match=A_PHASE):
            optimizer.minimize(partial(plain, smoothing=0.5), DATA, 8)
    assert not ben._last_turn.reference[Part.PHASES]


def test_phases_of_the_loss_let_no_other_rows_in(office):
    office.init(network(), rows=ROWS)
    close_an_epoch(first := office.first(network()))
    with pytest.warns(UserWarning, match=A_PHASE):
        close_an_epoch(first, **LATER_PHASES["loss"])
    with pytest.raises(swarmstep.DataSetError):
        newcomer(office, first).minimize(plain, LATER_PHASES["rows"]["data"], 8)


@pytest.mark.parametrize("epochs_away", [0, 4])
def test_a_trainer_may_start_again_in_the_next_phase_unless_others_have_gone_on_in_the_last(office, epochs_away):
    office.init(network(), rows=ROWS)
    first = office.first(network())
    with newcomer(office, first) as ben:
        close_an_epoch(ben)
    wait_until(lambda: first.restore() or first.epoch > 0)
    for _ in range(epochs_away):
        close_an_epoch(first)
    with pytest.raises(swarmstep.LossError) if epochs_away else pytest.warns(UserWarning, match=A_PHASE):
        close_an_epoch(newcomer(office, first), **LATER_PHASES["loss"])


def test_modes_and_rates_that_the_function_sets_from_some_epoch_are_no_other_loss(office):
    def late(model, batch, epoch):
        if epoch >= 1:
            model[1].eval()
            model[2].p = 0.3
        return plain(model, batch)

    office.init(network(), rows=ROWS)
    first = office.first(model := network())
    first.minimize(partial(late), DATA, 8)
    assert model[1].training and model[2].p == 0.1
    for _ in range(3):
        close_an_epoch(first, partial(late))
    first.minimize(partial(late), DATA, 8)
    assert not model[1].training and model[2].p == 0.3
    close_an_epoch(newcomer(office, first), late)


@pytest.mark.parametrize("is_stream", [False, True])
def test_a_count_that_is_one_for_most_rows_is_not_taken_for_a_count_of_rows(office, is_stream):
    def by_targets(model, batch):
        each = nn.functional.cross_entropy(model(batch[0]), batch[1], reduction="none")
        return (each * batch[2]).sum() / batch[2].sum(), int(batch[2].sum())

    def build():
        return nn.Linear(16, 4)

    def data():
        rows = TensorDataset(INPUTS, LABELS, 1 + 30 * (torch.arange(ROWS) % 10 == 0))
        return (rows[at] for at in range(ROWS)) if is_stream else rows

    office.init(build(), rows=ROWS)
    probe.chance.seed(0)
    close_an_epoch(first := office.first(build()), by_targets, data())
    ben = newcomer(office, first, build)
    for _ in range(12):
        ben.minimize(by_targets, data(), 8)
    probe.chance.seed()
