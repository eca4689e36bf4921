"""A run with local steps takes the steps of a plain reference, and its users see only the swarm's states."""

import copy
import gc
import io
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from itertools import count, islice

import numpy as np
import pytest
import swarmstep
import torch
from local_reference import (
    BATCH,
    KEYS,
    ROWS,
    STEPS,
    TARGET,
    TEXT,
    Record,
    assert_is_the_reference,
    fix_the_pace,
    network,
    tables,
    tokens_loss,
)
from runs import command, wait_until
from safetensors.torch import load_file
from swarmstep.model.local_model import LocalModel
from swarmstep.training import inner
from swarmstep.training.local_steps import LocalSteps
from swarmstep.training.objective import is_experimenting
from swarmstep.training.pace import Pace, fitted
from torch import nn

pytestmark = pytest.mark.filterwarnings("error:.*(restored|dropped|not reported)")
PLAIN_ADAM = "[optimizer]\nlr = 0.01\nweight_decay = 0\nouter_lr = 1\nouter_momentum = 0\n"


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


def alone(office, model=None, kind="muon", **keys):
    office.init(model := model or network(), tables(kind), **KEYS | keys)
    return Record(office.first(model), model)


def are_equal(model, state):
    return all(torch.equal(it, state[name]) for name, it in model.named_parameters())


@pytest.mark.parametrize("kind", ["muon", "adamw"])
def test_one_peer_takes_the_references_steps(office, monkeypatch, kind):
    fix_the_pace(monkeypatch)
    (record := alone(office, kind=kind)).train(6)
    assert_is_the_reference([record])


@pytest.mark.parametrize("kind", ["muon", "adamw"])
def test_an_empty_parameter_does_not_hinder_the_steps(office, kind):
    (model := network())[1].register_parameter("shows_the_device", nn.Parameter(torch.empty(0)))
    (record := alone(office, model, kind)).train(2)
    assert not torch.equal(record.states[0]["3.weight"], record.states[2]["3.weight"])


def test_an_epoch_that_ends_in_mid_step_has_all_its_batches(office, monkeypatch):
    fix_the_pace(monkeypatch)
    (record := alone(office, target_samples=TARGET + BATCH)).train(5)
    assert {seal.samples for seal in assert_is_the_reference([record])} >= {TARGET + BATCH}


def test_uneven_peers_with_second_cuts_and_missed_epochs_take_the_references_steps(office, monkeypatch):
    fix_the_pace(monkeypatch)
    office.init(model := network(), tables(outer_momentum=0), **KEYS | {"target_samples": 96})
    records = [Record(first := office.first(model), model)]
    for name in "ab":
        records.append(Record(office.join(name, first.address, model := network()), model))
    done, chance = threading.Event(), np.random.default_rng(0)

    def is_varied():
        seals = [seal for it in records for seal in list(it.seals.values())]
        has_top_up = any(len({it.peer for it in seal.contributions}) < len(seal.contributions) for seal in seals)
        has_missed = any(
            tag in it.seals and all(one.peer != it.optimizer.key for one in it.seals[tag].contributions)
            for it in records
            for tag in list(it.batches)
        )
        return has_top_up and has_missed and first.epoch > 8

    def train(record, pause_s):
        def between():
            # A peer that stalls now and then makes the others top up.
            time.sleep(2.5 if record is records[2] and chance.random() < 0.1 else pause_s)
            if done.is_set():
                raise StopIteration

        with suppress(StopIteration, swarmstep.StoppedError):
            record.train(math.inf, between)

    with ThreadPoolExecutor() as pool:
        work = [pool.submit(train, *it) for it in zip(records, [0.05, 0.1, 0.02], strict=True)]
        try:
            wait_until(lambda: is_varied() or any(it.done() for it in work))
            # What they do later is left out.
            last = first.epoch
        finally:
            done.set()
            for it in records:
                it.optimizer.close()
    for it, record in zip(work, records, strict=True):
        it.result()
        record.states = {epoch: state for epoch, state in record.states.items() if epoch <= last}
    assert_is_the_reference(records, outer_momentum=0)


