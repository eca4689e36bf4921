"""Programs that are sound but unusual train rightly: wrapped models, odd rows, schedules and shared memory."""

import functools
import warnings
from contextlib import suppress

import pytest
import swarmstep
import torch
from losses import POINTS, TEXTS, causal, classes, counted, gpt2, mlp, pad
from peft import LoraConfig, get_peft_model
from runs import KnownIssue, wait_until
from swarmstep.model.checksums import Checksums
from swarmstep.training import probe, reference, soundness
from swarmstep.training.objective import is_experimenting
from test_gradient_hooks import Module
from test_users_parts import programs  # noqa: F401
from torch import nn
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader, Dataset, default_collate

TABLE = torch.randn(256, 4, generator=torch.Generator().manual_seed(0))


@pytest.fixture(autouse=True)
def seeded(monkeypatch):
    probe.chance.seed(0)
    torch.manual_seed(0)
    monkeypatch.setattr(reference, "TRIALS", 1)


def join(office, model, data, *tables, **keys):
    office.init(model, *tables, rows=len(data), **keys)
    return office.first(model)


def squares(model, batch):
    return (model(batch) - 1).square().mean(), len(batch)


def test_a_row_whose_gradient_is_never_finite_leaves_the_loss_scale_alone(office):
    def loss(model, batch):
        mean = model(batch).square().sum(1).sqrt().mean()
        mean.register_hook(lambda it: scales.append(float(it)))
        return mean, len(batch)

    scales, data = [], TABLE.index_fill(0, torch.tensor(7), 0.0)
    next(join(office, nn.Linear(4, 2, bias=False), data).minimize(loss, data, 8, loss_scale=65536))
    assert scales[-1] == 65536


def test_a_pretrained_model_inside_peft_is_trained_in_training_mode(office):
    model = get_peft_model(gpt2().eval(), LoraConfig(r=2, target_modules=["c_attn"], fan_in_fan_out=True))
    next(join(office, model, TEXTS).minimize(causal, TEXTS, 2, collate=pad))
    assert all(it.training for it in model.modules())


def test_so_is_one_inside_a_wrapper_after_each_evaluation_but_no_frozen_teacher(office):
    student, teacher = (nn.Sequential(nn.Linear(4, 4), nn.Dropout()).eval() for _ in range(2))
    model = nn.ModuleDict({"student": student, "teacher": teacher.requires_grad_(False)})
    batches = join(office, model, TABLE).minimize(lambda _, it: squares(student, it), TABLE, 8)
    for evaluated in (student, model):
        next(batches)
        assert student[1].training and not teacher[1].training
        evaluated.eval()


def pretrained():
    return type("Pretrained", (nn.Sequential,), {"from_pretrained": None})(nn.Linear(4, 4), nn.BatchNorm1d(4)).eval()


def test_a_wrappers_own_train_keeps_a_part_in_eval_mode(office):
    class Wrapper(nn.Sequential):
        def train(self, mode=True):
            super().train(mode)
            self[0].eval()
            return self

    model = Wrapper(pretrained(), nn.Dropout())
    batches = join(office, model, TABLE).minimize(squares, TABLE, 8)
    for _ in range(2):
        next(batches)
        assert model[1].training and not model[0][1].training and not model[0][1].running_mean.any()
        model.eval()


def test_a_teacher_that_is_not_frozen_and_gets_no_gradient_stays_in_eval_mode(office):
    model = nn.ModuleDict({"student": nn.Linear(4, 4), "teacher": pretrained()})

    def loss(model, batch):
        with torch.no_grad():
            target = model.teacher(batch)
        return (model.student(batch) - target).square().mean(), len(batch)

    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        batches = join(office, model, TABLE).minimize(loss, TABLE, 8)
        next(batches), next(batches)
    assert not model.teacher[1].training and not model.teacher[1].running_mean.any()


def test_a_model_with_reentrant_checkpointing_is_no_teacher(office):
    model = nn.ModuleDict({"student": nn.Sequential(nn.Linear(4, 4), nn.Dropout()).eval()})

    def loss(model, batch):
        return squares(lambda it: checkpoint(model.student, it.requires_grad_(), use_reentrant=True), batch.clone())

    next(join(office, model, TABLE).minimize(loss, TABLE, 8))
    assert model.student[1].training


