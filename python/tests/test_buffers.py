"""Buffers that a forward pass changes are refused or averaged, are the same on every peer, and are exported."""

import copy
import math
import threading
import warnings
from concurrent.futures import ThreadPoolExecutor

import pytest
import swarmstep
import torch
import transformers
from by_hand import hand_in
from runs import PATIENCE_S, command
from safetensors.torch import load_file
from swarmstep.model import local_model
from torch import nn

BATCH = 8
SLOW_SGD = '[optimizer]\nkind = "sgd"\nlr = 0.05\nweight_decay = 0.01\n'
# The columns' variances go from 1e-8 to 1e8, which is far over the default `gradient_limit`.
SCALES = torch.logspace(-4, 4, 9)
ROWS = torch.randn(4096, 9, generator=torch.Generator().manual_seed(0)) * SCALES


class Codebook(nn.Module):
    """Keeps a moving average, a counter that it assigns anew, and a constant."""

    def __init__(self, width):
        super().__init__()
        self.register_buffer("codes", torch.randn(width))
        self.register_buffer("calls", torch.tensor(0))
        self.register_buffer("constant", torch.randn(width) / 3)

    def forward(self, rows):
        shifted = rows - self.codes.clone() + self.constant
        if self.training:
            self.codes.data.lerp_(rows.detach().mean(0), 0.5)
            self.calls = self.calls + 1
        return shifted


def network(width=16):
    return nn.Sequential(
        nn.BatchNorm1d(9, momentum=None),
        nn.Linear(9, width),
        nn.BatchNorm1d(width),
        nn.Unflatten(1, (2, -1)),
        nn.InstanceNorm1d(2, track_running_stats=True),
        nn.Flatten(),
        Codebook(width),
        nn.Tanh(),
        nn.utils.parametrizations.spectral_norm(nn.Linear(width, 3)),
    )


LISTED = ["6.codes", "6.calls", "8.*_u", "8.*_v"]


def loss_of(model, rows):
    return (model(ROWS[rows]) - ROWS[rows, 3:6]).square().mean()


def train(model, optimizer, is_done):
    """The model's state after each step, by its hash, and the rows of each batch."""
    states, batches = {}, []

    def loss(model, rows):
        batches.append(tuple(rows))
        return loss_of(model, rows), len(rows)

    for _ in optimizer.minimize(loss, range(len(ROWS)), BATCH, collate=list):
        state = copy.deepcopy(model.state_dict())
        torch.testing.assert_close(state, states.setdefault(optimizer.state_hash, state), rtol=0, atol=0)
        if is_done():
            return states, batches


def train_three(office, width, epochs):
    """Trains until each has contributed. Gives every state by its hash, all batches, the first peer and its seals."""
    models = [network(width) for _ in range(3)]
    first = office.first(models[0])
    peers = [first, *(office.join(name, first.address, model) for name, model in zip("ab", models[1:], strict=True))]
    seals, done = [], threading.Event()

    def all_have_contributed():
        seals.extend(first.seals())
        return first.epoch >= epochs and len({it.peer for seal in seals for it in seal.contributions}) == 3

    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(train, model, peer, done.is_set) for model, peer in zip(models[1:], peers[1:], strict=True)]
        try:
            records = [train(models[0], first, all_have_contributed)]
        finally:
            done.set()
        records += [job.result(PATIENCE_S) for job in jobs]
    states = {}
    for theirs, _ in records:
        for name, state in theirs.items():
            torch.testing.assert_close(state, states.setdefault(name, state), rtol=0, atol=0)
    assert len(states) < sum(len(theirs) for theirs, _ in records), "no two peers had a state in common"
    return states, {batch for _, batches in records for batch in batches}, first, seals


def one_step(model, optimizer, batches):
    """What one process does with several batches for a step, when each begins from the same buffers."""
    before, after = copy.deepcopy(dict(model.named_buffers())), []
    for rows in batches:
        model.load_state_dict(before, strict=False)
        (loss_of(model, rows) / len(batches)).backward()
        after.append(copy.deepcopy(dict(model.named_buffers())))
    model.load_state_dict({name: sum(it[name].double() for it in after) / len(after) for name in before}, strict=False)
    optimizer.step()
    optimizer.zero_grad()