def test_a_trainers_contributions_to_one_epoch_add_up_to_its_whole_movement(office, monkeypatch):
    """Beside helpers a new trainer cuts at its seat's share, and then tops up."""
    fix_the_pace(monkeypatch)
    record = alone(office, target_samples=96)
    for name in "ab":
        office.join(name, record.optimizer.address)
    stalls = count()
    while not any(len(it.contributions) > 1 for it in record.seals.values()):
        record.train(record.optimizer.epoch + 1, lambda: time.sleep(1.5 if next(stalls) % 10 == 9 else 0))
    for epoch, seal in record.seals.items():
        spans = tuple(span for it in seal.contributions for span in it.spans)
        record.seals[epoch] = replace(seal, contributions=[replace(it, spans=spans) for it in seal.contributions[:1]])
    assert_is_the_reference([record])


def test_muon_holds_a_matrix_that_has_no_gradient_however_long_that_lasts():
    group = {"momentum": 0.5, "matrix": (4, 4), "transposed": False}
    rule, gradient, sizes = inner.Muon(group, torch.zeros(32), (2, 4, 4)), torch.randn(32), []
    for _ in range(160):
        rule.begin()
        rule.add(gradient, 1.0)
        sizes.append(rule.direction(1.0, is_taken=True).view(2, 16).norm(dim=1))
        gradient[:16] = 0
    idle, busy = torch.stack(sizes).T
    assert idle[0] > 1 and idle[1:].eq(0).all() and busy.gt(1).all()


@pytest.mark.parametrize("name", ["used", "unused"])
def test_unsound_own_weights_go_back_to_the_state_and_the_epoch_closes(office, name):
    model = nn.ParameterDict({"used": torch.zeros(4), "unused": torch.zeros(4)})
    office.init(model, PLAIN_ADAM, **KEYS)
    optimizer = office.first(model)
    offset = next(it.offset for it in optimizer.run.tensors if it.name == name)
    loop = optimizer.minimize(lambda _, at: ((model["used"] - 1).square().sum(), len(at)), ROWS, BATCH)
    with pytest.warns(UserWarning, match="dropped") as told:
        for number, _ in enumerate(islice(loop, 100)):
            if number == 2:
                optimizer._own.values[offset].fill_(math.nan)
            if optimizer.epoch:
                break
    assert sum("goes back to the swarm's state" in str(it.message) for it in told) == 1
    assert optimizer.seals()[-1].samples >= TARGET and model["used"].gt(0).all() and model["unused"].eq(0).all()


def test_between_batches_the_model_has_the_swarms_state_and_no_hooks(office, monkeypatch):
    fix_the_pace(monkeypatch)
    record, steps = alone(office), set()
    model, optimizer = record.model, record.optimizer

    def look():
        steps.add(optimizer.local_steps_taken)
        assert are_equal(model, record.states[optimizer.epoch])
        assert not nn.modules.module._global_forward_pre_hooks and not model._state_dict_pre_hooks
        optimizer.report_held_out_loss(1.0)
        if optimizer.epoch % 2:
            with torch.inference_mode(), torch.autocast("cpu"):
                optimizer.restore()

    record.train(4, look)
    assert steps >= set(range(STEPS))
    assert_is_the_reference([record])


@pytest.mark.parametrize("has_other_memory", [False, True])
def test_other_weights_that_are_evaluated_during_a_cut_never_reach_the_run(office, monkeypatch, has_other_memory):
    fix_the_pace(monkeypatch)
    record, other = alone(office, target_samples=TARGET + BATCH), network().state_dict()
    model, hand_over, cuts = record.model, LocalSteps._hand_over, []

    @contextmanager
    def swapped():
        kept = [it.detach().clone() for it in model.parameters()]
        model.load_state_dict(other)
        yield
        for it, own in zip(model.parameters(), kept, strict=True):
            it.data = own if has_other_memory else it.data.copy_(own)

    def evaluate():
        with swapped():
            model(TEXT[:2])
        record.optimizer.restore()
        assert are_equal(model, record.states[record.optimizer.epoch])

    def during_an_evaluation(*arguments):
        # A lone trainer's loop waits for its next turn meanwhile.
        with swapped():
            cuts.append(hand_over(*arguments))

    monkeypatch.setattr(LocalSteps, "_hand_over", during_an_evaluation)
    record.train(4, evaluate)
    assert len(assert_is_the_reference([record])) <= len(cuts)


