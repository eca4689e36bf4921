"""`swarmstep.Optimizer` beside PyTorch's own optimizers, in the loops that people write."""

import copy
import random
import threading
import warnings
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count, cycle, islice

import numpy as np
import pytest
import swarmstep
import torch
from runs import command, wait_until
from safetensors.torch import load_file
from swarmstep.training import learner, objective
from swarmstep.training.objective import is_experimenting
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.utils.data import IterableDataset

DATA = torch.randint(10, (256, 3), generator=torch.Generator().manual_seed(0))
ADAMW = '[optimizer]\nkind = "adamw"\nlr = 0.01\neps = 1e-4\nweight_decay = 0.1\n'
"""With a smaller `eps`, AdamW makes more of a tiny gradient's rounding than the comparisons allow."""


class Net(nn.Module):
    """Has tied, frozen and unused parameters, and buffers."""

    def __init__(self, width=8):
        super().__init__()
        self.embedding = nn.Embedding(10, width)
        self.frozen = nn.Linear(width, width).requires_grad_(False)
        self.hidden = nn.Linear(width, width)
        self.head = nn.Linear(width, 10, bias=False)
        self.head.weight = self.embedding.weight
        self.unused = nn.Parameter(torch.rand(2))
        self.register_buffer("shift", torch.rand(width))
        self.register_buffer("calls", torch.tensor(7))

    def forward(self, rows):
        self.calls += 1
        x = self.frozen(self.embedding(rows[:, :2]).sum(1)) + self.shift
        return nn.functional.cross_entropy(self.head(self.hidden(x).tanh()), rows[:, 2])


def loss(model, batch):
    return model(batch), len(batch)


def begin(office, *tables, model=None, batch_size=4, **keys):
    """The organiser's model, and a volunteer's model, optimizer and batches. The two are not born alike."""
    torch.manual_seed(1)
    original = Net()
    office.init(original, *tables, rows=len(DATA), averaged=[] if keys.get("unshared_buffers") else ["calls"], **keys)
    model = model or Net()
    optimizer = office.first(model)
    return original, model, optimizer, optimizer.minimize(loss, DATA, batch_size)


def counted(optimizer):
    """Each epoch's rows."""
    ids = ([sample for one in seal.contributions for sample in one.ids] for seal in optimizer.seals())
    return [optimizer.rows_of(epoch) for epoch in ids if epoch]


def replay(model, reference, epochs):
    assert epochs
    for rows in epochs:
        reference.zero_grad()
        model(DATA[rows]).backward()
        # In a run, no gradient is a gradient of zero.
        model.unused.grad = torch.zeros(2)
        reference.step()


def assert_same_parameters(ours, theirs, atol=1e-5):
    for one, other in zip(ours.parameters(), theirs.parameters(), strict=True):
        torch.testing.assert_close(one.float(), other, atol=atol, rtol=0)


def assert_is_sgd(original, model, optimizer):
    replay(original, torch.optim.SGD(original.parameters(), lr=1.0), counted(optimizer))
    assert_same_parameters(model, original)


def test_groups_and_tied_frozen_and_unused_parameters_step_as_in_adamw_on_batches_of_any_size(office):
    groups = '[[group]]\nnames = ["hidden.*"]\nlr = 0.03\nweight_decay = 0\n'
    original, model, optimizer, _ = begin(office, ADAMW + groups)
    assert isinstance(optimizer, torch.optim.Optimizer)
    assert_same_parameters(model, original, atol=0)
    assert [(group["lr"], len(group["params"])) for group in optimizer.param_groups] == [(0.01, 2), (0.03, 2)]
    unused = model.unused.clone()
    for batches in cycle([optimizer.minimize(loss, DATA, size, num_workers=1) for size in (1, 6, 3)]):
        next(batches)
        if optimizer.epoch == 4:
            break
    hidden = {"params": original.hidden.parameters(), "lr": 0.03, "weight_decay": 0}
    rest = {"params": [original.embedding.weight, original.unused]}
    replay(original, torch.optim.AdamW([rest, hidden], lr=0.01, eps=1e-4, weight_decay=0.1), counted(optimizer))
    assert_same_parameters(model, original)
    assert model.head.weight is model.embedding.weight
    torch.testing.assert_close(model.unused, unused * 0.999**4)


