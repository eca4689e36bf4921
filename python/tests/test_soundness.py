"""A gradient that is proved counts whatever its size, and a machine that computes wrongly leaves itself out."""

import itertools
import warnings
from contextlib import nullcontext

import numpy as np
import pytest
import torch
from runs import KnownIssue, wait_until
from swarmstep.training import learner, soundness
from swarmstep.training.learner import Learner
from swarmstep.training.objective import is_experimenting
from test_cards import card  # noqa: F401
from test_epoch_contents import start_training, warnings_of
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode

ROWS = 4096
DATA = torch.randn(ROWS, 9, generator=torch.Generator().manual_seed(0))
STILL = '[optimizer]\nkind = "sgd"\nlr = 1e-9\n'
FAULTY = "this machine computes wrongly"

pytestmark = pytest.mark.filterwarnings(f"error:{FAULTY}")


def network():
    return nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Dropout(0.3), nn.Tanh(), nn.Linear(16, 1))


def squares(model, batch):
    batch = batch.to(next(model.parameters()).dtype)
    return (model(batch[:, :8]) - batch[:, 8:]).float().square().mean(), len(batch)


class Machine:
    """A trainer whose loss, gradient and labels can be scaled, and whose proofs are noted."""

    def __init__(self, optimizer, data=DATA, context=nullcontext):
        self.forward = self.backward = self.passing = self.labels = 1.0
        self.context, self.optimizer, self.proofs, finish = context, optimizer, [], optimizer._finish
        optimizer._finish = lambda *given: (self.proofs.append(given[3]), finish(*given))[1]
        self.batches = optimizer.minimize(self.loss, data, 8, collate=self.collate)

    def collate(self, rows):
        return {"rows": torch.stack(rows), "is_hard": not is_experimenting()}

    def loss(self, model, batch):
        labels = self.labels if batch.pop("is_hard") else 1.0
        with self.context():
            mean, count = squares(model, batch["rows"] * torch.tensor([1.0] * 8 + [labels]))
        if mean.requires_grad:
            mean.register_hook(lambda it: it * self.backward * (1.0 if is_experimenting() else self.passing))
        return mean * self.forward, count

    def step(self, **scales):
        """Whether a batch is handed in, and whether it is proved."""
        vars(self).update(scales)
        return next(self.batches) is not None, self.proofs[-1]


@pytest.fixture
def tested_before_each_batch(monkeypatch):
    monkeypatch.setattr(learner, "TIME_PER_TRIAL", 0)
    monkeypatch.setattr(soundness, "LEAST_TIME_PER_TEST_S", 0)
    monkeypatch.setattr(soundness, "FEWEST_BATCHES_PER_TEST", 0)


@pytest.fixture
def tested_only_for_cause(monkeypatch):
    monkeypatch.setattr(soundness, "LEAST_TIME_PER_TEST_S", 1e9)


def alone(office, dtype=torch.float32, **more):
    office.init(network(), STILL, rows=ROWS, gradient_limit=1e9)
    return Machine(office.first(network().to(dtype)), **more)


def test_gradients_a_thousand_times_the_others_count_from_the_first_on_if_they_are_proved(office):
    office.init(model := nn.Linear(8, 1), STILL, rows=ROWS, target_samples=64)
    first = office.first()
    seals = start_training(office, first, lambda peer: np.full(peer.run.size, 1e-4, np.float32), 0.2)
    wait_until(lambda: any(seal.contributions for seal in seals))
    ada = office.join("ada", first.address, model)
    batches = ada.minimize(squares, DATA, 8)

    def has_counted():
        next(batches)
        assert not warnings_of(ada, "outlying_gradients")
        return ada.status()["samples_counted"] >= 256

    wait_until(has_counted)


@pytest.mark.parametrize("precision", ["float32", "bfloat16", "autocast"])
def test_a_sound_machine_proves_every_batch_and_rare_hard_ones_too(office, tested_before_each_batch, precision):
    context = (lambda: torch.autocast("cpu", torch.bfloat16)) if precision == "autocast" else nullcontext
    machine = alone(office, torch.bfloat16 if precision == "bfloat16" else torch.float32, context=context)
    assert {machine.step(labels=it) for it in [*[1] * 10, 100, *[1] * 10, 1000, 1]} == {(True, True)}


