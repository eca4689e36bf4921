"""What a loop hands in is handled rightly or refused at once, and the model is the state that `epoch` names."""

import signal
from contextlib import nullcontext

import numpy as np
import pytest
import swarmstep
import torch
from swarmstep.model import local_model
from torch import nn
from torch.utils.data import DataLoader

DATA = torch.rand(256, 1)


def begin(office, model=None):
    model = model or nn.Linear(1, 1)
    office.init(model, rows=len(DATA))
    return model, office.first(model)


def test_rows_are_not_drawn_in_a_run_that_does_not_say_how_many_there_are(office):
    model = nn.Linear(1, 1)
    office.init(model)
    with pytest.raises(swarmstep.DataSetError, match="`rows`"):
        office.first(model).sampler(DATA, 4)


def test_nor_does_a_peer_draw_them_by_a_count_of_its_own(office):
    office.init(1)
    peer = office.first()
    for rows in (None, 64):
        with pytest.raises(swarmstep.DataSetError, match="`rows`"):
            peer.draw(4, rows=rows)


def test_a_peer_that_has_the_rows_in_another_order_is_refused(office):
    _, first = begin(office)
    first.sampler(DATA, 4)
    ben = office.join("ben", first.address, nn.Linear(1, 1))
    with pytest.raises(swarmstep.DataSetError, match="same order"):
        next(iter(ben.sampler(DATA.flip(0), 4)))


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
    (model["first"].sum() + 2 * model["second"].sum()).backward()
    optimizer.step(samples=16)
    assert (model["first"].unique().tolist(), model["second"].unique().tolist()) == ([-1], [-2])


@pytest.mark.parametrize("workers", [0, 2])
def test_the_step_after_a_batch_that_was_left_out_unsaid_is_refused_until_the_loader_begins_again(office, workers):
    model, optimizer = begin(office)
    loader = DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 1), num_workers=workers)

    def train(batches):
        model(next(batches)).sum().backward()
        optimizer.step()

    train(batches := iter(loader))
    next(batches)
    for _ in range(2):
        with pytest.raises(swarmstep.DataSetError, match=r"skip\(\)"):
            train(batches)
    batches = iter(loader)
    while optimizer.epoch < 1:
        train(batches)


def test_a_gradient_counts_under_the_ids_of_the_batch_that_was_drawn_and_no_id_counts_twice(office):
    # Each row has a weight of its own. This loop computes on its first batch every time, which no library can see.
    model, optimizer = begin(office, two_layers(torch.zeros(len(DATA)), torch.zeros(1)))
    drawn = []
    for batch in DataLoader(range(len(DATA)), batch_sampler=optimizer.sampler(DATA, 4)):
        drawn += batch.tolist()
        model["first"][drawn[:4]].mean().backward()
        optimizer.step()
        if optimizer.epoch >= 1:
            break
    [seal] = [seal for seal in optimizer.seals() if seal.contributions]
    ids = [sample for contribution in seal.contributions for sample in contribution.ids]
    assert len(set(ids)) == len(ids) >= 16
    assert sorted(optimizer.rows_of(ids)) == sorted(drawn[: len(ids)])
    assert model["first"][drawn[:4]].tolist() == [-0.25] * 4
    assert model["first"].count_nonzero() == 4


@pytest.mark.parametrize("is_refused", [True, False])
def test_the_gradient_of_a_batch_that_no_step_took_is_not_handed_in_with_the_next_pass(office, is_refused):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    loader = DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 16, batches=3))
    for index, _ in enumerate(loader):
        if index == 0:
            optimizer.skip()
        else:
            model["second"].sum().backward()
    if is_refused:
        with pytest.raises(swarmstep.DataSetError):
            optimizer.step()
    next(iter(loader))
    model["first"].sum().backward()
    optimizer.step()
    assert (model["first"].item(), model["second"].item()) == (-1, 0)


def test_nor_is_it_handed_in_with_the_rows_of_a_new_sampler(office):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    for name in ("second", "first"):
        next(iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 16))))
        model[name].sum().backward()
    optimizer.step()
    assert (model["first"].item(), model["second"].item()) == (-1, 0)


def test_nor_is_that_of_a_step_for_which_no_batch_was_drawn(office):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    loader = DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 16))
    model["second"].sum().backward()
    with pytest.raises(swarmstep.DataSetError):
        optimizer.step()
    next(iter(loader))
    assert not model["second"].grad.any()