def unscaled(state):
    """A column's mean in units of its spread, which is what its rounding follows: the mean itself may be near zero."""
    return state | {"0.running_mean": state["0.running_mean"] / SCALES}


def test_three_peers_train_a_batchnorm_network_as_one_process_does_on_the_same_rows(office):
    alone = network()
    office.init(alone, SLOW_SGD, rows=len(ROWS), target_samples=96, averaged=LISTED, codec="f32")
    states, batches, first, seals = train_three(office, 16, epochs=12)
    # An epoch moves running statistics as far as its 12 batches would, and BatchNorm counts them all.
    alone[2].momentum = alone[4].momentum = 1 - 0.9**12
    counts = ["0.num_batches_tracked", "2.num_batches_tracked"]
    reference, compared = torch.optim.SGD(alone.parameters(), lr=0.05, weight_decay=0.01), 0
    for seal in seals:
        counted = [first.rows_of(it.ids) for it in seal.contributions]
        epoch = [rows[at : at + BATCH] for rows in counted for at in range(0, len(rows), BATCH)]
        assert all(tuple(rows) in batches for rows in epoch)
        if epoch:
            one_step(alone, reference, epoch)
        if seal.state in states:
            expected = {name: it * 12 if name in counts else it for name, it in alone.state_dict().items()}
            torch.testing.assert_close(unscaled(states[seal.state]), unscaled(expected), rtol=1e-4, atol=1e-5)
            compared += 1
    assert compared >= 12


@pytest.mark.parametrize("staleness", [0, 1])
def test_a_lossy_codec_leaves_statistics_of_every_scale_exact_and_they_are_exported(office, staleness):
    original = network(width=2048)
    office.init(original, "", rows=len(ROWS), target_samples=96, averaged=LISTED, codec="rot2-4", staleness=staleness)
    states, _, first, _ = train_three(office, 2048, epochs=12)
    assert first.run.size > 16384, "some chunks are coded"
    for state in states.values():
        assert all((values > 0).all() for name, values in state.items() if name.endswith("running_var"))
        assert torch.equal(state["6.constant"], original[6].constant)
    last = states[first.state_hash]
    torch.testing.assert_close(last["0.running_var"], ROWS.var(0), rtol=0.3, atol=0)
    assert first.epoch // (1 + staleness) <= last["6.calls"] <= first.epoch

    first.close()
    command("export", office.folder / "out.safetensors", "--dir", office.first_folder, "--offline")
    exported = network(width=2048)
    exported.load_state_dict(load_file(office.folder / "out.safetensors"))
    assert exported[0].num_batches_tracked.dtype == torch.int64 and exported[0].num_batches_tracked >= 12 * 12
    torch.testing.assert_close(exported[0].running_var, ROWS.var(0), rtol=0.3, atol=0)


def normed():
    return nn.Sequential(nn.BatchNorm1d(1, momentum=1.0), nn.Linear(1, 1))


def test_a_batch_that_is_skipped_or_dropped_leaves_nothing_in_the_statistics(office):
    office.init(model := normed())
    optimizer = office.first(model)
    model(torch.full((2, 1), 100.0))
    hand_in(optimizer, None)
    assert model[0].running_mean.item() == 0
    with pytest.warns(UserWarning, match="dropped"):
        hand_in(optimizer, model(torch.full((2, 1), torch.nan)).sum())
    hand_in(optimizer, model(torch.tensor([[1.0], [3.0]])).sum())
    assert (optimizer.epoch, model[0].running_mean.item(), model[0].running_var.item()) == (1, 2, 2)


def test_a_batch_weighs_the_same_in_the_statistics_with_a_loss_scale_as_without(office):
    office.init(model := normed())
    optimizer = office.first(model)
    hand_in(optimizer, model(torch.tensor([[0.0], [2.0]])).sum(), 8)
    hand_in(optimizer, model(torch.tensor([[2.0], [4.0]])).square().sum(), 8, scale=1024)
    assert (optimizer.epoch, model[0].running_mean.item()) == (1, 2)