@pytest.mark.parametrize("unshared", [[], ["calls"]])
def test_buffers_are_loaded_and_are_then_the_runs_unless_it_leaves_them_to_each_peer(office, unshared):
    original, model, optimizer, batches = begin(office, unshared_buffers=unshared)
    assert torch.equal(model.shift, original.shift)
    steps = 0
    while optimizer.epoch < 2:
        next(batches)
        steps += 1
    assert model.calls == 7 + (steps if unshared else 2)
    assert torch.equal(model.shift, original.shift)


def train_to(optimizer, epoch, batches):
    """Gives what was yielded."""
    return [next(batches) for _ in iter(lambda: optimizer.epoch >= epoch, True)]


def test_each_batchs_loss_is_yielded_and_one_that_is_left_out_counts_for_nothing(office):
    original, model, optimizer, _ = begin(office)
    means, numbers = [], count()

    def choosy(model, batch):
        if not is_experimenting():
            means.append(None if next(numbers) % 3 == 0 else model(batch).item())
            model.calls -= int(means[-1] is not None)
        return loss(model, batch) if is_experimenting() or means[-1] is not None else None

    assert train_to(optimizer, 3, optimizer.minimize(choosy, DATA, 4)) == means and None in means
    assert optimizer.status()["drop_reasons"].keys() <= {"missed_epoch"}
    assert_is_sgd(original, model, optimizer)


def test_a_loss_that_takes_the_epoch_is_given_its_parameters(office):
    _, _, optimizer, _ = begin(office)
    given = set()

    def scheduled(model, batch, epoch):
        given.add((epoch, optimizer.epoch))
        return loss(model, batch)

    train_to(optimizer, 3, optimizer.minimize(scheduled, DATA, 4))
    assert given == {(0, 0), (1, 1), (2, 2)}


@pytest.mark.parametrize("error", [KeyboardInterrupt, torch.OutOfMemoryError])
@pytest.mark.parametrize("is_in_backward", [False, True])
def test_after_an_exception_in_a_batch_the_loop_may_begin_again(office, error, is_in_backward):
    original, model, optimizer, _ = begin(office)
    numbers = count()

    def fail(_=None):
        raise error

    def failing(model, batch):
        mean = model(batch)
        if not is_experimenting() and next(numbers) in (2, 5):
            # By then the other term has left its gradient in the model.
            (early := model.unused * 1).register_hook(fail)
            return model.hidden.bias.sum() + early.sum() + mean if is_in_backward else fail(), len(batch)
        return mean, len(batch)

    for _ in range(2):
        with pytest.raises(error):
            list(optimizer.minimize(failing, DATA, 4))
    train_to(optimizer, 3, optimizer.minimize(failing, DATA, 4))
    assert model.calls == 7 + 3
    assert_is_sgd(original, model, optimizer)


def test_a_loop_that_calls_minimize_for_each_pass_is_checked_once_and_may_turn_gradients_off_around_it(office):
    original, model, optimizer, _ = begin(office)
    calls = []

    def noted(model, batch):
        calls.append(is_experimenting())
        return loss(model, batch)

    with torch.no_grad():
        while optimizer.epoch < 3:
            list(islice(optimizer.minimize(noted, DATA, 4, num_workers=1), 3))
    assert calls[0] and not any(calls[calls.index(False) :])
    assert_is_sgd(original, model, optimizer)