def test_nor_is_that_of_a_step_whose_loss_was_no_number(office):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    loader = DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 16))
    next(iter(loader))
    model["second"].sum().backward()
    with pytest.raises(RuntimeError):
        optimizer.step(loss=torch.ones(16))
    next(iter(loader))
    assert not model["second"].grad.any()


def test_a_gradient_that_is_made_before_a_pass_draws_its_first_batch_is_kept(office):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    loader = DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 16, batches=1))
    for steps in (1, 2):
        model["second"].sum().backward()
        for _ in loader:
            model["first"].sum().backward()
            optimizer.step()
        assert (model["first"].item(), model["second"].item()) == (-steps, -steps)


def test_two_steps_for_one_batch_are_refused(office):
    model, optimizer = begin(office)
    batch = next(batches := iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 1), num_workers=1)))
    with pytest.raises(swarmstep.DataSetError):
        for _ in range(2):
            model(batch).sum().backward()
            optimizer.step()
    del batches


def one_ahead(batches):
    """A prefetcher, which has always fetched the batch after the one that the loop is at."""
    held = next(batches)
    for batch in batches:
        yield held
        held = batch
    yield held


@pytest.mark.parametrize("workers", [0, 2])
@pytest.mark.parametrize("left_out", range(5))
def test_a_batch_that_is_left_out_unsaid_is_noticed_wherever_it_is_in_a_pass(office, workers, left_out):
    model, optimizer = begin(office)
    batches = iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 1, batches=6), num_workers=workers))
    for _ in range(left_out):
        model(next(batches)).sum().backward()
        optimizer.step()
    next(batches)
    model(next(batches)).sum().backward()
    with pytest.raises(swarmstep.DataSetError, match=r"skip\(\)"):
        optimizer.step()


def test_a_prefetcher_that_the_sampler_was_not_told_of_is_refused(office):
    model, optimizer = begin(office)
    model(next(one_ahead(iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 1)))))).sum().backward()
    with pytest.raises(swarmstep.DataSetError, match="ahead=N"):
        optimizer.step()


@pytest.mark.parametrize("workers", [0, 2])
@pytest.mark.parametrize("left_out", [None, *range(5)])
def test_behind_a_prefetcher_no_gradient_is_handed_in_with_other_rows_than_its_own(office, workers, left_out):
    model, optimizer = begin(office)
    sampler = optimizer.sampler(DATA, 1, batches=5, ahead=1)
    loader = DataLoader(range(len(DATA)), batch_sampler=sampler, num_workers=workers)
    named = []
    optimizer._hand_in = lambda _parts, _scale, batches, *_: named.append([it.rows for it in batches])
    for index, rows in enumerate(one_ahead(iter(loader))):
        if index == left_out:
            continue
        model(DATA[rows]).sum().backward()
        try:
            optimizer.step()
        except swarmstep.DataSetError:
            assert left_out is not None
            return
        assert named[-1] in ([], [rows.tolist()])
    assert left_out is not None or [len(it) for it in named] == [1, 1, 1, 0, 0]


def rows_named(optimizer):
    """Keeps the rows that each step names, in place of handing them in."""
    named = []
    optimizer._hand_in = lambda _parts, _scale, batches, *_: named.append([it.rows for it in batches])
    return named


@pytest.mark.parametrize("workers", [0, 2])
def test_behind_a_prefetcher_a_second_step_for_one_batch_does_not_name_the_last_of_the_pass(office, workers):
    model, optimizer = begin(office)
    sampler, named = optimizer.sampler(DATA, 1, batches=3, ahead=1), rows_named(optimizer)
    batches = one_ahead(iter(DataLoader(range(len(DATA)), batch_sampler=sampler, num_workers=workers)))
    for steps in (1, 2):
        rows = next(batches)
        for _ in range(steps):
            model(DATA[rows]).sum().backward()
            optimizer.step()
            assert named[-1] in ([], [rows.tolist()])


def test_a_pass_that_is_too_short_for_any_step_to_count_behind_its_prefetcher_is_refused(office):
    model, optimizer = begin(office)
    model(DATA[next(one_ahead(iter(optimizer.sampler(DATA, 1, batches=2, ahead=1))))]).sum().backward()
    with pytest.raises(swarmstep.DataSetError, match="more batches"):
        optimizer.step()