@pytest.mark.parametrize("name", ["write_trained", "load_trained"])
def test_ctrl_c_while_the_weights_are_exchanged_leaves_the_swarms_state_and_costs_one_batch(office, monkeypatch, name):
    fix_the_pace(monkeypatch)
    record, whole, calls = alone(office), getattr(LocalModel, name), []

    def interrupted(local, *arguments):
        calls.append(None)
        if len(calls) != 3:
            return whole(local, *arguments)
        with monkeypatch.context() as patch, suppress(KeyError):
            patch.setattr(local, "_trained", local._trained[:2])
            whole(local, *arguments)
        raise KeyboardInterrupt

    monkeypatch.setattr(LocalModel, name, interrupted)
    with pytest.raises(KeyboardInterrupt):
        record.train(1)
    assert are_equal(record.model, record.states[0])
    record.train(2)
    assert record.optimizer.status()["drop_reasons"] == {"interrupted": 1}
    assert_is_the_reference([record])


def test_close_from_another_thread_in_mid_batch_leaves_the_swarms_state_at_once(office):
    (record := alone(office)).note_state()
    optimizer, seen = record.optimizer, []

    def loss(model, rows):
        result = tokens_loss(model, rows)
        if optimizer.local_steps_taken == 2 and not is_experimenting():
            seen.append(are_equal(model, record.states[0]))
            with ThreadPoolExecutor() as pool:
                pool.submit(optimizer.close).result()
            seen.append(are_equal(model, record.states[0]))
        return result

    with pytest.raises(swarmstep.StoppedError):
        list(optimizer.minimize(loss, ROWS, BATCH))
    assert seen == [False, True] and are_equal(record.model, record.states[0])


def test_own_weights_that_stay_in_the_model_take_the_references_steps_through_evaluations(office, monkeypatch):
    fix_the_pace(monkeypatch)
    model = network()
    model[1].weight.data = model[1].weight.data.T.contiguous().T
    record, had_own = alone(office, model), []
    (own := record.optimizer._own).may_stay = True

    def evaluate():
        had_own.append(not are_equal(model, record.states[record.optimizer.epoch]))
        if len(had_own) % 3 == 0:
            own.take_out()
            assert are_equal(model, record.states[record.optimizer.epoch])

    record.train(4, evaluate)
    assert sum(had_own) > 10
    assert_is_the_reference([record])


def saved_whole(model):
    torch.save(model, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=False)


def cast_and_called(model):
    model.double()(TEXT[:2])
    return copy.deepcopy(model.float())


@pytest.mark.parametrize("take", [saved_whole, copy.deepcopy, cast_and_called])
def test_a_copy_in_mid_epoch_is_the_swarms_state_even_after_a_cast(office, monkeypatch, take):
    fix_the_pace(monkeypatch)
    record, copies = alone(office), []
    record.train(2, lambda: copies.append((take(record.model), record.states[record.optimizer.epoch])))
    assert all(are_equal(*it) for it in copies)
    assert_is_the_reference([record])


def test_other_weights_that_are_put_in_after_a_cast_stay(office):
    record = alone(office)
    next(islice(loop := record.optimizer.minimize(tokens_loss, ROWS, BATCH), 4, None))
    record.model.double().load_state_dict(other := network().double().state_dict())
    record.model(TEXT[:2])
    assert are_equal(record.model, other)
    loop.close()


def test_a_loop_that_ends_in_mid_epoch_leaves_the_swarms_state_and_the_next_goes_on(office, monkeypatch):
    fix_the_pace(monkeypatch)
    (record := alone(office)).note_state()
    while record.optimizer.epoch < 3:
        for _ in islice(record.optimizer.minimize(record.loss, ROWS, BATCH), 3):
            record.note_state()
        assert are_equal(record.model, record.states[record.optimizer.epoch])
    assert_is_the_reference([record])


def test_a_held_out_loss_is_not_reported_from_within_a_batch(office):
    optimizer = alone(office).optimizer

    def loss(model, rows):
        optimizer.report_held_out_loss(1.0)
        return tokens_loss(model, rows)

    with pytest.warns(UserWarning, match="not reported"):
        list(islice(optimizer.minimize(loss, ROWS, BATCH), 5))