def test_a_loss_scale_falls_until_no_gradient_overflows_and_grows_again(office, monkeypatch):
    monkeypatch.setattr(objective, "BATCHES_BEFORE_GROWTH", 5)
    original, model, optimizer, _ = begin(office)
    scales = []

    def overflowing(model, batch):
        def note(scale):
            scales.extend([] if is_experimenting() else [scale.item()])
            return scale * (torch.inf if scale > 2**10 else 1)

        (mean := model(batch)).register_hook(note)
        return mean, len(batch)

    with warnings.catch_warnings():
        warnings.simplefilter("error", UserWarning)
        train_to(optimizer, 3, optimizer.minimize(overflowing, DATA, 4, loss_scale=2**16))
    assert set(scales) == {2**10, 2**11}
    assert wait_until(lambda: optimizer.status()["drop_reasons"].get("scaler") == scales.count(2**11))
    assert_is_sgd(original, model, optimizer)


class Stream(IterableDataset):
    def __iter__(self):
        return iter(DATA[:70])


@pytest.mark.parametrize(("stream", "workers"), [(Stream(), 0), (Stream(), 1), (Stream().__iter__, 0)])
def test_every_row_of_a_stream_counts_once_and_in_order_and_the_loop_ends_with_it(office, stream, workers):
    original, model, optimizer, _ = begin(office, codec="f32")
    batches = optimizer.minimize(loss, stream() if callable(stream) else stream, 4, num_workers=workers)
    assert len(list(batches)) == 18 and optimizer.epoch == 4
    epochs = [list(range(start, start + 16)) for start in range(0, 64, 16)]
    replay(original, torch.optim.SGD(original.parameters(), lr=1.0), epochs)
    assert_same_parameters(model, original)


def test_the_loop_ends_with_the_run(office):
    _, _, optimizer, _ = begin(office, '[schedule]\ndecay = "linear"\ndecay_epochs = 3\n')
    assert len(list(optimizer.minimize(loss, DATA, 4, num_workers=1))) >= 12
    assert (optimizer.ended, optimizer.epoch, list(optimizer.minimize(loss, DATA, 2))) == (True, 3, [])


def test_a_hook_that_clips_is_refused_before_the_first_batch_after_it_is_added(office):
    original, model, optimizer, batches = begin(office)
    train_to(optimizer, 1, batches)
    hook = model.hidden.weight.register_hook(lambda it: it.clamp(-1e-3, 1e-3))
    with pytest.raises(swarmstep.LossError, match=r"hidden\.weight does not grow"):
        next(batches)
    hook.remove()
    train_to(optimizer, 2, optimizer.minimize(loss, DATA, 4))
    assert_is_sgd(original, model, optimizer)


def test_a_loss_that_goes_wrong_later_is_refused_by_a_later_trial_and_trials_change_nothing(office, monkeypatch):
    monkeypatch.setattr(learner, "TIME_PER_TRIAL", 0)
    original, model, optimizer, _ = begin(office)

    def summed_later(model, batch, epoch):
        return model(batch) * (len(batch) if epoch >= 2 else 1), len(batch)

    with pytest.raises(swarmstep.LossError, match="summed loss"):
        list(optimizer.minimize(summed_later, DATA, 4))
    assert (optimizer.epoch, model.calls) == (2, 7 + 2)
    assert_is_sgd(original, model, optimizer)


def test_the_checks_leave_the_random_generators_as_they_were(office):
    _, _, optimizer, _ = begin(office)

    def noisy(model, batch):
        return model(batch) * (1 + (torch.rand(()) + np.random.rand() + random.random()) / 1000), len(batch)

    before = torch.get_rng_state().tolist(), np.random.get_state()[1].tolist(), random.getstate()
    optimizer.minimize(noisy, DATA, 4)
    assert (torch.get_rng_state().tolist(), np.random.get_state()[1].tolist(), random.getstate()) == before


def test_a_peer_that_counts_rows_where_others_count_tokens_is_warned(office):
    office.init(Net(), rows=len(DATA), averaged=["calls"])
    first = office.first()
    optimizer, done = office.join("ann", first.address, Net()), threading.Event()

    def count_tokens():
        while not done.is_set():
            first.step(np.zeros(first.run.size), first.draw(8), weight=8 * 50)

    with ThreadPoolExecutor() as pool, pytest.warns(UserWarning, match="counts 1 for each row") as warned:
        job = pool.submit(count_tokens)
        try:
            next(_ for _ in optimizer.minimize(loss, DATA, 8) if any("counts" in str(it.message) for it in warned))
        finally:
            done.set()
    job.result()


