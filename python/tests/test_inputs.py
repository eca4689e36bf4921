"""What a loop hands in is handled rightly or refused at once, and the model is the state that `epoch` names."""

import signal
from contextlib import nullcontext

import numpy as np
import pytest
import swarmstep
import torch
from by_hand import hand_in
from swarmstep.model import local_model
from torch import nn

DATA = torch.rand(256, 1)


def loss(model, batch):
    return model(batch).square().mean(), len(batch)


def begin(office, model=None):
    model = model or nn.Linear(1, 1)
    office.init(model, rows=len(DATA))
    return model, office.first(model)


def test_rows_are_not_drawn_in_a_run_that_does_not_say_how_many_there_are(office):
    model = nn.Linear(1, 1)
    office.init(model)
    with pytest.raises(swarmstep.DataSetError, match="`rows`"):
        office.first(model).minimize(loss, DATA, 4)


def test_nor_does_a_peer_draw_them_by_a_count_of_its_own(office):
    office.init(1)
    peer = office.first()
    for rows in (None, 64):
        with pytest.raises(swarmstep.DataSetError, match="`rows`"):
            peer.draw(4, rows=rows)


def test_a_peer_that_has_the_rows_in_another_order_is_refused(office):
    _, first = begin(office)
    first.minimize(loss, DATA, 4)
    ben = office.join("ben", first.address, nn.Linear(1, 1))
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        next(ben.minimize(loss, DATA.flip(0), 4))


def two_layers(first, second):
    return nn.ParameterDict({"first": nn.Parameter(first), "second": nn.Parameter(second)})


@pytest.mark.parametrize("view", [torch.t, lambda it: it.data, lambda it: it[1:, 1:], lambda it: it.view(-1)[-1:]])
def test_two_tensors_that_share_memory_are_refused(office, tmp_path, view):
    memory = torch.zeros(4, 4)
    with pytest.raises(swarmstep.ModelMismatchError, match="second shares memory with first"):
        swarmstep.save_weights(two_layers(memory, view(memory)), tmp_path / "shared.safetensors")
    office.init(two_layers(memory.clone(), view(memory).clone()))
    with pytest.raises(swarmstep.ModelMismatchError, match="second shares memory with first"):
        office.first(two_layers(memory, view(memory)))


def test_a_tensor_whose_own_values_share_memory_is_refused(tmp_path):
    with pytest.raises(swarmstep.ModelMismatchError, match="second shares memory with itself"):
        swarmstep.save_weights(two_layers(torch.ones(1), torch.ones(1).expand(3)), tmp_path / "shared.safetensors")


@pytest.mark.parametrize("dimension", [0, 1])
def test_views_of_one_buffer_that_do_not_overlap_are_trained(office, dimension):
    model, optimizer = begin(office, two_layers(*torch.zeros(4, 4).chunk(2, dimension)))
    hand_in(optimizer, (model["first"].sum() + 2 * model["second"].sum()))
    assert (model["first"].unique().tolist(), model["second"].unique().tolist()) == ([-1], [-2])


def test_a_count_and_a_batch_size_may_be_numpys(office):
    _, optimizer = begin(office)
    next(optimizer.minimize(lambda model, batch: (model(batch).mean(), np.int64(len(batch))), DATA, np.int64(16)))
    assert optimizer.epoch == 1


def test_a_batch_of_an_absurd_number_of_samples_is_refused(office):
    office.init(1, rows=2048)
    peer = office.first()
    for batch in (10**6, 10**12, peer.draw(2048)):
        with pytest.raises(swarmstep.DataSetError, match="at most 1024"):
            peer.step([1000], batch)
    assert peer.step([1], 1024).tolist() == [-1]


def test_a_peer_that_joins_while_denormals_are_flushed_still_computes_with_them(office):
    office.init(1)
    if not torch.set_flush_denormal(True):
        return
    try:
        peer = office.first()
    finally:
        torch.set_flush_denormal(False)
    assert peer.step([1e-40], 16).tolist() == [-np.float32(1e-40)] != [0]


