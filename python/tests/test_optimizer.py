"""`swarmstep.Optimizer` beside PyTorch's own optimizers, in the loops that people write."""

import copy
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

import pytest
import swarmstep
import torch
from runs import command, wait_until
from safetensors.torch import load_file
from torch import nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.utils.data import DataLoader

DATA = torch.randint(10, (256, 3), generator=torch.Generator().manual_seed(0))
ADAMW = '[optimizer]\nkind = "adamw"\nlr = 0.01\neps = 1e-6\nweight_decay = 0.1\n'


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


def begin(office, *tables, model=None, batch_size=4, **keys):
    """The organiser's model, and a volunteer's model, optimizer and batches. The two are not born alike."""
    torch.manual_seed(1)
    original = Net()
    office.init(original, *tables, rows=len(DATA), **keys)
    model = model or Net()
    optimizer = office.first(model)
    return original, model, optimizer, iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, batch_size)))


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
    for rows in DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, [1, 6, 3]), num_workers=2):
        optimizer.zero_grad()
        model(rows).backward()
        optimizer.step()
        if optimizer.epoch == 4:
            break
    hidden = {"params": original.hidden.parameters(), "lr": 0.03, "weight_decay": 0}
    rest = {"params": [original.embedding.weight, original.unused]}
    replay(original, torch.optim.AdamW([rest, hidden], lr=0.01, eps=1e-6, weight_decay=0.1), counted(optimizer))
    assert_same_parameters(model, original)
    assert model.head.weight is model.embedding.weight
    torch.testing.assert_close(model.unused, unused * 0.999**4)


@pytest.mark.parametrize("unshared", [[], ["calls"]])
def test_buffers_are_loaded_and_are_then_the_runs_unless_it_leaves_them_to_each_peer(office, unshared):
    original, model, optimizer, batches = begin(office, unshared_buffers=unshared)
    assert torch.equal(model.shift, original.shift)
    steps = 0
    while optimizer.epoch < 2:
        model(next(batches)).backward()
        optimizer.step()
        steps += 1
    assert model.calls == 7 + (steps if unshared else 2)
    assert torch.equal(model.shift, original.shift)


def test_accumulated_batches_skipped_batches_and_closures_count_the_right_rows(office):
    original, model, optimizer, batches = begin(office)
    while optimizer.epoch < 3:
        for _ in range(3):
            (model(next(batches)) / 3).backward()
        optimizer.step(batches=3)
        model(next(batches)).backward()
        optimizer.skip()
        optimizer.step(lambda: (loss := model(next(batches)), loss.backward())[0])
    assert_is_sgd(original, model, optimizer)


@pytest.mark.parametrize("has_gradient", [False, True])
def test_a_batch_may_be_skipped_in_the_middle_of_an_accumulation(office, has_gradient):
    """If its gradient is among the others' already, that step is dropped."""
    original, model, optimizer, batches = begin(office)
    steps = 0
    while optimizer.epoch < 3:
        (model(next(batches)) / 2).backward()
        if (steps := steps + 1) % 2 or not has_gradient:
            loss = model(next(batches))
            if has_gradient:
                loss.backward()
            optimizer.skip()
        (model(next(batches)) / 2).backward()
        optimizer.step(batches=2)
    assert_is_sgd(original, model, optimizer)


def test_a_handler_of_ctrl_c_need_only_clear_the_gradients(office):
    original, model, optimizer, batches = begin(office)
    interrupts = [KeyboardInterrupt]
    while optimizer.epoch < 3:
        try:
            model(next(batches)).backward()
            if interrupts:
                raise interrupts.pop()
            optimizer.step()
        except KeyboardInterrupt:
            optimizer.zero_grad()
    assert_is_sgd(original, model, optimizer)


def test_accumulating_without_saying_so_is_an_error(office):
    _, model, optimizer, batches = begin(office)
    with pytest.raises(swarmstep.DataSetError, match=r"step\(batches=N\)"):
        for _ in range(10):
            (model(next(batches)) + model(next(batches))).backward()
            optimizer.step()


def test_a_loader_that_is_begun_again_forgets_the_batches_that_it_had_drawn_ahead(office):
    original, model, optimizer, _ = begin(office)
    loader = DataLoader(
        DATA, batch_sampler=optimizer.sampler(DATA, 4, batches=9), num_workers=1, persistent_workers=True
    )
    assert len(loader) == 9
    while optimizer.epoch < 4:
        stop_early = optimizer.epoch == 0
        for rows in loader:
            model(rows).backward()
            optimizer.step()
            if stop_early:
                break
    assert_is_sgd(original, model, optimizer)