class Noisy(nn.Linear):
    def __init__(self, sigma):
        super().__init__(1, 1)
        self.sigma = sigma

    def get_extra_state(self):
        return torch.tensor(self.sigma)

    def set_extra_state(self, state):
        self.sigma = state.item()


def test_a_modules_extra_state_is_loaded_though_it_gives_only_a_copy(office):
    office.init(nn.Sequential(Noisy(0.5)))
    office.first(model := nn.Sequential(Noisy(0.25)))
    assert model[0].sigma == 0.5


def test_so_it_is_behind_a_wrapper_that_hides_its_name(office):
    office.init(nn.Sequential(Noisy(0.5)))
    office.first(nn.Sequential(checkpoint_wrapper(inner := Noisy(0.25))))
    assert inner.sigma == 0.5


class Pruned(Noisy):
    def set_extra_state(self, state):
        self.seen = self.weight.clone()
        self.weight.zero_()


def test_the_parameters_are_the_runs_though_set_extra_state_writes_to_them(office):
    office.init(original := Pruned(0.5))
    office.first(model := Pruned(0.5))
    assert torch.equal(model.weight, original.weight)
    assert torch.equal(model.seen, original.weight)


def test_a_loop_inside_bf16_autocast_always_computes_on_the_newest_parameters(office):
    """Each step is redone in bf16 from the parameters before it, as steps this large magnify any other rounding."""
    original, model, optimizer, _ = begin(office)
    states, drawn = {}, set()

    def noted(model, rows):
        if not is_experimenting():
            drawn.add((optimizer.state_hash, tuple(rows)))
            states[optimizer.state_hash] = fresh = copy.deepcopy(model)
            assert model(DATA[rows]) == fresh(DATA[rows])
        return loss(model, DATA[rows])

    with torch.autocast("cpu", torch.bfloat16):
        for _ in optimizer.minimize(noted, range(len(DATA)), 4, collate=list):
            with torch.no_grad():
                model.hidden(torch.ones(8))
            if optimizer.epoch == 3:
                break
    models = [*states.values(), model]
    assert_same_parameters(models[0], original, atol=0)
    for (state, before), after, epoch in zip(states.items(), models[1:], counted(optimizer), strict=True):
        used = [list(rows) for on, rows in drawn if on == state and set(rows) <= set(epoch)]
        assert sorted(row for rows in used for row in rows) == sorted(epoch)
        reference = copy.deepcopy(before)
        for rows in used:
            with torch.autocast("cpu", torch.bfloat16):
                reference(DATA[rows]).backward()
        torch.optim.SGD(reference.parameters(), lr=1.0 / len(used)).step()
        assert_same_parameters(after, reference)


def test_tensors_of_another_type_or_layout_are_copied_both_ways(office):
    """The path that a tensor on another device takes too."""
    model = Net().double()
    model.embedding.sparse = True
    model.hidden.weight = nn.Parameter(model.hidden.weight.detach().t())
    original, model, optimizer, batches = begin(office, model=model)
    while optimizer.epoch < 2:
        next(batches)
    assert model.hidden.weight.dtype == torch.float64 and not model.hidden.weight.is_contiguous()
    assert_is_sgd(original, model, optimizer)


def test_parameters_are_written_only_when_the_state_has_changed(office):
    _, model, optimizer, batches = begin(office)
    steps = Counter()
    while optimizer.epoch < 2:
        version, state = model.hidden.weight._version, optimizer.state_hash
        next(batches)
        steps[model.hidden.weight._version != version, optimizer.state_hash != state] += 1
        assert model.hidden.weight.grad is None
    assert set(steps) == {(True, True), (False, False)}