@pytest.mark.parametrize("options", [None, {}, {"num_workers": 2}, {"num_workers": 2, "persistent_workers": True}])
def test_a_look_at_the_loader_in_mid_pass_does_not_give_the_loops_batch_other_rows(office, options):
    model, optimizer = begin(office)
    sampler, named = optimizer.sampler(DATA, 1, batches=3), rows_named(optimizer)
    loader = sampler if options is None else DataLoader(range(len(DATA)), batch_sampler=sampler, **options)
    for rows in loader:
        next(iter(loader))
        model(DATA[rows]).sum().backward()
        optimizer.step()
        break
    assert named == [[]]


@pytest.mark.parametrize("options", [{}, {"num_workers": 2}, {"num_workers": 2, "persistent_workers": True}])
def test_passes_that_are_left_after_a_step_lose_no_batch(office, options):
    model, optimizer = begin(office)
    loader = DataLoader(range(len(DATA)), batch_sampler=optimizer.sampler(DATA, 1), **options)
    named = rows_named(optimizer)
    for _ in range(3):
        rows = next(iter(loader))
        model(DATA[rows]).sum().backward()
        optimizer.step()
        assert named[-1] == [rows.tolist()]


@pytest.mark.parametrize("steps", [1, 2])
def test_a_loop_that_loses_the_first_step_of_pass_after_pass_is_told(office, steps):
    """It accumulates two batches, and leaves the odd one at the end of each pass."""
    model, optimizer = begin(office)
    sampler = optimizer.sampler(DATA, 1, batches=2 * steps + 1)
    loader = DataLoader(range(len(DATA)), batch_sampler=sampler, num_workers=1, persistent_workers=True)
    rows_named(optimizer)

    def run_pass():
        for number, rows in enumerate(loader):
            model(DATA[rows]).sum().backward()
            if number % 2:
                optimizer.step(batches=2)

    for _ in range(3):
        run_pass()
    with pytest.warns(UserWarning, match="first step of each"):
        run_pass()


def test_a_batch_whose_gradient_a_failed_step_cleared_is_not_counted_with_the_next(office):
    model, optimizer = begin(office)
    batches, named = iter(optimizer.sampler(DATA, 1)), rows_named(optimizer)
    model(DATA[next(batches)]).sum().backward()
    with pytest.raises(RuntimeError):
        optimizer.step(loss=torch.ones(16))
    for count in (2, 1):
        model(DATA[rows := next(batches)]).sum().backward()
        optimizer.step(batches=count)
    assert named == [[], [rows]]


def test_a_loader_that_gives_batches_out_of_order_is_refused(office):
    _, optimizer = begin(office)
    with pytest.raises(swarmstep.DataSetError, match="in_order"):
        next(iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 1), num_workers=2, in_order=False)))


def test_the_gradient_of_an_interrupted_step_is_not_handed_in_with_the_next_batch(office, monkeypatch):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    batches = iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, 16)))

    def be_interrupted(_):
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(local_model, "_flat", be_interrupted)
    next(batches)
    model["second"].sum().backward()
    with pytest.raises(KeyboardInterrupt):
        optimizer.step()
    next(batches)
    model["first"].sum().backward()
    optimizer.step()
    assert (model["first"].item(), model["second"].item()) == (-1, 0)


def test_a_count_of_samples_may_be_numpys(office):
    model, optimizer = begin(office)
    model(DATA).mean().backward()
    optimizer.step(samples=np.int64(16))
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
    model(DATA).mean().backward()
    with pytest.raises(swarmstep.ModelMismatchError, match="replaced"):
        optimizer.step(samples=16)


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("change", ["grown", "shrunk", "shared"])
def test_so_is_one_that_is_given_another_shape_or_the_memory_of_another(office, change, is_frozen):
    model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2))
    model[0].bias.requires_grad_(not is_frozen)
    model, optimizer = begin(office, model)
    model[0].bias.data = {"grown": torch.zeros(3), "shrunk": torch.zeros(1), "shared": model[1].bias.data}[change]
    for call in [lambda: optimizer.step(samples=16), optimizer.skip]:
        sum(it.sum() for it in model.parameters()).backward()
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
    model(DATA).square().mean().backward()
    with pytest.warns(UserWarning, match="they are restored"):
        optimizer.step(samples=16)
    assert (optimizer.epoch, changed.item()) == (0, before)