def test_the_checks_of_the_loss_leave_nothing_in_any_buffer(office):
    office.init(model := network(), rows=len(ROWS), averaged=LISTED[1:], unshared_buffers=["6.codes"])
    optimizer, before = office.first(model), copy.deepcopy(model.state_dict())
    optimizer.minimize(lambda model, rows: (loss_of(model, rows), len(rows)), range(len(ROWS)), BATCH)
    torch.testing.assert_close(model.state_dict(), before, rtol=0, atol=0)


class Remembering(nn.Linear):
    def __init__(self):
        super().__init__(2, 1)
        self.register_buffer("last", torch.zeros(2))

    def forward(self, rows):
        self.last = rows[0]
        return super().forward(rows[:, :2])


def test_a_buffer_that_is_assigned_part_of_a_batch_is_restored_without_writing_to_the_batch(office):
    office.init(model := Remembering(), averaged=["last"])
    optimizer, rows = office.first(model), torch.ones(4, 2)
    hand_in(optimizer, model(rows).sum(), 1)
    assert model.last.tolist() == [0, 0] and rows.unique().tolist() == [1]


def test_a_buffer_that_is_resized_is_refused_unless_the_run_leaves_it_to_each_peer(office):
    office.init(model := Remembering())
    optimizer = office.first(model)
    with pytest.raises(swarmstep.ModelMismatchError, match=r"last.*`unshared_buffers`"):
        hand_in(optimizer, model(torch.ones(4, 3)).sum())

    other = type(office)(office.folder / "other", office.cleanup)
    other.init(model := Remembering(), unshared_buffers=["last"])
    optimizer = other.first(model)
    with pytest.warns(UserWarning, match="last changes here, but the run does not average it"):
        hand_in(optimizer, model(torch.ones(4, 3)).sum())
    assert (optimizer.epoch, model.last.tolist()) == (1, [1, 1, 1])


def test_the_statistics_of_a_frozen_layer_are_averaged_and_so_is_a_parameter_that_the_run_lists(office):
    model = normed().append(nn.Linear(1, 1).requires_grad_(False))
    model[0].requires_grad_(False)
    office.init(model, frozen=["0.*"], averaged=["2.bias"])
    optimizer = office.first(model)
    for teacher, rows in [(1.0, [[0.0], [2.0]]), (5.0, [[2.0], [5.0]])]:
        model[2].bias.fill_(teacher)
        hand_in(optimizer, model(torch.tensor(rows)).square().sum(), 8)
    assert (optimizer.epoch, model[0].running_mean.item(), model[2].bias.item()) == (1, 2.25, 3)


def test_masks_and_tables_cost_no_traffic(office):
    model, angles = normed(), torch.arange(8.0)[:, None] * torch.rand(3)
    tables = {
        "causal": torch.ones(1, 1, 4, 4).tril(),
        "additive": torch.full((4, 4), -1e9).triu(1),
        "endless": torch.tensor([-torch.inf]),
        "sinusoids": torch.cat([angles.sin(), angles.cos()], 1),
        "indices": torch.arange(6).view(2, 3),
    }
    for name, values in (tables | {"covariance": torch.eye(3), "counts": torch.zeros(2, 2, dtype=torch.int64)}).items():
        model.register_buffer(name, values)
    office.init(model)
    assert {tensor.name for tensor in office.first(model).run.fixed} == set(tables)


@pytest.mark.parametrize(("staleness", "count"), [(0, 0), (1, 0), (0, 2**26)])
def test_batchnorm_forgets_its_old_statistics_as_fast_as_in_one_process(office, staleness, count):
    model = nn.Sequential(nn.BatchNorm1d(1, momentum=0.01), nn.Linear(1, 1))
    model[0].num_batches_tracked.fill_(count)
    office.init(model, SLOW_SGD, staleness=staleness)
    optimizer = office.first(model)
    while optimizer.epoch < 10:
        hand_in(optimizer, (model(torch.tensor([[0.0], [2.0]])).sum() * torch.rand(())), 2)
    batches = 8 * optimizer.epoch
    assert model[0].running_mean.item() == pytest.approx(1 - 0.99**batches, rel=1e-4)
    # A count beyond 2^24 is only as exact as a float32 mean.
    assert model[0].num_batches_tracked.item() == pytest.approx(count + batches, abs=count * 1e-5)


