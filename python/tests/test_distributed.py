"""Two ranks that are one peer train as one process would on the seals' rows. This file is their program too."""

import os
import signal
import sys
import time
import warnings
from pathlib import Path

import pytest
import swarmstep
import test_frameworks
import torch
import torch.distributed as dist
from runs import ON_LOOPBACK, PATIENCE_S, wait_until
from swarmstep.training import meetings
from test_frameworks import BATCH, DATA, Job, assert_is_sgd, begin, llama
from torch.utils.data import DataLoader


def with_a_plain_loop(job):
    """Rank 1 has larger batches. One of them is NaN, one is left out, and one is computed on edited parameters."""
    rank, model = dist.get_rank(), torch.nn.parallel.DistributedDataParallel(job.model)
    optimizer = swarmstep.DistributedOptimizer(model, **job.peer)
    for number, batch in enumerate(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH + rank, batches=30))):
        if (rank, number) == (1, 12):
            job.model.lm_head.weight.data.neg_()
        (loss := model(**batch).loss).backward()
        if (rank, number) == (1, 4):
            job.model.lm_head.weight.grad[0, 0] = torch.nan
        optimizer.skip() if (rank, number) == (1, 8) else optimizer.step(loss=loss)
    return optimizer


def with_a_skip_in_mid_step(job):
    accelerator = test_frameworks.Accelerator(cpu=True, gradient_accumulation_steps=2, peer=job.peer)
    model, optimizer, loader = accelerator.prepare(job.model, torch.optim.AdamW(job.model.parameters()), job.loader())
    for number, batch in enumerate(loader):
        with accelerator.accumulate(model):
            if dist.get_rank() == 1 and number in (6, 11):
                accelerator.swarm.skip()
            else:
                accelerator.backward(model(**batch).loss)
                optimizer.step()
    return accelerator.swarm


def with_new_wrappers(job):
    """Each wrapper has collective calls of its own, which rank 1 would miss by leaving out its first batch."""
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    batches = iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH)))
    for options in ({}, {"find_unused_parameters": True}, {"static_graph": True}):
        model = torch.nn.parallel.DistributedDataParallel(job.model, **options)
        for number in range(8):
            batch = next(batches)
            if (dist.get_rank(), number) == (1, 0):
                optimizer.skip()
            else:
                (loss := model(**batch).loss).backward()
                optimizer.step(loss=loss)
    return optimizer


def with_a_wrapper_that_was_tried_out(job):
    """A forward pass has left it ready to average the next gradient."""
    model, sizes = torch.nn.parallel.DistributedDataParallel(job.model), [None, None]
    model(DATA[0]["input_ids"][None])
    optimizer = swarmstep.DistributedOptimizer(model, **job.peer)
    for batch in DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH, batches=24)):
        (loss := model(**batch).loss).backward()
        dist.all_gather_object(sizes, job.model.lm_head.weight.grad.norm().item())
        assert sizes[0] != sizes[1]
        optimizer.step(loss=loss)
    return optimizer


def with_two_fits(job):
    class Module(test_frameworks.Module):
        def validation_step(self, batch):
            self.log("rows", float(len(batch["labels"])), reduce_fx="sum", sync_dist=True)

    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = test_frameworks.LightningTrainer(accelerator="cpu", devices=2, peer=job.peer, **quiet)
    module = Module(job)
    for trainer.fit_loop.max_epochs in (1, 2):
        trainer.fit(module, job.loader(), DataLoader(DATA[:16], BATCH))
    assert trainer.callback_metrics["rows"] == 16
    return trainer.swarm