def test_a_parameter_that_is_replaced_is_refused(office):
    model, optimizer = begin(office)
    model.load_state_dict({"weight": torch.ones(1, 1), "bias": model.bias}, assign=True)
    with pytest.raises(swarmstep.ModelMismatchError, match="replaced"):
        hand_in(optimizer, model(DATA).mean())


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("change", ["grown", "shrunk", "shared"])
def test_so_is_one_that_is_given_another_shape_or_the_memory_of_another(office, change, is_frozen):
    model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2))
    model[0].bias.requires_grad_(not is_frozen)
    model, optimizer = begin(office, model)
    model[0].bias.data = {"grown": torch.zeros(3), "shrunk": torch.zeros(1), "shared": model[1].bias.data}[change]
    for call in [lambda: hand_in(optimizer, sum(it.sum() for it in model.parameters())), optimizer.restore]:
        with pytest.raises(swarmstep.ModelMismatchError, match=r"0\.bias"):
            call()


def set_data(tensor):
    tensor.data = tensor.data + 1


@pytest.mark.parametrize("change", [lambda it: it.data.add_(100), lambda it: it.detach().numpy().fill(3), set_data])
@pytest.mark.parametrize("name", ["weight", "bias"])
def test_a_parameter_that_is_changed_through_its_data_is_noticed(office, change, name):
    model = nn.Linear(1, 1)
    model.bias.requires_grad_(False)
    model, optimizer = begin(office, model)
    changed = getattr(model, name)
    before = changed.item()
    change(changed)
    with pytest.warns(UserWarning, match="they are restored"):
        hand_in(optimizer, model(DATA).square().mean())
    assert (optimizer.epoch, changed.item()) == (0, before)


def test_an_interrupt_in_the_middle_of_a_load_leaves_the_whole_state_that_epoch_names(office, monkeypatch):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    copy = local_model._copy

    def copy_and_be_interrupted(*arguments):
        copy(*arguments)
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(local_model, "_copy", copy_and_be_interrupted)
    with pytest.raises(KeyboardInterrupt):
        hand_in(optimizer, (model["first"] + model["second"]))
    assert (model["first"].item(), model["second"].item(), optimizer.epoch) == (-1, -1, 1)


def test_so_does_a_second_interrupt_in_the_same_load(office, monkeypatch):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    copy, interrupts = local_model._copy, [KeyboardInterrupt] * 2

    def copy_and_be_interrupted(*arguments):
        copy(*arguments)
        if interrupts:
            raise interrupts.pop()

    monkeypatch.setattr(local_model, "_copy", copy_and_be_interrupted)
    with pytest.raises(KeyboardInterrupt):
        hand_in(optimizer, (model["first"] + model["second"]))
    assert (model["first"].item(), model["second"].item(), optimizer.epoch) == (-1, -1, 1)


@pytest.mark.parametrize("raises", [True, False])
def test_a_signals_handler_sees_only_whole_states_however_many_signals_come_in_a_load(office, monkeypatch, raises):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    copy, saved = local_model._copy, []

    def save(*_):
        saved.append((model["first"].item(), model["second"].item(), optimizer.epoch))
        if raises:
            raise KeyboardInterrupt

    def copy_and_be_signalled(*arguments):
        copy(*arguments)
        signal.raise_signal(signal.SIGUSR1)

    office.cleanup.callback(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, save))
    monkeypatch.setattr(local_model, "_copy", copy_and_be_signalled)
    with pytest.raises(KeyboardInterrupt) if raises else nullcontext():
        hand_in(optimizer, (model["first"] + model["second"]))
    assert set(saved) == {(-1, -1, 1)}


@pytest.mark.parametrize(
    ("kind", "settings"), [("StepLR", {"step_size": 3}), ("OneCycleLR", {"max_lr": 0.5, "total_steps": 10})]
)
def test_a_scheduler_that_is_resumed_only_warns(office, kind, settings):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    scheduler, earlier = getattr(torch.optim.lr_scheduler, kind), torch.optim.SGD(model.parameters(), 0.1)
    scheduler(earlier, **settings)
    optimizer.load_state_dict(earlier.state_dict())
    scheduler(optimizer, **settings, last_epoch=2)
    with pytest.warns(UserWarning, match="no effect"):
        hand_in(optimizer, model["first"].sum())
    assert model["first"].item() == -1


def test_a_scheduler_that_cycles_the_momentum_only_warns(office):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.5, total_steps=10)
    with pytest.warns(UserWarning, match="no effect"):
        hand_in(optimizer, model["first"].sum())
    assert model["first"].item() == -1