def test_what_a_loss_sets_in_its_first_epochs_does_not_come_back(office, monkeypatch):
    def loss(model, batch, epoch):
        if epoch <= 1:
            model.weight_of_loss = float(epoch)
        if not is_experimenting() and epoch > 1:
            weights.append(model.weight_of_loss)
        return squares(model, batch)[0] * (1 + model.weight_of_loss), len(batch)

    monkeypatch.setattr(soundness, "FEWEST_BATCHES_PER_TEST", 1)
    monkeypatch.setattr(soundness.Soundness, "_time_for_next", lambda *_: 0.0)
    model, weights = nn.Linear(4, 1), []
    model.weight_of_loss, optimizer = 1.0, join(office, model, TABLE)
    for again in loss, functools.partial(loss):
        for _ in optimizer.minimize(again, TABLE, 8):
            if len(weights) >= (4 if again is loss else 8):
                break
    assert set(weights) == {1.0}


def test_a_loss_with_a_guard_that_made_up_weights_trip_is_not_refused(office):
    def loss(model, batch):
        if not (model.cuts.diff() > 0).all():
            raise Exception("the cut points have crossed")
        return squares(model, batch + model.cuts)

    model = nn.Linear(4, 1)
    model.cuts = nn.Parameter(torch.linspace(-2, 2, 4))
    with pytest.warns(UserWarning, match="fails on made-up weights"):
        assert next(join(office, model, TABLE).minimize(loss, TABLE, 8)) is not None


def test_averaged_tensors_that_came_with_a_checkpoint_are_restored_with_its_parameters(office):
    model = nn.ModuleDict({"online": nn.Linear(4, 1), "target": nn.Linear(4, 1).requires_grad_(False)})
    optimizer, first = join(office, model, TABLE, averaged=["target.*"]), model.target.bias.clone()
    model.load_state_dict({name: it + 1 for name, it in model.state_dict().items()})
    with pytest.warns(UserWarning, match="they are restored"):
        batches = optimizer.minimize(lambda it, batch: squares(it.online, batch), TABLE, 8)
    while optimizer.epoch < 2:
        next(batches)
    assert torch.equal(model.target.bias, first)


class Rescaling(nn.Linear):
    """As RWKV, it halves its weights for an evaluation."""

    is_halved = False

    def forward(self, x):
        if self.is_halved == self.training:
            self.weight.data *= 2 if self.training else 0.5
            self.is_halved = not self.training
        self.last_bias = self.bias.detach().clone()
        return super().forward(x)


def test_a_batch_that_takes_an_evaluations_edit_back_has_the_trainers_own_weights(office):
    adam = '[optimizer]\nkind = "adamw"\nlr = 0.01\n'
    model, data = Rescaling(4, 1), TABLE.repeat(8, 1)
    optimizer = join(office, model, data, adam, target_samples=256, local_steps=16)
    batches = optimizer.minimize(squares, data, 8)
    while not optimizer.local_steps_taken:
        next(batches)
    model.eval()(TABLE)
    next(batches)
    assert optimizer.epoch == 0 and not optimizer.status()["drop_reasons"]
    assert not torch.equal(model.last_bias, model.bias)


@pytest.mark.parametrize("size", [8, 1 << 14])
def test_checksums_follow_a_tensor_into_shared_memory(size):
    sums = Checksums([tensor := torch.rand(size)])
    tensor.share_memory_()
    assert not sums.differ()
    tensor[3] += 1
    assert sums.differ()


def undeclared(function):
    return lambda *arguments, **keywords: function(*arguments, **keywords)


@pytest.mark.parametrize("wrap", [lambda it: it, functools.partial, lambda it: undeclared(it.forward)])
def test_a_loss_that_is_a_module_or_is_wrapped_gets_the_epoch(office, wrap):
    class Loss(nn.Module):
        def forward(self, model, batch, epoch=0):
            self.epoch = epoch
            return squares(model, batch)

    optimizer, loss = join(office, nn.Linear(4, 1), TABLE), Loss()
    batches = optimizer.minimize(wrap(loss), TABLE, 8)
    while optimizer.epoch < 2:
        next(batches)
    next(batches)
    assert loss.epoch == 2
    next(optimizer.minimize(undeclared(squares), TABLE, 8))


def scheduled(weight, begins, model, batch, epoch):
    return squares(model, batch)[0] + weight * (epoch >= begins) * model(batch).sin().mean(), len(batch)


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 2356")
@pytest.mark.parametrize(("ours", "theirs", "begins"), [(4, 1, 3), (0, 1, 5000), (1, 0, 100)])
def test_a_term_that_begins_later_is_compared_with_the_organisers(office, ours, theirs, begins):
    model, loss = nn.Linear(4, 4), functools.partial(scheduled, theirs, begins)
    swarmstep.save_fingerprint(TABLE, office.folder / "rows.json", model=model, loss=loss)
    optimizer = join(office, model, TABLE, fingerprint="rows.json")
    with suppress(swarmstep.LossError):
        optimizer.minimize(functools.partial(scheduled, ours, begins), TABLE, 8)
        raise KnownIssue
    next(optimizer.minimize(loss, TABLE, 8))