def test_instancenorm_forgets_its_old_statistics_as_fast_as_in_one_process(office):
    model = nn.Sequential(nn.InstanceNorm1d(1, momentum=0.01, track_running_stats=True), nn.Linear(2, 1))
    office.init(model, SLOW_SGD)
    optimizer = office.first(model)
    while optimizer.epoch < 10:
        hand_in(optimizer, (model(torch.tensor([[[0.0, 2.0]]] * 2)).sum() * torch.rand(())), 2)
    assert model[0].running_mean.item() == pytest.approx(1 - 0.99 ** (8 * optimizer.epoch), rel=1e-4)


@pytest.mark.parametrize("first_mean", [0.0, 300.0], ids=["sound state", "state that it has spoiled already"])
def test_a_peer_with_sound_gradients_and_garbage_in_its_statistics_is_left_out(office, first_mean):
    # The garbage is in the second layer, and is no larger than the first layer's true variance.
    models = [nn.Sequential(nn.BatchNorm1d(9), nn.Linear(9, 3), nn.BatchNorm1d(3)) for _ in range(3)]
    models[0][0].running_var.fill_(1e3)
    models[0][2].running_mean.fill_(first_mean)
    office.init(models[0], SLOW_SGD, target_samples=96)
    first = office.first(models[0])
    peers = [first, *(office.join(name, first.address, model) for name, model in zip("ab", models[1:], strict=True))]
    done, seals = threading.Event(), []

    def step(index):
        loss = (models[index](torch.randn(BATCH, 9) * 30) - torch.randn(BATCH, 3)).square().mean()
        if index == 2:
            models[index][2].running_mean.data.fill_(1e3)
        hand_in(peers[index], loss, BATCH)

    def work(index):
        while not done.is_set():
            step(index)

    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(work, index) for index in (1, 2)]
        try:
            while first.epoch < 15:
                step(0)
                seals += first.seals()
        finally:
            done.set()
        [job.result(PATIENCE_S) for job in jobs]
    counted = {it.peer for seal in seals if seal.epoch > 5 for it in seal.contributions}
    assert counted == {peer.key for peer in peers[:2]}
    assert "outlying_gradients" in [it["kind"] for it in peers[2].status()["warnings"]]
    assert models[0][2].running_mean.abs().max() < 1


def test_a_buffer_that_is_not_averaged_can_still_be_resized_in_place(office):
    model = normed()
    model.register_buffer("lowest", torch.tensor([torch.inf]))
    office.init(model)
    office.first(model)
    assert model.lowest.resize_(5).shape == (5,)


@pytest.mark.filterwarnings("error::UserWarning")
def test_a_rotary_table_that_transformers_rebuilds_is_no_hidden_state(office):
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
    rope = {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 1e4}
    config = transformers.LlamaConfig(vocab_size=8, max_position_embeddings=4, rope_parameters=rope, **sizes)
    office.init(model := transformers.LlamaForCausalLM(config))
    optimizer, first = office.first(model), model.model.rotary_emb.inv_freq.clone()
    rows = iter(torch.randint(8, (16, 8)))
    list(optimizer.minimize(lambda model, batch: (model(batch, labels=batch).loss, len(batch)), rows, 16))
    assert optimizer.epoch == 1 and not torch.equal(model.model.rotary_emb.inv_freq, first)


@pytest.fixture
def an_older_run(monkeypatch):
    """As if it had begun before buffers had to be listed."""
    monkeypatch.setattr(local_model, "_LISTS_BUFFERS", math.inf)


class Contrastive(nn.Linear):
    """Keeps its last keys and their labels, as MoCo does, beside a moving average."""

    def __init__(self, start):
        super().__init__(3, 1)
        self.register_buffer("keys", torch.randn(3, 10))
        self.register_buffer("classes", torch.zeros(10, dtype=torch.int64))
        self.register_buffer("ptr", torch.tensor([start]))
        self.register_buffer("centre", torch.zeros(3))

    def forward(self, rows):
        loss = super().forward((rows @ self.keys.clone())[:, :3]).square().mean()
        places = (self.ptr + torch.arange(len(rows))) % 10
        self.keys[:, places], self.classes[places] = rows.T, (rows[:, 0] > 1).long()
        self.ptr[0] = (self.ptr[0] + len(rows)) % 10
        self.centre.lerp_(rows.mean(0), 0.5)
        return loss