def test_an_edit_costs_one_batch_and_never_reaches_the_run(office, monkeypatch):
    fix_the_pace(monkeypatch)
    record, batches = alone(office), count()

    def edit():
        if next(batches) == 4:
            record.model[1].weight.data += 100

    with pytest.warns(UserWarning, match="restored"):
        record.train(2, edit)
    assert record.optimizer.status()["drop_reasons"] == {"parameters_changed": 1}
    assert_is_the_reference([record])


def test_batches_whose_own_weights_are_lost_move_nothing(office):
    """Each row has a weight of its own, which only its loss moves."""
    office.init(model := nn.ParameterDict({"rows": torch.zeros(len(ROWS))}), PLAIN_ADAM, **KEYS)
    optimizer = office.first(model)
    optimizer._own.may_stay = True
    with pytest.warns(UserWarning, match="restored"):
        for number, _ in enumerate(optimizer.minimize(lambda _, at: (model["rows"][at].mean(), len(at)), ROWS, BATCH)):
            if number == 4:
                model["rows"].data += 1
            if optimizer.epoch:
                break
    named = optimizer.rows_of(at for it in optimizer.seals()[-1].contributions for at in it.ids)
    assert model["rows"].nonzero().flatten().tolist() == sorted(named)


def test_a_step_that_is_interrupted_is_taken_back_with_its_epochs_batches(office, monkeypatch):
    record, calls, whole = alone(office), [], inner.orthogonalised
    record.note_state()

    def failing(matrices):
        calls.append(None)
        if len(calls) == 6:
            raise KeyboardInterrupt
        return whole(matrices)

    monkeypatch.setattr(inner, "orthogonalised", failing)
    with pytest.raises(KeyboardInterrupt):
        record.train(1)
    assert are_equal(record.model, record.states[0])
    fix_the_pace(monkeypatch)
    record.train(1)
    assert {row for rows in record.batches[1] for row in rows} >= set(
        record.optimizer.rows_of(at for it in record.seals[1].contributions for at in it.ids)
    )


def test_a_narrow_model_loses_no_small_step(office, monkeypatch):
    """In bfloat16 every one of these steps would be rounded away."""
    office.init(model := network(), "[optimizer]\nlr = 1e-5\nouter_lr = 1\nouter_momentum = 0\n", **KEYS)
    before, optimizer = model[0].weight.detach().clone(), office.first(model.bfloat16())
    for _ in optimizer.minimize(tokens_loss, ROWS, BATCH):
        if optimizer.epoch:
            break
    model.float()
    optimizer.restore()
    assert 0.5e-5 < (model[0].weight - before).abs().mean() < 1.1e-5 * STEPS


def test_a_scaled_loss_an_adapter_and_weights_in_another_order_take_the_references_steps(office, monkeypatch):
    fix_the_pace(monkeypatch)
    model = network()
    model[0].requires_grad_(False)
    model[1].weight.data = model[1].weight.data.T.contiguous().T
    (record := alone(office, model)).note_state()
    for _ in record.optimizer.minimize(record.loss, ROWS, BATCH, loss_scale=1024):
        record.note_state()
        if record.optimizer.epoch == 4:
            break
    assert_is_the_reference([record])


def test_norm_layers_statistics_are_averaged_and_their_batches_stay_whole(office):
    data, sizes = 3 + 2 * torch.randn(4096, 4), set()
    model = nn.Sequential(nn.BatchNorm1d(4), nn.Linear(4, 1))

    def loss(model, batch):
        sizes.add(0 if is_experimenting() else len(batch))
        return model(batch).square().mean(), len(batch)

    optimizer = alone(office, model, target_samples=256, local_steps=32).optimizer
    with pytest.warns(UserWarning, match="takes only . of the run's 32 local steps"):
        for _ in optimizer.minimize(loss, data, 32):
            if optimizer.epoch == 6:
                break
    assert sizes == {0, 32}
    assert model[0].running_mean.tolist() == pytest.approx([3] * 4, abs=0.3)


def test_a_batch_that_is_larger_than_a_step_is_made_smaller(office):
    optimizer, taken = alone(office, target_samples=128, local_steps=16).optimizer, []
    for _ in optimizer.minimize(tokens_loss, ROWS, 64):
        taken.append(optimizer.local_steps_taken)
        if optimizer.epoch == 2:
            break
    assert 14 <= max(taken) <= 18