@pytest.mark.parametrize("unscale_first", [False, True])
def test_the_stock_grad_scaler_works_and_the_rows_of_a_skipped_step_are_not_counted(office, unscale_first):
    original, model, optimizer, batches = begin(office)
    scaler, steps = torch.amp.GradScaler("cpu", init_scale=2.0**20), 0
    while optimizer.epoch < 3:
        scaler.scale(model(next(batches))).backward()
        steps += 1
        if steps % 3 == 0:
            model.hidden.bias.grad[0] = torch.inf
        if unscale_first:
            scaler.unscale_(optimizer)
        scaler.step(optimizer)
        scaler.update()
    assert scaler.get_scale() == 2.0 ** (20 - steps // 3) < 2.0**20
    assert_is_sgd(original, model, optimizer)


class Forwarding:
    def __init__(self, inner):
        self.inner = inner

    def __getattr__(self, name):
        return getattr(self.inner, name)

    def step(self):
        return self.inner.step()


class Posing(Forwarding, swarmstep.Optimizer):
    """Like Lightning's, it inherits the methods of what it wraps."""


@pytest.mark.parametrize("unscale_first", [False, True])
@pytest.mark.parametrize("wrap", [Forwarding, Posing])
def test_so_it_does_if_it_is_given_a_wrapper(office, wrap, unscale_first):
    original, model, optimizer, batches = begin(office)
    scaler, wrapper, steps = torch.amp.GradScaler("cpu", init_scale=2.0**12), wrap(optimizer), 0
    while optimizer.epoch < 3:
        scaler.scale(model(next(batches))).backward()
        steps += 1
        if steps % 3 == 0:
            model.hidden.bias.grad[0] = torch.inf
        if unscale_first:
            scaler.unscale_(wrapper)
        scaler.step(wrapper)
        scaler.update()
    assert_is_sgd(original, model, optimizer)


def test_a_scaler_that_is_disabled_may_be_given_one_too(office):
    original, model, optimizer, batches = begin(office)
    scaler = torch.amp.GradScaler("cpu", enabled=False)
    while optimizer.epoch < 2:
        scaler.scale(model(next(batches))).backward()
        scaler.step(Forwarding(optimizer))
    assert_is_sgd(original, model, optimizer)


def test_after_an_interrupt_behind_a_wrapper_that_forwards_nothing_the_next_gradient_is_unscaled(office):
    original, model, optimizer, batches = begin(office)
    scaler = torch.amp.GradScaler("cpu", init_scale=2.0**4)
    wrapper = SimpleNamespace(param_groups=optimizer.param_groups, step=optimizer.step)

    def interrupt(*_):
        hook.remove()
        raise KeyboardInterrupt

    hook = optimizer.register_step_post_hook(interrupt)
    while optimizer.epoch < 3:
        with suppress(KeyboardInterrupt):
            scaler.scale(model(next(batches))).backward()
            scaler.step(wrapper)
            scaler.update()
    assert_is_sgd(original, model, optimizer)


def test_so_it_is_if_the_interrupt_came_in_the_wrappers_own_code(office):
    original, model, optimizer, batches = begin(office)
    scaler, interrupts = torch.amp.GradScaler("cpu", init_scale=2.0**4), [KeyboardInterrupt]

    def step():
        optimizer.step()
        if interrupts:
            raise interrupts.pop()

    wrapper = SimpleNamespace(param_groups=optimizer.param_groups, step=step)
    while optimizer.epoch < 3:
        try:
            scaler.scale(model(next(batches))).backward()
            scaler.step(wrapper)
            scaler.update()
        except KeyboardInterrupt:
            optimizer.zero_grad()
    assert_is_sgd(original, model, optimizer)


@pytest.mark.parametrize("interrupted", [{0}, {2}, {2, 3}], ids=["first", "later", "twice"])
def test_and_if_it_came_before_the_wrapper_had_passed_the_step_on(office, interrupted):
    original, model, optimizer, batches = begin(office)
    scaler, calls = torch.amp.GradScaler("cpu", init_scale=2.0**4), iter(range(10**6))

    def step():
        if next(calls) in interrupted:
            raise KeyboardInterrupt
        optimizer.step()

    wrapper = SimpleNamespace(param_groups=optimizer.param_groups, step=step)
    while optimizer.epoch < 3:
        try:
            scaler.scale(model(next(batches))).backward()
            scaler.step(wrapper)
            scaler.update()
        except KeyboardInterrupt:
            optimizer.skip()
    assert_is_sgd(original, model, optimizer)


@pytest.mark.parametrize("interrupted", [0, 3])
def test_and_if_it_came_after_the_loop_itself_had_unscaled(office, interrupted):
    original, model, optimizer, batches = begin(office)
    scaler, count = torch.amp.GradScaler("cpu", init_scale=2.0**4), 0
    while optimizer.epoch < 3:
        scaler.scale(model(next(batches))).backward()
        if count == interrupted:
            scaler.unscale_(optimizer)
            optimizer.skip()
        else:
            scaler.step(optimizer)
            scaler.update()
        count += 1
    assert_is_sgd(original, model, optimizer)


@pytest.mark.parametrize("interrupted", [0, 1, 4, 5])
@pytest.mark.parametrize("in_turn", [True, False])
def test_and_if_the_last_step_was_another_scalers(office, in_turn, interrupted):
    original, model, optimizer, batches = begin(office)
    wrapper, scalers = SimpleNamespace(param_groups=optimizer.param_groups, step=optimizer.step), {}
    for count in range(50):
        key = count % 2 if in_turn else count // 4
        if key not in scalers:
            scalers = (scalers if in_turn else {}) | {key: torch.amp.GradScaler("cpu", init_scale=2.0**4)}
        try:
            scalers[key].scale(model(next(batches))).backward()
            if count == interrupted:
                scalers[key].unscale_(wrapper)
                raise KeyboardInterrupt
            scalers[key].step(wrapper)
            scalers[key].update()
        except KeyboardInterrupt:
            optimizer.zero_grad()
            optimizer.skip()
        if count > interrupted + 2 and optimizer.epoch >= 3:
            break
    assert_is_sgd(original, model, optimizer)


def test_a_loop_may_make_a_new_scaler_for_each_batch(office):
    original, model, optimizer, batches = begin(office)
    wrapper = SimpleNamespace(param_groups=optimizer.param_groups, step=optimizer.step)
    for _ in range(50):
        scaler = torch.amp.GradScaler("cpu", init_scale=2.0**4)
        scaler.scale(model(next(batches))).backward()
        scaler.step(wrapper)
        if optimizer.epoch >= 3:
            break
    assert_is_sgd(original, model, optimizer)


def test_a_step_is_dropped_if_an_interrupt_has_cost_it_one_of_its_batches(office):
    original, model, optimizer, batches = begin(office)
    interrupts = [KeyboardInterrupt]
    while optimizer.epoch < 3:
        for _ in range(2):
            try:
                (model(next(batches)) / 2).backward()
                if interrupts:
                    raise interrupts.pop()
            except KeyboardInterrupt:
                optimizer.zero_grad()
        optimizer.step(batches=2)
    assert_is_sgd(original, model, optimizer)


def test_a_sampler_that_has_been_replaced_gives_no_rows(office):
    _, _, optimizer, _ = begin(office)
    one, other = optimizer.sampler(DATA, 4), optimizer.sampler(DATA, 4)
    with pytest.raises(swarmstep.DataSetError, match="replaced"):
        next(zip(one, other, strict=True))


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


def test_a_scale_that_an_interrupt_has_left_on_a_wrapper_is_not_divided_by(office):
    original, model, optimizer, batches = begin(office)
    scaler, wrapper = torch.amp.GradScaler("cpu", init_scale=2.0**12), Forwarding(optimizer)
    while optimizer.epoch < 3:
        wrapper.grad_scale = torch.tensor(2.0**12)
        scaler.scale(model(next(batches))).backward()
        scaler.unscale_(wrapper)
        scaler.step(wrapper)
        scaler.update()
    assert_is_sgd(original, model, optimizer)


def test_a_wrapper_that_has_copied_the_optimizer_tells_the_models_epoch(office):
    _, model, optimizer, batches = begin(office)
    wrapper = Posing(optimizer)
    vars(wrapper).update(vars(optimizer))
    while optimizer.epoch < 2:
        model(next(batches)).backward()
        wrapper.step()
    assert (wrapper.epoch, wrapper.state_hash) == (optimizer.epoch, optimizer.state_hash)


def test_a_wrapper_that_inherits_skip_and_sampler_goes_on_telling_the_models_epoch(office):
    original, model, optimizer, _ = begin(office)
    wrapper = Posing(optimizer)
    batches = iter(DataLoader(DATA, batch_sampler=wrapper.sampler(DATA, 4)))
    next(batches), wrapper.skip()
    while optimizer.epoch < 3:
        model(next(batches)).backward()
        wrapper.step()
    assert (wrapper.epoch, wrapper.state_hash) == (optimizer.epoch, optimizer.state_hash)
    assert_is_sgd(original, model, optimizer)


def test_a_loop_inside_bf16_autocast_always_computes_on_the_newest_parameters(office):
    """Each step is redone in bf16 from the parameters before it, as steps this large magnify any other rounding."""
    original, model, optimizer, _ = begin(office)
    batches, states, drawn = iter(optimizer.sampler(DATA, 4)), {}, set()
    with torch.autocast("cpu", torch.bfloat16):
        while optimizer.epoch < 3:
            rows = next(batches)
            drawn.add((optimizer.state_hash, tuple(rows)))
            states[optimizer.state_hash] = fresh = copy.deepcopy(model)
            loss = model(DATA[rows])
            assert loss == fresh(DATA[rows])
            loss.backward()
            optimizer.step(loss=loss)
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
        model(next(batches)).backward()
        optimizer.step()
    assert model.hidden.weight.dtype == torch.float64 and not model.hidden.weight.is_contiguous()
    assert_is_sgd(original, model, optimizer)


def test_parameters_are_written_only_when_the_state_has_changed(office):
    _, model, optimizer, batches = begin(office)
    steps = Counter()
    while optimizer.epoch < 2:
        model(next(batches)).backward()
        version, state = model.hidden.weight._version, optimizer.state_hash
        optimizer.step()
        steps[model.hidden.weight._version != version, optimizer.state_hash != state] += 1
        assert not model.hidden.weight.grad.any()
    assert set(steps) == {(True, True), (False, False)}


def test_parameters_stand_still_between_steps_while_the_swarm_moves_on(office):
    office.init(Net())
    first = office.first()
    office.keep_busy(first)
    optimizer = office.join("ann", first.address, model := Net())
    epoch, before = optimizer.epoch, copy.deepcopy(model)
    wait_until(lambda: optimizer.status()["epoch"] > epoch + 2)
    assert_same_parameters(model, before, atol=0)
    model(DATA[:4]).backward()
    optimizer.step(samples=4)
    assert optimizer.epoch > epoch and not torch.equal(model.unused, before.unused)


def test_a_gradient_of_parameters_that_the_loop_has_changed_is_not_counted(office):
    original, model, optimizer, batches = begin(office)
    model.load_state_dict(Net().state_dict() | {"shift": model.shift})
    model(next(batches)).backward()
    with pytest.warns(UserWarning, match="restored"):
        optimizer.step()
    assert_same_parameters(model, original, atol=0)
    while optimizer.epoch < 1:
        model(next(batches)).backward()
        optimizer.step()
    assert_is_sgd(original, model, optimizer)


def test_a_scheduler_changes_nothing_and_param_groups_show_the_runs_rate(office):
    original, model, optimizer, batches = begin(office, ADAMW + "[schedule]\nwarmup_epochs = 10\n")
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    with pytest.warns(UserWarning, match="has no effect"):
        while optimizer.epoch < 3:
            model(next(batches)).backward()
            optimizer.step()
            assert optimizer.param_groups[0]["lr"] == pytest.approx(0.001 * (optimizer.epoch + 1))
            scheduler.step()
    trained = [parameter for parameter in original.parameters() if parameter.requires_grad]
    reference = torch.optim.AdamW(trained, eps=1e-6, weight_decay=0.1)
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
        model(next(batches)).backward()
        optimizer.step()
    optimizer.close()
    command("export", office.folder / "model.safetensors", "--dir", office.first_folder, "--offline")
    loaded = Net()
    loaded.load_state_dict(load_file(office.folder / "model.safetensors"))
    assert_same_parameters(loaded, model, atol=0)