@pytest.mark.parametrize(("size", "start"), [(4, 0), (4, 8), (1, 0)])
def test_in_an_older_run_a_queue_of_samples_is_not_averaged_but_fills_as_in_one_process(
    office, an_older_run, size, start
):
    office.init(model := Contrastive(start), SLOW_SGD)
    alone, optimizer = copy.deepcopy(model), office.first(model)
    with pytest.warns(UserWarning, match="keys.*queue") as warned:
        for step in range(7):
            rows = torch.rand(size, 3) + step % 2
            alone(rows)
            hand_in(optimizer, model(rows), 8)
    assert optimizer.epoch == 3 and len(warned) == 1
    for name in ("keys", "classes", "ptr"):
        assert torch.equal(model.get_buffer(name), alone.get_buffer(name))
    assert not torch.equal(model.centre, alone.centre)


@pytest.mark.filterwarnings("error::UserWarning")
def test_a_codebook_of_which_a_batch_changes_one_row_is_no_queue(office, an_older_run):
    model = nn.Linear(1, 1)
    model.register_buffer("codes", torch.zeros(4, 2))
    model.register_buffer("steps", torch.tensor(0))
    office.init(model)
    optimizer = office.first(model)
    for value in (1.0, 3.0):
        model.codes[0] = value
        model.steps += 1
        hand_in(optimizer, model(torch.tensor([value])), 8)
    assert (optimizer.epoch, model.codes[0].tolist()) == (1, [2, 2])


def at_a_plain_pointer(model, rows):
    model.keys[model.place : model.place + len(rows)] = rows
    model.place = (model.place + len(rows)) % len(model.keys)


def at_the_front(model, rows):
    model.keys = torch.cat([rows, model.keys[: -len(rows)]])


def at_the_back(model, rows):
    model.keys = torch.cat([model.keys[len(rows) :], rows])


@pytest.mark.parametrize("first", [torch.zeros, torch.randn])
@pytest.mark.parametrize("enqueue", [at_a_plain_pointer, at_the_front, at_the_back])
def test_a_queue_with_no_buffer_for_a_pointer_fills_as_in_one_process_too(office, an_older_run, enqueue, first):
    model = nn.Linear(3, 1)
    model.register_buffer("keys", first(12, 3))
    model.place = 0
    office.init(model, SLOW_SGD)
    alone, optimizer = copy.deepcopy(model), office.first(model)
    with pytest.warns(UserWarning, match="keys.*queue"):
        for rows in torch.rand(7, 4, 3):
            enqueue(alone, rows)
            enqueue(model, rows)
            hand_in(optimizer, model(rows).mean(), 4)
    assert optimizer.epoch == 1 and torch.equal(model.keys, alone.keys)


@pytest.mark.parametrize("how", ["instance", "compiled", "uncounted", "unseen"])
def test_statistics_that_a_step_updates_several_times_settle_with_no_count_in_the_run(office, how):
    norm = (nn.BatchNorm1d if how == "uncounted" else nn.InstanceNorm1d)(1, track_running_stats=True)
    model = nn.Sequential(norm, nn.Linear(2, 1))
    office.init(model, SLOW_SGD, unshared_buffers=["*_tracked"] if how == "uncounted" else [])
    optimizer, rows = office.first(model), torch.tensor([[[0.0, 2.0]]] * 2)
    # `forward` passes the hooks by, so its calls are not known.
    call = torch.compile(model, backend="eager", fullgraph=True) if how == "compiled" else model
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", ".*num_batches_tracked changes here")
        while optimizer.epoch < 2:
            calls = (model[1](norm.forward(rows)) if how == "unseen" else call(rows) for _ in range(4))
            hand_in(optimizer, sum(calls).sum() * torch.rand(()), 4)
    updates = 2 * 4 * (1 if how == "unseen" else 4)
    assert norm.running_mean.item() == pytest.approx(1 - 0.9**updates, rel=1e-4)
    optimizer.close()
    assert not norm._forward_pre_hooks