@pytest.mark.parametrize("speed", [3, 40, 900])
@pytest.mark.parametrize("guess", [0.1, 1, 6])
def test_a_trainer_of_any_speed_takes_about_the_runs_steps_whatever_it_did_before(speed, guess):
    pace, now_s, epoch_s = Pace(32, 10**6, guess * speed * 100, 0.0), 0.0, 100
    while now_s < epoch_s:
        pace.plan(epoch_s - now_s + 3, now_s)
        rows = fitted(16, pace.each)
        now_s += rows / speed
        if pace.add(rows):
            pace.note_step()
    assert 29 <= pace.steps <= 35


@pytest.mark.parametrize("times", [3, 30])
def test_a_trainer_that_does_far_more_than_it_expected_takes_few_more_steps(times):
    pace = Pace(32, 10**6, 640, 0.0)
    for _ in range(times * 320):
        pace.plan(None, 0.0)
        if pace.add(2):
            pace.note_step()
    assert 32 < pace.steps < 56


def test_a_peer_with_gradients_of_its_own_is_refused_and_may_follow(office):
    office.init(network(), tables(), **KEYS)
    with pytest.raises(swarmstep.SwarmstepError, match="has local steps"):
        (peer := office.first()).step(np.ones(peer.run.size), 4)
    assert len(peer.skip()) == peer.run.size


def test_an_amended_rate_holds_from_its_first_epoch_and_what_does_not_suit_local_steps_is_refused(office):
    office.init(model := network(), "[optimizer]\nlr = 0.01\n", **KEYS)
    record = Record(office.first(model), model)
    amend = ["amend", "--dir", office.dir, "--peer", record.optimizer.address, "--yes"]
    with pytest.raises(AssertionError, match="two bits or more"):
        command(*amend, "--codec", "factored")
    with pytest.raises(AssertionError, match="at least 8 samples"):
        command(*amend, "--target-samples", 7)
    with ThreadPoolExecutor() as pool:
        amending = pool.submit(command, *amend, "--lr", 1e-5)
        while record.optimizer.param_groups[0]["lr"] > 1e-5:
            assert not amending.done() or amending.result()
            record.train(record.optimizer.epoch + 1)
        record.train(record.optimizer.epoch + 1)
    states = [it["1.weight"] for it in record.states.values()]
    assert (states[1] - states[0]).abs().mean() > 5e-3 and 0 < (states[-1] - states[-2]).abs().mean() < 3 * STEPS * 1e-5


def test_a_lowered_rate_holds_in_the_first_epoch_after_a_rollback_to_before_it(office):
    office.init(model := network(), "[optimizer]\nlr = 0.01\n", **KEYS | {"checkpoint_every": 1})
    first, states, seals = office.first(model), {}, []
    for name in "ab":
        office.join(name, first.address)
    words = "--dir", office.dir, "--peer", first.address, "--yes"

    def train():
        with suppress(swarmstep.StoppedError):
            for _ in first.minimize(tokens_loss, ROWS, BATCH):
                if first.state_hash not in states:
                    states[first.state_hash] = model[1].weight.detach().clone()
                seals.extend(first.seals())
                time.sleep(0.05)

    def states_after(steps):
        return [states[it.state] for it in list(seals) if it.steps == steps and it.contributions and it.state in states]

    with ThreadPoolExecutor() as pool, first:
        training = pool.submit(train)
        saved = wait_until(lambda: first.saved)
        wait_until(lambda: states_after(saved + 1))
        command("amend", *words, "--lr", 1e-5)
        wait_until(lambda: first.param_groups[0]["lr"] == 1e-5)
        command("rollback", "--to", saved, *words)
        wait_until(lambda: len(states_after(saved + 1)) > 1)
    training.result()
    assert 0 < (states_after(saved + 1)[1] - states_after(saved)[0]).abs().mean() < 3 * STEPS * 1e-5