def test_a_proof_leaves_the_gradient_the_statistics_and_the_noise_as_they_were(office, monkeypatch):
    office.init(
        model := nn.Sequential(nn.InstanceNorm1d(1, track_running_stats=True), nn.Dropout(0.5), nn.Linear(8, 1))
    )
    optimizer, seen, calls = office.first(model), [], []

    def loss(model, batch):
        mean = model(batch[:, None, :8]).square().mean()
        calls.append((is_experimenting(), len(batch)))
        if not is_experimenting():
            seen.append((torch.autograd.grad(mean, model[2].weight, retain_graph=True)[0], torch.get_rng_state()))
            seen.append(model[0].running_mean.clone())
        return mean, len(batch)

    def finish(*given):
        (gradient, noise), statistics = seen
        assert (
            given[3]
            and calls[-1] == (True, 8)
            and int(*[it.notes[0] for it in optimizer._local._averaged._calls.values()]) == 1
        )
        assert torch.equal(model[2].weight.grad, gradient) and torch.equal(torch.get_rng_state(), noise)
        assert torch.equal(model[0].running_mean, statistics)
        return type(optimizer)._finish(optimizer, *given)

    optimizer._finish = finish
    batches = optimizer.minimize(loss, iter(DATA), 8)
    monkeypatch.setattr(soundness, "MOST_GROWTH", 0)
    assert next(batches) is not None


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("fault", [2.0, 0.5])
def test_a_machine_that_scales_its_gradients_leaves_itself_out_until_it_is_sound_though_it_is_alone(
    office, tested_before_each_batch, dtype, fault
):
    machine = alone(office, dtype)
    assert machine.step() == (True, True)
    with pytest.warns(match=FAULTY):
        assert {machine.step(backward=fault) for _ in range(5)} == {(False, False)}
    assert machine.optimizer.epoch == 0
    assert machine.step(backward=1.0) == (True, True)


def test_the_first_gradient_of_a_large_lasting_fault_is_left_out(office, tested_only_for_cause):
    machine = alone(office)
    assert machine.step() == (True, True)
    with pytest.warns(match=FAULTY):
        assert machine.step(backward=1000.0) == (False, False)


@pytest.mark.parametrize("fault", ["passing", "forward"])
def test_a_passing_fault_or_a_changed_loss_has_no_proof_and_is_left_to_the_rule_on_norms(
    office, tested_only_for_cause, fault
):
    machine = alone(office)
    assert machine.step() == (True, True)
    assert {machine.step(**{fault: 1000.0}) for _ in range(3)} == {(True, False)}


@pytest.mark.xfail(raises=KnownIssue, reason="WRONG 450", strict=True)
def test_a_small_fault_is_left_out_before_the_machines_next_test(office, tested_only_for_cause):
    machine = alone(office)
    assert machine.step() == (True, True)
    if machine.step(backward=0.5)[0]:
        raise KnownIssue("it counts until then")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="LATE 2266")
def test_a_loop_that_ramps_a_reversal_is_not_taken_for_a_faulty_machine(office, tested_before_each_batch):
    machine = alone(office)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        if not all(machine.step(backward=1.05**step)[0] for step in range(20)):
            raise KnownIssue


class WrongProducts(TorchDispatchMode):
    def __torch_dispatch__(self, function, _types, arguments=(), keywords=None):
        result = function(*arguments, **keywords or {})
        return 2 * result if function in (torch.ops.aten.mm.default, torch.ops.aten.matmul.default) else result


def test_a_machine_that_has_always_multiplied_wrongly_leaves_itself_out_of_a_job(office):
    office.init(model := nn.Linear(8, 1), rows=ROWS)
    batches = Learner(office.first(model), squares, DATA, 8, experiments=False).train()
    with WrongProducts(), pytest.warns(match=FAULTY):
        assert list(itertools.islice(batches, 3)) == [None] * 3
    assert next(batches) is not None


@pytest.mark.parametrize(("scale", "is_proved"), [(1.0, True), (1000.0, False)])
def test_a_stream_is_proved_however_hard_its_rows_are_unless_they_have_another_scale(office, scale, is_proved):
    # The model fits the first trainer's rows, and is far from fitting the second's.
    nn.init.zeros_((model := nn.Linear(8, 1)).bias)
    office.init(model, STILL)
    inputs = DATA[:, :8].sign()
    easy = torch.cat([inputs, model(inputs).detach() + 1e-4], 1)
    first = Machine(office.first(model), iter(easy))
    wait_until(lambda: first.step() and first.optimizer.epoch)
    hard = scale * easy * torch.tensor([1.0] * 8 + [-1.0])
    ada = Machine(office.join("ada", first.optimizer.address, nn.Linear(8, 1)), iter(hard))
    assert ada.step() == (True, is_proved)


def test_a_card_that_tells_of_a_large_batch_too_late_proves_the_next(office, tested_only_for_cause, card):  # noqa: F811
    if card.place.type != "cpu":
        pytest.skip("the loss is for the stand-in")
    machine = alone(office)
    for scales, is_proved in [({"passing": 1e-3}, True), ({"passing": 1.0, "labels": 1000}, False)]:
        _, unjudged = machine.step(**scales)
        assert unjudged.is_proved(float(unjudged.length)) == is_proved
    assert machine.step() == (True, True)