def test_the_rounding_of_a_state_to_bfloat16_is_not_taken_for_a_batchs_statistic(office):
    model = nn.Sequential(nn.BatchNorm1d(2, momentum=0.01), nn.Linear(2, 1))
    model[0].running_mean[0] = 1.003
    office.init(model, SLOW_SGD, target_samples=128)
    optimizer = office.first(model.bfloat16())
    while optimizer.epoch < 1:
        hand_in(optimizer, (model(torch.tensor([[0.0, 0.0], [2.0, 1.625]]).bfloat16()) * torch.rand(2, 1)).sum(), 2)
    assert model[0].running_mean[0].item() == 1
    assert model[0].running_var[1].item() == pytest.approx(1 + (1.625**2 / 2 - 1) * (1 - 0.99**64), rel=0.01)


def with_buffer(office, first, **keys):
    """A model with the buffer `kept`, and its optimizer."""
    model = nn.Linear(2, 1)
    model.register_buffer("kept", first)
    office.init(model, SLOW_SGD, **keys)
    return model, office.first(model)


def any_step(model, optimizer, samples):
    hand_in(optimizer, model(torch.rand(2)).sum(), samples)


def exported(office, optimizer):
    optimizer.close()
    command("export", office.folder / "out.safetensors", "--dir", office.first_folder, "--offline")
    return load_file(office.folder / "out.safetensors")


def test_large_integers_count_exactly_and_those_beside_them_stay(office):
    first = torch.tensor([16_000_001, 500_001, 500_007, 9_999_999])
    model, optimizer = with_buffer(office, first.clone(), averaged=["kept"], target_samples=300)
    while optimizer.epoch < 2:
        model.kept[:2] += 1
        any_step(model, optimizer, 3)
    assert (model.kept - first).tolist() == [2, 2, 0, 0]


@pytest.mark.parametrize(("dtype", "due"), [(torch.int64, 2), (torch.bool, True)])
def test_integers_that_most_batches_leave_alone_advance_and_are_exported_as_they_are_loaded(office, dtype, due):
    model, optimizer = with_buffer(office, torch.zeros(4, dtype=dtype), averaged=["kept"])
    for batch in range(4 * 6):
        model.kept[batch % 4] += True
        any_step(model, optimizer, 4)
    assert optimizer.epoch == 6
    assert model.kept.tolist() == exported(office, optimizer)["kept"].tolist() == [due] * 4


@pytest.mark.parametrize("staleness", [0, 1])
@pytest.mark.parametrize("dtype", [torch.float32, torch.int64])
def test_a_buffer_that_is_set_once_reaches_the_run_though_its_batch_does_not(office, dtype, staleness):
    model, optimizer = with_buffer(office, torch.ones((), dtype=dtype), averaged=["kept"], staleness=staleness)
    model.kept.fill_(4)
    hand_in(optimizer, None)
    while optimizer.epoch < 5:
        any_step(model, optimizer, 8)
        assert model.kept.item() == (4 if optimizer.epoch else 1)


def test_a_buffer_that_begins_at_the_lowest_float_is_left_to_each_peer(office):
    model, optimizer = with_buffer(office, torch.full((2,), torch.finfo().min))
    model.kept[0] = 1
    with pytest.warns(UserWarning, match="kept changes here"):
        any_step(model, optimizer, 16)
    assert optimizer.epoch == 1


def test_and_is_refused_by_name_if_the_run_averages_it(office):
    model, optimizer = with_buffer(office, torch.full((2,), torch.finfo().min), averaged=["kept"])
    model.kept[0] = 1
    with pytest.raises(swarmstep.ModelMismatchError, match=r"kept has a value beyond.*`unshared_buffers`"):
        any_step(model, optimizer, 16)


def test_a_sum_over_the_batch_is_no_garbage_at_any_batch_size(office):
    model, optimizer = with_buffer(office, torch.tensor(200.0), averaged=["kept"])

    def growth(samples, each):
        model.kept.fill_(samples * each)
        optimizer._local.check()
        return optimizer._local.changed_buffers(1.0, samples, optimizer._last_turn).growth

    assert growth(4, 2) == growth(4096, 2) == 1
    assert growth(4, 1e6) > 1000


