"""`train` fits a model into little memory, with the gradient of its plain loss, and outlives running out of it."""

import itertools
import math
import os
from contextlib import nullcontext
from dataclasses import replace
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
from swarmstep import _core
from swarmstep.jobs import fitting, ladder, logits, loop, machine, models, passes, train
from swarmstep.jobs.allocations import Allocations
from swarmstep.jobs.passes import Way
from swarmstep.model import devices
from swarmstep.training import inner
from swarmstep.training.learner import Learner
from swarmstep.training.objective import InPasses, Objective
from swarmstep.training.optimizer import Optimizer
from swarmstep.training.sums import Sum
from test_train import MODEL_JOB, ON_LOOPBACK, RUN, materials  # noqa: F401

SIZES = {"vocab_size": 300, "hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 3}
SIZES |= {"num_attention_heads": 2, "num_key_value_heads": 2, "initializer_range": 0.2}
BALANCED = {"num_experts_per_tok": 2, "router_aux_loss_coef": 1.0, "output_router_logits": True}
FAMILIES = {
    "llama": {"tie_word_embeddings": True},
    "gemma2": {"head_dim": 16, "final_logit_softcapping": 0.5},
    "granite": {"logits_scaling": 4.0},
    "cohere": {"logit_scale": 0.3},
    "phi": {"resid_pdrop": 0.3},
    "gpt2": {},
    "mixtral": BALANCED | {"num_local_experts": 4},
    "qwen3_moe": BALANCED | {"num_experts": 4, "moe_intermediate_size": 16},
}
INDEX = SimpleNamespace(tokens_per_row=64, largest_token=299)


def build(family="llama", **more):
    torch.manual_seed(0)
    return models.build(models.configure(SIZES | {"model_type": family} | FAMILIES[family] | more)).train()


def gradient(model, way, rows):
    def loss(model, rows):
        with passes.applied(model, way):
            return machine.loss_of(model, rows), rows[:, 1:].numel()

    torch.manual_seed(1)
    mean = Objective(model, loss, 1.0).backward(InPasses(rows, way.rows))
    return {name: it.grad for name, it in model.named_parameters()} | {"loss": mean.loss, "count": mean.count}


def plain_gradient(model, rows):
    model.zero_grad()
    torch.manual_seed(1)
    (loss := model(input_ids=rows, labels=rows, use_cache=False).loss).backward()
    return {name: it.grad for name, it in model.named_parameters()} | {"loss": loss, "count": 63.0 * len(rows)}


def leanest(model):
    ways = fitting.Ways(model, INDEX)
    *_, last = itertools.takewhile(
        bool, itertools.accumulate(range(9), lambda it, _: ways.leaner(it, False), initial=Way())
    )
    return last


@pytest.mark.parametrize("family", FAMILIES)
def test_the_leanest_way_gives_the_plain_gradient(family, monkeypatch):
    monkeypatch.setattr(logits, "_LOGITS_IN_A_PIECE", 1)
    model, rows = build(family), torch.randint(300, (3, 64))
    way = leanest(model)
    assert way == Way(takes_head=True, in_pieces=True, checkpointed=3)
    found = gradient(model, replace(way, rows=3), rows)
    torch.testing.assert_close(found, plain_gradient(model, rows), atol=2e-6, rtol=1e-4)


def test_uneven_passes_give_the_gradient_of_one_batch():
    model, rows = build(), torch.randint(300, (5, 64))
    torch.testing.assert_close(gradient(model, Way(rows=2), rows), plain_gradient(model, rows))


def test_a_model_that_does_something_else_to_its_logits_keeps_its_own_loss():
    model = build()
    model.lm_head.register_forward_hook(lambda _, __, logits: logits - logits.mean())
    assert leanest(model) == Way(checkpointed=3)


def test_a_way_that_runs_but_gives_another_gradient_is_not_used():
    model = build()
    usual = model.loss_function
    with mock.patch.object(type(model), "loss_function", property(lambda it: vars(it).get("_loss_function", smoothed))):

        def smoothed(logits, labels, **more):
            return usual(logits, labels, **more) + 0.01 * logits.logsumexp(-1).square().mean()

        assert leanest(model) == Way(checkpointed=3)


def test_layers_that_count_their_passes_are_not_checkpointed():
    model = build()
    (mlp := model.model.layers[1].mlp).register_buffer("passes", torch.zeros(()))
    mlp.register_forward_pre_hook(lambda *_: [mlp.passes.add_(1), None][1])
    assert leanest(model) == Way(takes_head=True, in_pieces=True)


def test_less_memory_gives_leaner_ways_and_each_keeps_within_it(monkeypatch):
    monkeypatch.setattr(machine, "_seconds", lambda *_: 0.0)
    monkeypatch.setattr(logits, "_LOGITS_IN_A_PIECE", 1 << 14)
    model = build(vocab_size=3000, intermediate_size=256)
    ways, own_bytes, found = fitting.Ways(model, INDEX), sum(it.nbytes for it in model.parameters()), []
    for room in itertools.takewhile(lambda it: it > 300_000, (int(3e7 * 0.85**it) for it in itertools.count())):
        if (way := ways.fastest(room, 64)) is not None:
            model.zero_grad()
            rows = torch.randint(300, (way.batch_size, 64))
            with Allocations(own_bytes + room + 1000):
                gradient(model, way, rows)
            found.append((-way.in_pieces, -way.checkpointed, way.rows, way.batch_size))
    assert found == sorted(found, reverse=True)
    assert {(0, 0, 4, 8), (0, 0, 1, 8), (-1, 0, 1, 8), (-1, -3, 1, 1)} <= set(found) and way is None
    assert any(0 < -it[1] < 3 for it in found)


@pytest.mark.parametrize(("capability", "precision"), [(6, "float32"), (7, "float16"), (8, "bfloat16")])
def test_older_cards_get_float16(monkeypatch, capability, precision):
    monkeypatch.setattr(torch.cuda, "get_device_capability", lambda _: (capability, 5))
    assert machine.precision_of(torch.device("cuda")) == getattr(torch, precision)


def test_a_model_that_overflows_float16_is_not_trained_in_it(monkeypatch):
    monkeypatch.setattr(machine, "precision_of", lambda _: torch.float16)
    model = build(initializer_range=0.02)
    assert fitting.Ways(model, INDEX).fastest(10**9, 8).precision == torch.float16
    model.model.layers[0].mlp.down_proj.weight.data *= 1e8
    assert fitting.Ways(model, INDEX).fastest(10**9, 8).precision == torch.float32


@pytest.fixture
def compiler(monkeypatch):
    """Sets PyTorch's backend. Its usual one takes a minute."""
    monkeypatch.setattr(fitting, "LEAST_COMPILED_PARAMETERS", 0)
    compile = torch.compile
    yield lambda backend: monkeypatch.setattr(
        torch, "compile", lambda it, options, **more: compile(it, backend=backend, **more)
    )
    passes._compiled.cache_clear()
    torch.compiler.reset()


@pytest.mark.parametrize("family", ["gemma2", "mixtral"])
def test_a_compiled_way_gives_the_plain_gradient(family, compiler):
    compiler("aot_eager")
    model, rows = build(family), torch.randint(300, (1, 64))
    way = fitting.Ways(model, INDEX).compiled(Way(takes_head=True, in_pieces=True, checkpointed=2))
    assert way.is_compiled
    torch.testing.assert_close(gradient(model, way, rows), plain_gradient(model, rows), atol=2e-6, rtol=1e-4)


def failing(graph, _):
    raise RuntimeError("no C++ compiler")


def wrong(graph, _):
    return lambda *given: [1.1 * it for it in graph(*given)]


@pytest.mark.parametrize(("backend", "words"), [(failing, "no C++ compiler"), (wrong, "differs")])
def test_a_compiler_that_fails_or_errs_is_not_used(compiler, capsys, backend, words):
    compiler(backend)
    assert fitting.Ways(build(), INDEX).compiled(Way()) == Way()
    assert words in capsys.readouterr().err


@pytest.mark.parametrize("are_on_host", [False, True])
def test_adam_steps_alike_in_pieces_and_with_its_moments_on_the_host(monkeypatch, are_on_host):
    monkeypatch.setattr(devices, "PIECE_VALUES", 100)
    group = {"rule": "adam", "betas": (0.9, 0.99), "eps": 1e-8, "weight_decay": 0.1, "rate_scale": 1.0}
    theirs = torch.nn.Parameter((ours := torch.randn(2050)).clone())
    adam, gradients = torch.optim.AdamW([theirs], 0.01, (0.9, 0.99), 1e-8, 0.1), torch.randn(3, 2050)
    with Allocations() as allocations:
        rule = inner.rule_for(group, ours, (2050,), are_on_host)
    assert allocations.bytes == (0 if are_on_host else 2 * ours.nbytes)
    for theirs.grad in gradients:
        adam.step()
        rule.add(theirs.grad, 4.0)
        with Allocations(ours.nbytes / 4):
            errors = [
                float((ours[part] - it.step(ours[part], 0.01, 4.0, is_taken=False) - theirs.data[part]).abs().max())
                for part, it in rule.pieces()
            ]
        ours -= rule.step(ours, 0.01, 4.0, is_taken=True)
        assert len(errors) == 21 and max(errors) < 1e-6 and torch.allclose(ours, theirs, atol=1e-6)


def test_the_fastest_way_is_tried_again_ever_more_rarely(monkeypatch):
    monkeypatch.setattr(ladder, "time", clock := mock.Mock())
    steps, tries = ladder.Ladder(Way(2, 2), lambda *_: Way()), []
    for clock.monotonic.return_value in range(0, 5000, 100):
        if steps.next_way(None).rows == 2:
            tries.append(clock.monotonic())
            steps.step_down()
    assert tries == [0, 600, 1800, 4200]


@pytest.fixture
def trains(office, materials, monkeypatch, capsys):  # noqa: F811
    """Trains for two epochs, and gives what was said."""
    monkeypatch.setattr(loop, "_MEMORY_WAIT_S", 0)

    def run(*words, keys=""):
        (materials / "run.toml").write_text(keys + RUN + MODEL_JOB)
        assert _core.command(["swarmstep", "init", f"{materials}/run.toml", f"--dir={office.dir}"]) == 0
        with mock.patch.dict(os.environ):
            given = [f"--dir={office.first_folder}", "--yes", "--max-monthly=none", "--until-epoch=2"]
            train.main([*given, *words, *ON_LOOPBACK])
        said = capsys.readouterr().err
        assert "Left the swarm at epoch" in said
        return said

    return run


def fail_at(monkeypatch, owner, name, calls):
    real, count = getattr(owner, name), itertools.count()

    def failing(*given, **more):
        if next(count) in calls:
            raise RuntimeError("MPS backend out of memory")
        return real(*given, **more)

    monkeypatch.setattr(owner, name, failing)


def test_a_machine_with_no_room_for_one_row_is_told_so(trains, monkeypatch):
    monkeypatch.setattr(machine, "room_for_batches", lambda *_: 1000)
    with pytest.raises(machine.NoRoomError, match=r"even one row.*swarmstep join"):
        trains()


def test_with_no_memory_for_the_leanest_way_a_trainer_waits_and_goes_on(trains, monkeypatch):
    fail_at(monkeypatch, loop.Trainer, "_loss", range(2, 9))
    said = trains("--batch-size=2")
    assert "size of 1 (the loss in pieces, 1 of its layers checkpointed)" in said and said.count("Trying again") == 4


@pytest.mark.parametrize(
    ("owner", "name", "calls", "keys"),
    [
        (Optimizer, "_load", range(5), ""),
        (Optimizer, "_load", range(1, 12), ""),
        (Optimizer, "_is_edited", range(3), ""),
        (Sum, "download", [0], ""),
        (inner.Adam, "direction", [3, 40], "local_steps = 4\n"),
    ],
)
def test_running_out_of_memory_outside_a_pass_does_not_end_the_trainer(trains, monkeypatch, owner, name, calls, keys):
    fail_at(monkeypatch, owner, name, calls)
    assert "memory" in trains(keys=keys).partition("Ctrl-C leaves")[2]


def test_a_trainer_in_float16_scales_its_loss_and_leaves_float16_when_the_model_outgrows_it(trains, monkeypatch):
    monkeypatch.setattr(machine, "precision_of", lambda _: torch.float16)
    loss, learn, scales = loop.Trainer._loss, Learner.learn, []

    def overflowing(trainer, model, rows):
        mean, count = loss(trainer, model, rows)
        return mean * (math.inf if len(scales) > 3 and trainer._ladder.way.precision == torch.float16 else 1), count

    monkeypatch.setattr(loop.Trainer, "_loss", overflowing)
    monkeypatch.setattr(Learner, "learn", lambda it, drawn: scales.append(it.loss_scale) or learn(it, drawn))
    with pytest.warns(UserWarning, match="NaN or infinite"):
        assert "too large for float16" in trains()
    assert min(scales[:4]) > 1000 and set(scales[4:]) == {1}


@pytest.mark.parametrize("is_back", [False, True])
def test_a_full_card_is_refused_at_the_first_start_and_waited_for_after_an_absence(trains, monkeypatch, is_back):
    language_model = train._language_model
    monkeypatch.setattr(train, "_language_model", lambda *given: language_model(*given[:-1], is_back))
    monkeypatch.setattr(machine, "free_bytes", mock.Mock(side_effect=[0, 0, 10**11]))
    with nullcontext() if is_back else pytest.raises(machine.NoRoomError):
        assert trains().count("Trying again") == 2
