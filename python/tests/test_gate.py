"""The benchmark in bench/gate codes as the product does, and its fast kernel computes what PyTorch does."""

import math
import shutil
import subprocess
from pathlib import Path

import pytest
import torch

from bench.gate import gradients, model
from bench.gate.__main__ import carry_out, missing
from bench.gate.codes import Senders, named
from bench.gate.optimizers import Optimizer
from bench.gate.plan import searches
from bench.gate.report import row, verdicts
from bench.gate.results import read
from bench.gate.swarm import Swarm
from bench.gate.training import Training
from bench.gate.trial import Trial

EXAMPLES = Path(__file__).resolve().parents[2] / "target/debug/examples"
TINY = "width=64 layers=2 vocabulary=64 context=32 rows_each=2"
OWNERS = "optimizer=muon fibre=1 cable=1/8 slow=1/32 sums=2 down=1/16 rotations=32 rate=.02"
ONE = "name=one optimizer=muon staleness=0 fibre=exact cable=exact slow=exact sums=exact down=exact"

needs_examples = pytest.mark.skipif(not (EXAMPLES / "steps").exists(), reason="needs `make build`")
needs_compiler = pytest.mark.skipif(not shutil.which("g++"), reason="the kernel needs g++")


def weights_and_rows(trial):
    generator = torch.Generator().manual_seed(0)
    weights = {name: (5 * stack).bfloat16() for name, stack in model.first_weights(trial, generator).items()}
    return weights, torch.randint(48, (trial.contributors * trial.rows_each, trial.context + 1), generator=generator)


@needs_examples
@pytest.mark.parametrize("name", ["1", "1/4+", "t0.95"])
def test_each_group_gets_the_weighted_sum_of_what_its_members_send_in_the_products_formats(name):
    values = torch.randn(3, 1100, 256, generator=torch.Generator().manual_seed(0)).bfloat16()
    code, weights = named(name), torch.tensor([1.0, 2.0, 3.0])
    senders = Senders([code] * 3, torch.arange(3), weights, 2, values.device)
    exact = values.float() * weights[:, None, None]
    for found, parts in zip(senders.send(values, torch.tensor([7])), exact.split(2), strict=True):
        assert 0.7 < (found - parts.sum(0)).square().sum() / parts.square().sum() / code.variance < 1.05
    assert 8 * senders.sent_bytes / values.numel() == pytest.approx(1, abs=0.07)


@needs_examples
@pytest.mark.parametrize(
    ("rule", "name", "settings", "tolerance"),
    [
        ("adamw", "up", "", 1e-4),
        ("table", "head", "optimizer=muon beta1=.9 beta2=.95 table_lookahead=3", 1e-4),
        ("matrix", "up", "optimizer=muon momentum=.95 nesterov=.95 lookahead=3", 0.04),  # Newton-Schulz is in bf16.
    ],
)
def test_the_optimizers_step_as_the_rust_defaults_do(rule, name, settings, tolerance):
    values = torch.randn(21, 1, 128, 64, generator=torch.Generator().manual_seed(0)) / 50
    output = subprocess.check_output([EXAMPLES / "steps", rule, "128", "64", ".02"], input=values.numpy().tobytes())
    rust, weights = torch.frombuffer(bytearray(output), dtype=torch.float32).view(1, 128, 64), values[0].clone()
    optimizer = Optimizer(Trial().changed(f"rate=.02 head_rate=.02 decay=.002 {settings}"), name, weights)
    optimizer.owner.send = lambda exact, *_, **__: exact
    for gradient in values[1:]:
        optimizer.step(gradient, torch.tensor(1.0), torch.ones(1), torch.tensor([0]))
    assert (weights - rust).norm() < tolerance * (rust - values[0]).norm()


@needs_compiler
def test_the_kernel_gives_each_contributor_the_gradient_that_pytorch_does():
    trial = Trial().changed(f"{TINY} contributors=3")
    weights, rows = weights_and_rows(trial)
    counted = (rows[:, 1:] % 4 > 0).flatten().float()
    loss, expected = gradients.by_pytorch(trial, weights, rows, counted)
    own_loss, found = gradients.ByKernel(trial, weights)(rows, counted)
    assert float(own_loss) == pytest.approx(float(loss), rel=1e-3)
    assert max((found[key] - it).norm() / it.norm() for key, it in expected.items()) < 0.03