def test_a_buffer_that_begins_as_none_is_refused_once_it_has_values(office):
    model, optimizer = with_buffer(office, None)
    model.kept = torch.ones(2)
    for _ in range(2):
        with pytest.raises(swarmstep.ModelMismatchError, match=r"kept has got values.*before save_weights"):
            any_step(model, optimizer, 16)


class WithExtraState(nn.Linear):
    centre = torch.zeros(2)

    def get_extra_state(self):
        return self.centre

    def set_extra_state(self, state):
        self.centre = state


def test_extra_state_that_changes_brings_a_warning(office):
    office.init(model := WithExtraState(2, 1))
    optimizer = office.first(model)
    model.centre = torch.ones(2)
    with pytest.warns(UserWarning, match="_extra_state changes here"):
        any_step(model, optimizer, 16)


def test_an_unsaved_buffer_that_float32_cannot_hold_keeps_its_values(office):
    model = nn.Linear(2, 1)
    model.register_buffer("origin", torch.tensor(1_700_000_060, dtype=torch.float64), persistent=False)
    office.init(model)
    with pytest.warns(UserWarning, match="origin is not in the run"):
        office.first(model)
    assert model.origin.item() == 1_700_000_060


def replace_four_rows(kept):
    kept[torch.randperm(len(kept))[:4]] = torch.randn(4, kept.shape[1])


OVERWRITTEN = {
    "the last batch": (torch.zeros(BATCH, 4), lambda kept: kept.copy_(torch.randn_like(kept).relu())),
    "a queue shorter than a batch": (torch.zeros(16, 6), lambda kept: kept.copy_(torch.randn_like(kept) + 5)),
    "a pool": (ROWS[:32] / SCALES, replace_four_rows),
    "a pool that begins as zeros": (torch.zeros(32, 9), replace_four_rows),
    "a single value": (torch.zeros(()), lambda kept: kept.normal_()),
}


def write_and_step(office, first, write, batches, **keys):
    torch.manual_seed(0)
    model, optimizer = with_buffer(office, first.clone(), target_samples=4 * BATCH, **keys)
    for _ in range(batches):
        write(model.kept)
        any_step(model, optimizer, BATCH)
    return model


@pytest.mark.parametrize("kind", OVERWRITTEN)
def test_a_buffer_that_batches_overwrite_is_refused_at_the_first(office, kind):
    with pytest.raises(swarmstep.ModelMismatchError, match=r"kept has changed here.*`averaged`.*`unshared_buffers`"):
        write_and_step(office, *OVERWRITTEN[kind], batches=1)


def test_but_stays_averaged_in_an_older_run(office, an_older_run):
    model = write_and_step(office, torch.zeros(16, 6), lambda it: it.lerp_(torch.ones_like(it), 0.5), batches=8)
    assert model.kept.unique().tolist() == [0.75]


def test_and_is_averaged_if_the_organiser_lists_it(office):
    model = write_and_step(office, *OVERWRITTEN["a queue shorter than a batch"], batches=16, averaged=["kept"])
    assert model.kept.mean().item() == pytest.approx(5, abs=0.3) and model.kept.std() < 0.7


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize(("garbage", "is_skipped"), [(20.0, False), (1e9, True)])
def test_garbage_that_a_dropped_batch_leaves_in_a_buffer_goes_with_no_later_one(office, garbage, is_skipped):
    model, optimizer = with_buffer(office, torch.ones(()), averaged=["kept"])
    model.kept.fill_(garbage)
    hand_in(optimizer, None if is_skipped else model(torch.full((2,), 1e30)).sum(), 8)
    while optimizer.epoch < 3:
        any_step(model, optimizer, 8)
    assert model.kept.item() == 1


def test_a_buffer_that_is_set_before_minimize_reaches_the_run_and_restore_takes_a_change_back(office):
    model, optimizer = with_buffer(office, torch.ones(()), averaged=["kept"])
    for value, is_restored, due in [(3, True, 1), (4, False, 4)]:
        model.kept.fill_(value)
        if is_restored:
            optimizer.restore()
        list(optimizer.minimize(lambda model, batch: (model(batch).mean(), len(batch)), iter(torch.rand(16, 2)), 8))
        assert model.kept.item() == due