def with_mishaps(job):
    """Each rank in turn leaves a step out, fails in one, and is interrupted in one. Then both are interrupted."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    rank, optimizer, raised = dist.get_rank(), swarmstep.DistributedOptimizer(job.model, **job.peer), []
    batches = iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH)))
    for number in range(36):
        try:
            (loss := job.model(**next(batches)).loss).backward()
            if number == 2 + 3 * rank:
                optimizer._sampler.forget(1)
                optimizer.zero_grad()
            elif number == 8 + 3 * rank:
                optimizer.step(weight=-1)
            elif number == 14 + 3 * rank or (number, rank) == (20, 0):
                optimizer.step(lambda: signal.raise_signal(signal.SIGINT))
            elif number == 20:
                signal.raise_signal(signal.SIGINT)
            else:
                optimizer.step(loss=loss)
        except (ValueError, KeyboardInterrupt) as error:
            raised.append((number, type(error)))
            dist.barrier()
            batches = iter(DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH)))
    assert raised == [(it, ValueError) for it in (8, 11)] + [(it, KeyboardInterrupt) for it in (14, 17, 20)]
    return optimizer


def with_a_failed_load(job):
    def fail(*_):
        raise MemoryError

    if dist.get_rank() == 1:
        swarmstep.model.local_model.LocalModel.load = fail
    with pytest.raises(MemoryError):
        swarmstep.DistributedOptimizer(job.model, **job.peer)
    dist.barrier()
    sys.exit(0)


def with_an_own_all_reduce(job):
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    with pytest.raises(swarmstep.ModelMismatchError, match="all_reduce"):
        for batch in DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH, batches=2)):
            job.model(**batch).loss.backward()
            for parameter in job.model.parameters():
                dist.all_reduce(parameter.grad)
            optimizer.step()
    dist.barrier()
    sys.exit(0)


def with_one_rank_that_clips(job):
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    with pytest.raises(swarmstep.WeightError, match="clip_norm"):
        for batch in DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH, batches=4)):
            job.model(**batch).loss.backward()
            if dist.get_rank() == 1:
                job.model.lm_head.weight.grad.clamp_(-0.001, 0.001)
            optimizer.step()
    dist.barrier()
    sys.exit(0)


def with_a_late_all_reduce_of_one_tensor(job):
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    for batch in DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH, batches=2)):
        (loss := job.model(**batch).loss).backward()
        dist.all_reduce(loss.detach())
        optimizer.step()
    job.model(**batch).loss.backward()
    gradient = next(job.model.parameters()).grad
    with pytest.raises(swarmstep.ModelMismatchError, match="all_reduce"):
        dist.all_reduce(gradient.data[0])
    optimizer.close()
    dist.all_reduce(gradient)
    sys.exit(0)


def with_one_ranks_look(job):
    """A slow rank is waited for. One that waits in a collective call is not."""
    meetings.DEADLOCK_S = 1
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    loader = DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH))
    dist.barrier()
    time.sleep(2 * dist.get_rank())
    next(iter(loader))
    if dist.get_rank() == 0:
        with pytest.raises(swarmstep.SwarmstepError, match="rank 1 waits for it in a collective call"):
            next(iter(loader))
    dist.barrier()
    sys.exit(0)


def with_a_slow_rank_that_has_sent(job):
    """Gloo counts sends among its calls, and ranks need not have begun as many."""
    meetings.DEADLOCK_S = 1
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    if is_first := dist.get_rank() == 0:
        sending = dist.isend(torch.ones(1), 1)
        time.sleep(3)
    optimizer.skip()
    sending.wait() if is_first else dist.recv(torch.ones(1), 0)
    dist.barrier()
    sys.exit(0)


def with_a_factor_that_is_the_ranks_by_chance(job):
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    for batch in DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH, batches=12)):
        errors, mask = job.model(batch["input_ids"]).logits[..., 0].square(), batch["labels"] != -100
        ((errors * mask).sum() / mask.sum() * 2).backward()
        optimizer.step()
    dist.barrier()
    sys.exit(0 if optimizer.epoch else 1)


def with_all_ranks_count_and_no_factor(job):
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    with pytest.raises(swarmstep.WeightError, match="count of them all"):
        for batch in DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, test_frameworks.TARGET, batches=12)):
            scores, mask = job.model(batch["input_ids"]).logits, batch["labels"] != -100
            dist.all_reduce(count := mask.sum())
            total = torch.nn.functional.cross_entropy(scores.transpose(1, 2), batch["labels"], reduction="sum")
            (total / count).backward()
            optimizer.step()
    assert optimizer.epoch == 0
    dist.barrier()
    sys.exit(0)


def with_a_trainer_that_makes_two_passes(job):
    def compute_loss(self, model, inputs, num_items_in_batch, **_):
        return model(**inputs, num_items_in_batch=num_items_in_batch).loss

    once = test_frameworks.Trainer.training_step
    test_frameworks.Trainer.compute_loss = compute_loss
    test_frameworks.Trainer.training_step = lambda *given: once(*given) + once(*given)
    swarm = test_frameworks.with_trainer(job)
    dist.barrier()
    sys.exit(0 if swarm.epoch else 1)


def with_a_block_that_a_signal_has_left_open(job):
    """A handler may raise just as a `with` block ends. Its manager is then closed only when it is collected."""
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    if dist.get_rank() == 0:
        optimizer._meetings.sharing_errors().__enter__()
    optimizer.skip()
    dist.barrier()
    sys.exit(0)


def with_a_trainer_that_expects_all_ranks_count(job):
    def compute_loss(self, model, inputs, num_items_in_batch, **_):
        return model(**inputs, num_items_in_batch=num_items_in_batch).loss * self.accelerator.num_processes

    test_frameworks.Trainer.compute_loss = compute_loss
    with pytest.raises(swarmstep.WeightError, match="leave that factor out"):
        test_frameworks.with_trainer(job)
    dist.barrier()
    sys.exit(0)


def with_an_interrupted_wait(job):
    """Rank 0 never comes to the step. Rank 1 is interrupted as it waits there, and can exit."""
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    if dist.get_rank() == 1:
        with pytest.raises(KeyboardInterrupt):
            signal.alarm(1)
            optimizer.skip()
    else:
        wait_until((job.out.parent / "rank-1-has-ended").exists)
    sys.exit(0)


def with_sigterm_under_lightning(job):
    """The signal comes to rank 0 alone, while rank 1 goes on to its step."""
    if dist.get_rank() == 0:
        test_frameworks.Module.on_after_backward = lambda _: signal.raise_signal(signal.SIGTERM)
    job.accumulation = 1
    test_frameworks.with_lightning(job)


def until_the_end(job):
    optimizer = swarmstep.DistributedOptimizer(job.model, **job.peer)
    for batch in DataLoader(DATA, batch_sampler=optimizer.sampler(DATA, BATCH)):
        job.model(**batch).loss.backward()
        optimizer.step()
    assert optimizer.ended and optimizer.epoch == 3
    return optimizer


def without_a_run(job):
    return swarmstep.DistributedOptimizer(job.model, "no invitation", **ON_LOOPBACK)


def start(office, monkeypatch, loop):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if os.uname().sysname == "Linux" else "lo0")
    return [office.spawn(sys.executable, __file__, loop, rank, office.folder, stdout=None) for rank in (0, 1)]


@pytest.mark.parametrize(
    "loop",
    [
        "with_a_plain_loop",
        "with_trainer",
        "with_accelerate",
        "with_lightning",
        "with_a_skip_in_mid_step",
        "with_new_wrappers",
        "with_a_wrapper_that_was_tried_out",
        "with_two_fits",
        "with_mishaps",
    ],
)
def test_both_ranks_batches_count_by_their_tokens_and_both_get_the_runs_parameters(office, monkeypatch, loop):
    original = begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, loop)] == [0, 0]
    first, second = (torch.load(office.folder / f"report-{rank}") for rank in (0, 1))
    assert all(torch.equal(values, second["model"][name]) for name, values in first["model"].items())
    (model := llama()).load_state_dict(first["model"])
    assert_is_sgd(original, model, first["epochs"], 1e-4)
    counted = {tuple(DATA[row]["input_ids"].tolist()) for rows, _ in first["epochs"].values() for row in rows}
    assert all(len(counted & set(map(tuple, it["texts"]))) > len(counted) / 3 for it in (first, second))
    assert first["drops"] == {"with_a_plain_loop": ["not_finite"], "with_mishaps": ["interrupted"]}.get(loop, [])


def test_every_ranks_loop_ends_with_the_run(office, monkeypatch):
    office.init(llama(), '[schedule]\ndecay = "linear"\ndecay_epochs = 3\n', rows=len(DATA))
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "until_the_end")] == [0, 0]


def test_every_rank_learns_that_the_run_cannot_be_joined(office, monkeypatch):
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "without_a_run")] == [3, 3]


@pytest.mark.parametrize(
    "loop", ["with_a_failed_load", "with_an_own_all_reduce", "with_a_late_all_reduce_of_one_tensor"]
)
def test_a_load_that_fails_on_one_rank_or_a_loop_that_mixes_gradients_raises_on_all(office, monkeypatch, loop):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, loop)] == [0, 0]


def test_a_rank_that_clips_by_hand_raises_on_all(office, monkeypatch):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "with_one_rank_that_clips")] == [0, 0]


def test_a_batch_that_one_rank_draws_alone_is_refused(office, monkeypatch):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "with_one_ranks_look")] == [0, 0]


@pytest.mark.parametrize(
    "loop",
    [
        "with_a_slow_rank_that_has_sent",
        "with_a_factor_that_is_the_ranks_by_chance",
        "with_a_trainer_that_makes_two_passes",
    ],
)
def test_a_sound_job_is_not_refused(office, monkeypatch, loop):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, loop)] == [0, 0]


def test_ranks_that_each_weigh_by_the_count_of_all_are_refused_before_a_step_counts(office, monkeypatch):
    begin(office)
    ranks = start(office, monkeypatch, "with_all_ranks_count_and_no_factor")
    assert [rank.wait(PATIENCE_S) for rank in ranks] == [0, 0]


def test_collecting_garbage_calls_no_meeting_off(office, monkeypatch):
    begin(office)
    ranks = start(office, monkeypatch, "with_a_block_that_a_signal_has_left_open")
    assert [rank.wait(PATIENCE_S) for rank in ranks] == [0, 0]


def test_a_trainers_loss_that_is_multiplied_by_the_ranks_is_refused(office, monkeypatch):
    begin(office)
    ranks = start(office, monkeypatch, "with_a_trainer_that_expects_all_ranks_count")
    assert [rank.wait(PATIENCE_S) for rank in ranks] == [0, 0]


def test_a_rank_that_waits_for_another_can_be_interrupted_and_exit(office, monkeypatch):
    begin(office)
    first, second = start(office, monkeypatch, "with_an_interrupted_wait")
    assert second.wait(PATIENCE_S) == 0
    (office.folder / "rank-1-has-ended").touch()
    assert first.wait(PATIENCE_S) == 0


def test_sigterm_ends_all_ranks_under_lightning(office, monkeypatch):
    begin(office)
    first, _ = (rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "with_sigterm_under_lightning"))
    assert first == 128 + signal.SIGTERM


def main(loop, rank, folder):
    os.environ |= {"RANK": rank, "LOCAL_RANK": rank, "WORLD_SIZE": "2", "LOCAL_WORLD_SIZE": "2"}
    os.environ |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": "0"}
    dist.init_process_group("gloo", (folder / "meeting").as_uri(), world_size=2, rank=int(rank))
    warnings.simplefilter("ignore")
    job, texts = Job(None, steps=12, accumulation=2, ranks=2), []
    job.peer, job.out = ON_LOOPBACK | {"folder": folder / "run" / "first-peer"}, folder / "out"
    job.model.model.embed_tokens.register_forward_pre_hook(lambda _, inputs: texts.extend(inputs[0].tolist()))
    try:
        swarm = (vars(test_frameworks) | globals())[loop](job)
    except swarmstep.InvitationError:
        sys.exit(3)
    with swarm:
        report = {"model": job.model.state_dict(), "texts": texts}
        if rank == "0":
            seals = [seal for seal in swarm.seals() if seal.contributions and seal.epoch <= swarm.epoch]
            rows = [swarm.rows_of(at for one in seal.contributions for at in one.ids) for seal in seals]
            report["epochs"] = {seal.steps: (own, seal.loss) for seal, own in zip(seals, rows, strict=True)}
            report["drops"] = sorted(swarm.status()["drop_reasons"].keys() - {"missed_epoch"})
    torch.save(report, folder / f"report-{rank}")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