def test_parameters_stand_still_while_the_swarm_moves_on_until_they_are_restored(office):
    office.init(Net())
    first = office.first()
    office.keep_busy(first)
    optimizer = office.join("ann", first.address, model := Net())
    epoch, before = optimizer.epoch, copy.deepcopy(model)
    wait_until(lambda: optimizer.status()["epoch"] > epoch + 2)
    assert_same_parameters(model, before, atol=0)
    optimizer.restore()
    assert optimizer.epoch > epoch and not torch.equal(model.unused, before.unused)


def test_a_gradient_of_parameters_that_the_loop_has_changed_is_not_counted(office):
    original, model, optimizer, batches = begin(office)
    model.load_state_dict(Net().state_dict() | {"shift": model.shift})
    with pytest.warns(UserWarning, match="restored"):
        next(batches)
    assert_same_parameters(model, original, atol=0)
    while optimizer.epoch < 1:
        next(batches)
    assert_is_sgd(original, model, optimizer)


def test_weights_that_were_loaded_before_minimize_are_replaced_with_a_warning(office):
    original, model, optimizer, _ = begin(office)
    nn.init.zeros_(model.frozen.weight)
    with pytest.warns(UserWarning, match="restored"):
        optimizer.minimize(loss, DATA, 4)
    assert_same_parameters(model, original, atol=0)


@pytest.mark.filterwarnings("ignore:the loop changed")
def test_a_loop_that_changes_them_before_every_batch_is_refused(office):
    original, model, _, batches = begin(office)
    with pytest.raises(swarmstep.ModelMismatchError, match="before each of the last 5 batches"):
        for _ in batches:
            model.hidden.weight.data.mul_(0.99)
    assert_same_parameters(model, original, atol=0)


def test_so_is_a_loss_that_changes_them(office):
    _, model, optimizer, _ = begin(office)
    model.embedding.max_norm = 0.1
    with pytest.raises(swarmstep.ModelMismatchError, match="max_norm"):
        optimizer.minimize(loss, DATA, 2)


def test_a_scheduler_changes_nothing_and_param_groups_show_the_runs_rate(office):
    original, model, optimizer, batches = begin(office, ADAMW + "[schedule]\nwarmup_epochs = 10\n")
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    with pytest.warns(UserWarning, match="has no effect"):
        while optimizer.epoch < 3:
            next(batches)
            assert optimizer.param_groups[0]["lr"] == pytest.approx(0.001 * (optimizer.epoch + 1))
            scheduler.step()
    trained = [parameter for parameter in original.parameters() if parameter.requires_grad]
    reference = torch.optim.AdamW(trained, eps=1e-4, weight_decay=0.1)
    for number, rows in enumerate(counted(optimizer), 1):
        reference.param_groups[0]["lr"] = 0.001 * number
        replay(original, reference, [rows])
    assert_same_parameters(model, original)
    with pytest.raises(TypeError):
        optimizer.add_param_group({"params": [nn.Parameter(torch.ones(1))]})


def test_another_model_gets_one_message_that_names_the_tensors(office):
    office.init(Net())
    model = Net()
    model.hidden = nn.Linear(8, 9, bias=False)
    model.head.weight = nn.Parameter(model.head.weight.clone())
    model.unused.requires_grad_(False)
    model.extra = nn.Parameter(torch.ones(1))
    with pytest.raises(swarmstep.ModelMismatchError) as raised:
        office.first(model)
    for part in ["hidden.weight is [9, 8] here and [8, 8]", "hidden.bias is missing", "head.weight is tied", "extra"]:
        assert part in str(raised.value)
    assert "unused is frozen here" in str(raised.value) and "\n" not in str(raised.value)
    office.first(Net())


def test_what_was_trained_can_be_exported_and_loaded(office):
    _, model, optimizer, batches = begin(office, checkpoint_every=1)
    while optimizer.epoch < 2:
        next(batches)
    optimizer.close()
    command("export", office.folder / "model.safetensors", "--dir", office.first_folder, "--offline")
    loaded = Net()
    loaded.load_state_dict(load_file(office.folder / "model.safetensors"))
    assert_same_parameters(loaded, model, atol=0)