def test_the_checks_set_off_no_switch_that_is_meant_for_a_later_epoch(office):
    def loss(model, batch, epoch):
        if epoch >= 5:
            switches.add("late")
        return squares(model, batch)

    model, switches = nn.Linear(4, 1), set()
    swarmstep.save_fingerprint(TABLE, office.folder / "rows.json", model=model, loss=loss)
    next(join(office, model, TABLE, fingerprint="rows.json").minimize(loss, TABLE, 8))
    assert not switches


def test_a_schedule_may_end_with_the_run(office):
    def loss(model, batch, epoch):
        return [1.0, 2.0][epoch] * squares(model, batch)[0], len(batch)

    with warnings.catch_warnings():
        warnings.simplefilter("error")
        next(join(office, nn.Linear(4, 1), TABLE).minimize(loss, TABLE, 8))


def test_restore_after_an_interrupted_wait_loads_the_newest_state(office, monkeypatch):
    def interrupted(*_):
        raise KeyboardInterrupt

    office.init(nn.Linear(4, 1))
    office.keep_busy(other := office.first())
    optimizer = office.join("ben", other.address, nn.Linear(4, 1), vote=False)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(optimizer, "_await_turn", interrupted)
        optimizer.restore()
    newest = optimizer.status()["epoch"] + 8
    wait_until(lambda: optimizer.status()["epoch"] > newest)
    optimizer.restore()
    assert optimizer.epoch >= newest


class Rows(Dataset):
    def __init__(self, row):
        self.row = row

    def __len__(self):
        return len(TABLE)

    def __getitem__(self, at):
        return self.row(at)


@pytest.mark.parametrize("workers", [0, 1])
def test_collate_may_filter_out_unreadable_rows(office, workers):
    def collate(rows):
        return default_collate([it for it in rows if it is not None])

    data = Rows(lambda at: None if at % 4 == 1 else TABLE[at])
    batches = join(office, nn.Linear(4, 1), data).minimize(squares, data, 32, collate=collate, num_workers=workers)
    assert next(batches).isfinite()


def test_a_collate_that_always_fails_raises_its_own_error(office):
    with pytest.raises(ZeroDivisionError):
        join(office, mlp(), POINTS).minimize(counted(classes), POINTS, 8, collate=lambda _: 1 / 0)


class Taking(Module):
    def training_step(self, batch):
        return super().training_step(batch["x"] if isinstance(batch, dict) else batch)


def test_a_data_set_may_give_whole_batches_and_each_row_counts(office, programs):  # noqa: F811
    class Batches(Rows):
        def __getitems__(self, numbers):
            return {"x": TABLE[numbers]}

    office.init(module := Taking(), rows=len(TABLE))
    trainer = programs.lightning(until_epoch=2, max_epochs=-1)
    trainer.fit(module, DataLoader(Batches(TABLE.__getitem__), 8, collate_fn=lambda it: it))
    shares = [it for seal in trainer.swarm.seals() for it in seal.contributions]
    assert shares and all(it.weight in (None, sum(len(span.ids) for span in it.spans)) for it in shares)


@pytest.mark.parametrize("row", [lambda at: TABLE[-1 - at], lambda at: {"x": TABLE[-1 - at]}])
def test_a_framework_refuses_a_data_set_that_shuffles_the_runs_rows(office, programs, row):  # noqa: F811
    swarmstep.save_fingerprint(TABLE, office.folder / "rows.json")
    office.init(module := Taking(), rows=len(TABLE), fingerprint="rows.json")
    with pytest.raises(swarmstep.DataSetError, match="rows would count twice"):
        programs.lightning(max_steps=4, rows=TABLE).fit(module, DataLoader(Rows(row), 8))


def test_with_the_checks_off_a_framework_takes_the_first_count_that_its_loss_shows(office, programs):  # noqa: F811
    office.init(module := Module(), rows=len(TABLE), loss_tolerance=1.0)
    (trainer := programs.lightning(until_epoch=1, max_epochs=-1)).fit(module, DataLoader(TABLE, 8))
    assert trainer.swarm.epoch >= 1


def test_a_gradient_of_one_column_does_not_cancel_in_the_checks(office):
    def loss(model, batch):
        return (model(batch)[:, 0] * (counts := 1 + batch % 3)).sum() / counts.sum(), counts.sum()

    optimizer = join(office, nn.Embedding(4096, 1), data := torch.arange(4096))
    for _ in range(60):
        optimizer.minimize(functools.partial(loss), data, 8)