def test_an_interrupt_in_the_middle_of_a_load_leaves_the_whole_state_that_epoch_names(office, monkeypatch):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    copy = local_model._copy

    def copy_and_be_interrupted(*arguments):
        copy(*arguments)
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(local_model, "_copy", copy_and_be_interrupted)
    (model["first"] + model["second"]).backward()
    with pytest.raises(KeyboardInterrupt):
        optimizer.step(samples=16)
    assert (model["first"].item(), model["second"].item(), optimizer.epoch) == (-1, -1, 1)


def test_so_does_a_second_interrupt_in_the_same_load(office, monkeypatch):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    copy, interrupts = local_model._copy, [KeyboardInterrupt] * 2

    def copy_and_be_interrupted(*arguments):
        copy(*arguments)
        if interrupts:
            raise interrupts.pop()

    monkeypatch.setattr(local_model, "_copy", copy_and_be_interrupted)
    (model["first"] + model["second"]).backward()
    with pytest.raises(KeyboardInterrupt):
        optimizer.step(samples=16)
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
    (model["first"] + model["second"]).backward()
    with pytest.raises(KeyboardInterrupt) if raises else nullcontext():
        optimizer.step(samples=16)
    assert set(saved) == {(-1, -1, 1)}


def test_an_interrupted_step_of_a_grad_scaler_does_not_scale_the_next_twice(office, monkeypatch):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    scaler = torch.amp.GradScaler("cpu")

    def train():
        scaler.scale(model["first"].sum()).backward()
        scaler.step(optimizer, samples=16)
        scaler.update()

    def be_interrupted(**_):
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(optimizer, "_take_turn", be_interrupted)
    with pytest.raises(KeyboardInterrupt):
        train()
    optimizer.skip()
    while optimizer.epoch < 3:
        train()
    assert model["first"].item() == -3


def interrupt_once(optimizer):
    """The next step is interrupted in PyTorch's wrapper, before any code of the Optimizer's has run."""

    def be_interrupted(*_):
        hook.remove()
        raise KeyboardInterrupt

    hook = optimizer.register_step_pre_hook(be_interrupted)


def test_a_step_that_is_interrupted_in_pytorchs_wrapper_clears_its_gradient(office):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    interrupt_once(optimizer)
    model["second"].sum().backward()
    with pytest.raises(KeyboardInterrupt):
        optimizer.step(samples=16)
    model["first"].sum().backward()
    optimizer.step(samples=16)
    assert (model["first"].item(), model["second"].item()) == (-1, 0)


def test_an_interrupted_skip_clears_its_gradient(office, monkeypatch):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    monkeypatch.setattr(optimizer._local, "check", lambda: signal.default_int_handler(signal.SIGINT, None))
    model["second"].sum().backward()
    with pytest.raises(KeyboardInterrupt):
        optimizer.skip()
    assert not model["second"].grad.any()


def test_a_grad_scaler_that_is_interrupted_just_before_the_step_does_not_scale_the_next_twice(office, monkeypatch):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    scaler = torch.amp.GradScaler("cpu")
    scaler.scale(model["first"].sum()).backward()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(optimizer, "step", lambda **_: signal.default_int_handler(signal.SIGINT, None))
        scaler.step(optimizer, samples=16)
    optimizer.zero_grad()
    scaler.scale(model["first"].sum()).backward()
    scaler.step(optimizer, samples=16)
    assert model["first"].item() == -1


@pytest.mark.parametrize(
    ("kind", "settings"), [("StepLR", {"step_size": 3}), ("OneCycleLR", {"max_lr": 0.5, "total_steps": 10})]
)
def test_a_scheduler_that_is_resumed_only_warns(office, kind, settings):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    scheduler, earlier = getattr(torch.optim.lr_scheduler, kind), torch.optim.SGD(model.parameters(), 0.1)
    scheduler(earlier, **settings)
    optimizer.load_state_dict(earlier.state_dict())
    scheduler(optimizer, **settings, last_epoch=2)
    model["first"].sum().backward()
    with pytest.warns(UserWarning, match="no effect"):
        optimizer.step(samples=16)
    assert model["first"].item() == -1


def test_a_scheduler_that_cycles_the_momentum_only_warns(office):
    model, optimizer = begin(office, two_layers(torch.zeros(1), torch.zeros(1)))
    torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.5, total_steps=10)
    model["first"].sum().backward()
    with pytest.warns(UserWarning, match="no effect"):
        optimizer.step(samples=16)
    assert model["first"].item() == -1