@needs_examples
@needs_compiler
def test_contributors_that_agree_get_their_gradient_back_only_with_a_rotation_each():
    def error(settings):
        trial = Trial().changed(f"{TINY} contributors=320 {settings}")
        weights, rows = weights_and_rows(trial)
        rows = rows[:1].repeat(len(rows), 1)
        seeds = dict.fromkeys(weights, torch.tensor([1 << 32]))
        _, mean = Swarm(trial, weights, torch.Generator().manual_seed(0)).gradients(weights, rows, seeds)
        exact = gradients.by_pytorch(trial, weights, rows[:2], torch.ones(64))[1]["up", 1][0] / 64
        return (mean["up"][1] - exact).norm() / exact.norm()

    assert error(OWNERS) < 0.2 and error(f"{OWNERS} rotations=0") > 0.5


def test_a_search_follows_a_factor_while_the_loss_falls_and_keeps_only_what_helps():
    (search,), losses = searches("rate=1 | rate*2 | beta1=.5  # no better\n | ? seed=1 | ! seed=2 | ? epochs=5"), {}
    for trial in missing(search, losses):
        losses[trial] = abs(math.log(trial.rate / 0.25)) + trial.seed
    assert [str(trial) for trial in losses] == [
        *(f"rate={rate}" for rate in (1.0, 2.0, 0.5, 0.25, 0.125)),
        *("rate=0.25 beta1=0.5", "seed=1 rate=0.25", "seed=2 rate=0.25", "seed=2 epochs=5 rate=0.25"),
    ]


@needs_examples
@needs_compiler
def test_both_optimizers_learn_and_no_trial_is_run_twice(tmp_path):
    short = f"{TINY} contributors=8 epochs=40"
    plan = f"{short}\n{short} {OWNERS} blackouts=1 | ? fibre=1+ cable=1/4+ slow=t0.25"
    for _ in range(2):
        carry_out(plan, (torch.arange(20_000) % 61).short(), tmp_path / "results.csv")
    assert len((tmp_path / "results.csv").read_text().splitlines()) == 4
    assert all(loss < 1 for loss in read(tmp_path / "results.csv").values())


@needs_compiler
def test_exact_codes_give_the_gradient_of_all_rows_as_one_batch():
    trial = Trial().changed(f"{TINY} contributors=40 {ONE}")
    weights, rows = weights_and_rows(trial)
    swarm = Swarm(trial, weights, torch.Generator().manual_seed(0))
    _, mean = swarm.gradients(weights, rows, dict.fromkeys(weights, torch.tensor([0])))
    counted = swarm.counted.flatten()
    whole = gradients.by_pytorch(trial.changed("rows_each=80"), weights, rows, counted / counted.sum())[1]
    assert max((mean[name][layer] - it[0]).norm() / it.float().norm() for (name, layer), it in whole.items()) < 0.03


@needs_compiler
@pytest.mark.parametrize("staleness", [0, 1])
def test_the_next_gradient_is_of_weights_that_are_as_old_as_the_staleness_says(staleness):
    trial = Trial().changed(f"{TINY} contributors=4 epochs=10 {ONE} staleness={staleness}")
    training = Training(trial, (torch.arange(20_000) % 61).short())
    history = [training.weights["up"].bfloat16()]
    for _ in range(2):
        training.step()
        history.append(training.weights["up"].bfloat16())
    assert [torch.equal(it, training.used["up"]) for it in history] == [False, staleness == 1, staleness == 0]


def test_a_recipes_best_trial_is_held_to_the_best_of_one_process_on_the_same_samples():
    losses = {f"{ONE} epochs=1000": 2.0, f"{ONE} epochs=1000 rate=1": 2.2, f"{ONE} epochs=250": 3.0}
    losses |= {"name=coarse epochs=1000": 2.5, "name=coarse epochs=1000 rate=1": math.nan, "name=coarse seed=1": 1.0}
    losses |= {"name=coarse epochs=1000 rate=2": 2.6, "name=ruined epochs=1000": 4.0}
    coarse, ruined = verdicts({Trial().changed(settings): loss for settings, loss in losses.items()})
    assert (coarse.gap, coarse.worth, ruined.gap, ruined.worth) == (0.25, pytest.approx(0.5), 1.0, None)
    assert row(coarse, {"coarse": 100}).endswith("| +25.0% | 50% | 20.0 |")


def test_a_stale_or_coded_trial_cannot_stand_for_one_process():
    for settings in "staleness=1", "down=4", "resets=.01":
        with pytest.raises(ValueError, match="not one process"):
            verdicts({Trial().changed(f"{ONE} {settings}"): 2.0})