def test_a_rollback_reaches_a_trainers_moments(office):
    model = nn.ParameterDict({"steady": torch.zeros(4), "undone": torch.zeros(4)})
    office.init(model, PLAIN_ADAM, **KEYS | {"checkpoint_every": 1, "clip_norm": 1e6})
    first, saved, undone, states = office.first(model), None, [], []
    for name in "ab":
        office.join(name, first.address)

    def loss(_, rows):
        has_spike = saved is not None and not undone
        return model["steady"].sum() * (1000 if has_spike else 1) + model["undone"].sum() * has_spike, len(rows)

    with ThreadPoolExecutor() as pool:
        for _ in first.minimize(loss, ROWS, BATCH):
            time.sleep(0.05)
            for _ in first.seals():
                saved = saved or first.saved
                if model["undone"].any() and not undone:
                    words = "--dir", office.dir, "--peer", first.address, "--yes"
                    undone.append(pool.submit(command, "rollback", "--to", saved, *words))
            if undone and undone[0].done():
                undone[0].result()
                if not states or states[-1][0] != first.state_hash:
                    states.append((first.state_hash, model["steady"][0].item(), model["undone"][0].item()))
                if len(states) == 6:
                    break
    assert states[-1][2] == 0 and states[-3][1] - states[-1][1] > 0.01 * STEPS


def test_an_export_in_mid_epoch_is_the_swarms_state_and_a_run_that_resumes_it_is_told_of_its_steps(office):
    (record := alone(office, checkpoint_every=1)).train(2)
    next(islice(loop := record.optimizer.minimize(tokens_loss, ROWS, BATCH), 3, None))
    command("export", out := office.folder / "out.safetensors", "--dir", office.first_folder, "--newest")
    assert all(torch.equal(it, record.states[2][name]) for name, it in load_file(out).items())
    loop.close()
    (recipe := office.folder / "next.toml").write_text(
        f'name = "next"\nweights = "{out.name}"\ntarget_samples = 8\nresume = true\noptimizer.kind = "muon"\n'
    )
    assert "`local_steps` was 4, and is left out here" in command("init", recipe, "--dir", office.folder / "next")


def test_a_machine_whose_gradients_are_garbage_is_left_out_though_its_steps_have_the_usual_size(office):
    office.init(model := network(), tables(), **KEYS | {"target_samples": 96})
    first, seals = office.first(model), []

    def train(optimizer, factor):
        def loss(model, rows):
            mean, count = tokens_loss(model, rows)
            # The fault begins after the checks, which would take it for another loss.
            return mean * (1 if is_experimenting() else factor), count

        with suppress(swarmstep.StoppedError):
            for _ in optimizer.minimize(loss, ROWS, BATCH):
                seals.extend(optimizer.seals())
                time.sleep(0.05)

    with ThreadPoolExecutor() as pool, first, office.join("ada", first.address, network()) as ada:
        work = [pool.submit(train, it, 1) for it in (first, ada)]
        wait_until(lambda: any(len({it.peer for it in seal.contributions}) == 2 for seal in seals))
        with office.join("mal", first.address, network()) as mallory:
            work.append(pool.submit(train, mallory, 1000))
            wait_until(lambda: any(it["kind"] == "outlying_gradients" for it in mallory.status()["warnings"]))
    assert [it.result() for it in work] == [None] * 3
    assert mallory.key not in {it.peer for seal in seals for it in seal.contributions}


@pytest.mark.parametrize("may_stay", [False, True])
def test_muons_state_takes_the_room_of_the_epochs_sum(office, may_stay):
    """Counts every tensor that is alive between two batches, beside the model's own."""

    def bytes_alive():
        gc.collect()
        tensors = (it for it in gc.get_objects() if type(it) is torch.Tensor and it.layout == torch.strided)
        return sum({it.untyped_storage().data_ptr(): it.untyped_storage().nbytes() for it in tensors}.values())

    model = nn.Sequential(nn.Embedding(16, 256), *(nn.Linear(256, 256) for _ in range(8)), nn.Linear(256, 16))
    optimizer, before = alone(office, model, target_samples=64).optimizer, bytes_alive()
    optimizer._own.may_stay = may_stay
    most = max(bytes_alive() for _ in islice(optimizer.minimize(tokens_loss, ROWS, BATCH), 11))
    adams = sum(it.size for it in optimizer.run.tensors if optimizer.run.groups[it.group]["rule"] != "muon")
    assert most - before == pytest.approx((4 if may_stay else 8) * optimizer.run.size + 8 * adams, rel=0.05)
