"""Two ranks that are one peer train as one process would on the seals' rows. This file is their program too."""

import os
import signal
import sys
import time
import warnings
from itertools import chain, islice
from pathlib import Path

import pytest
import swarmstep
import torch
import torch.distributed as dist
from runs import ON_LOOPBACK, PATIENCE_S, wait_until
from swarmstep.model.local_model import LocalModel
from swarmstep.training import learner, meetings
from swarmstep.training.objective import is_experimenting
from torch import nn

_random = torch.Generator().manual_seed(0)
TEXT = torch.randint(16, (512, 6), generator=_random)
LABELS = TEXT.roll(1, 1).masked_fill(torch.arange(6) >= torch.randint(1, 7, (len(TEXT), 1), generator=_random), -100)
ROWS, BATCH = range(len(TEXT)), 4


def network():
    return nn.Sequential(nn.Embedding(16, 8), nn.Tanh(), nn.Linear(8, 16))


def tokens_loss(model, rows):
    return nn.functional.cross_entropy(model(TEXT[rows]).mT, LABELS[rows]), (LABELS[rows] != -100).sum()


class Job:
    """One rank's model, and the rows of its batches."""

    def __init__(self, folder):
        self.folder, self.model, self.batches, self.rank = folder, network(), [], dist.get_rank()

    def join(self, model=None):
        folder = self.folder / "run" / "first-peer"
        self.optimizer = swarmstep.DistributedOptimizer(model or self.model, folder=folder, **ON_LOOPBACK)
        return self.optimizer

    def minimize(self, change=lambda number, result: result, size=BATCH, data=ROWS, **more):
        """`change` is given the number of each batch that is no experiment's."""

        def loss(model, rows):
            if is_experimenting():
                return tokens_loss(model, rows)
            self.batches.append(rows.tolist())
            return change(len(self.batches), tokens_loss(model, rows))

        return self.optimizer.minimize(loss, data, size, **more)


def with_a_plain_loop(job):
    """Rank 1 has larger batches. One of them is NaN, one is left out, and one is computed on edited parameters."""

    def change(number, result):
        if job.rank == 1 and number in (4, 8):
            return None if number == 8 else (result[0] * torch.nan, result[1])
        return result

    job.join(nn.parallel.DistributedDataParallel(job.model))
    for number, _ in enumerate(islice(job.minimize(change, BATCH + job.rank), 30)):
        if (job.rank, number) == (1, 12):
            job.model[2].weight.data.neg_()
    return job.optimizer


def with_workers_a_loss_scale_and_a_trial_at_every_batch(job):
    learner.TIME_PER_TRIAL = 0
    job.join()
    for _ in range(2):
        list(islice(job.minimize(num_workers=1, loss_scale=1024 >> job.rank), 9))
    return job.optimizer


def with_mishaps(job):
    """Each rank in turn fails in a batch, and is interrupted in one. Then both are interrupted."""

    def change(number, result):
        if number == 8 + 3 * job.rank:
            raise ValueError
        if number == 14 + 3 * job.rank or number == 20:
            signal.raise_signal(signal.SIGINT)
        return result

    signal.signal(signal.SIGINT, signal.default_int_handler)
    raised = []
    job.join()
    while len(job.batches) < 36:
        try:
            list(islice(job.minimize(change), 36 - len(job.batches)))
        except (ValueError, KeyboardInterrupt) as error:
            raised.append((len(job.batches), type(error)))
            dist.barrier()
    assert raised == [(it, ValueError) for it in (8, 11)] + [(it, KeyboardInterrupt) for it in (14, 17, 20)]
    return job.optimizer


def with_losses_that_are_refused_first(job):
    """One rank's fault is raised on both, and both go on with another loss."""

    def one_counts_rows(model, rows):
        mean, count = tokens_loss(model, rows)
        return mean, len(rows) if job.rank else count

    def all_ranks_count(model, rows):
        mean, count = tokens_loss(model, rows)
        dist.all_reduce(total := count.clone())
        return mean * count / total, total

    wrapper, optimizer = nn.parallel.DistributedDataParallel(job.model), job.join()
    for loss, reason in [
        (one_counts_rows, "swapped rows"),
        (all_ranks_count, "talks to other ranks"),
        (lambda _, rows: tokens_loss(wrapper, rows), "talks to other ranks"),
    ]:
        with pytest.raises(swarmstep.LossError, match=reason):
            optimizer.minimize(loss, ROWS, BATCH)
    list(islice(job.minimize(), 18))
    return optimizer


def with_one_rank_that_differs(job):
    """Rank 1 has its rows in another order, and then another loss. Neither brings a batch to the swarm."""

    def scaled(model, rows):
        mean, count = tokens_loss(model, rows)
        return mean / (1 + job.rank), count

    optimizer, rows = job.join(), torch.arange(len(TEXT))
    with pytest.raises(swarmstep.DataSetError, match="another order"):
        next(optimizer.minimize(tokens_loss, rows.flip(0) if job.rank else rows, BATCH))
    with pytest.raises(swarmstep.LossError, match="not the run's loss"):
        next(optimizer.minimize(scaled, rows, BATCH))
    dist.barrier()
    sys.exit(0)


def with_streams(job):
    """Their first batches are the same, and rank 1's is the longer."""
    stream = [*range(BATCH), *range(100 * job.rank + BATCH, 100 * job.rank + BATCH * (7 + job.rank))]
    with job.join() as optimizer:
        assert len(list(job.minimize(data=iter(stream)))) == 7
        if job.rank == 0:
            assert optimizer.status()["drop_reasons"]["repeated"] == 1
        assert optimizer.epoch == 2
    sys.exit(0)


def with_a_failed_load(job):
    def fail(*_):
        raise MemoryError

    if job.rank == 1:
        LocalModel.load = fail
    with pytest.raises(MemoryError):
        job.join()
    dist.barrier()
    sys.exit(0)


def with_one_rank_that_clips(job):
    job.join()
    with pytest.raises(swarmstep.LossError, match="clip_norm"):
        for _ in job.minimize():
            if job.rank == 1:
                job.model[2].weight.register_hook(lambda it: it.clamp(-0.001, 0.001))
    dist.barrier()
    sys.exit(0)


def with_one_ranks_look(job):
    """A slow rank is waited for. One that waits in a collective call is not."""
    meetings.DEADLOCK_S = 1
    job.join()
    batches = job.minimize()
    dist.barrier()
    time.sleep(2 * job.rank)
    next(batches)
    if job.rank == 0:
        with pytest.raises(swarmstep.SwarmstepError, match="rank 1 waits for it in a collective call"):
            next(batches)
    dist.barrier()
    sys.exit(0)


def with_a_slow_rank_that_has_sent(job):
    """Gloo counts sends among its calls, and ranks need not have begun as many."""
    meetings.DEADLOCK_S = 1
    optimizer = job.join()
    if is_first := dist.get_rank() == 0:
        sending = dist.isend(torch.ones(1), 1)
        time.sleep(3)
    optimizer.restore()
    sending.wait() if is_first else dist.recv(torch.ones(1), 0)
    dist.barrier()
    sys.exit(0)


def with_a_block_that_a_signal_has_left_open(job):
    """A handler may raise just as a `with` block ends. Its manager is then closed only when it is collected."""
    optimizer = job.join()
    if dist.get_rank() == 0:
        optimizer._meetings.sharing_errors().__enter__()
    optimizer.restore()
    dist.barrier()
    sys.exit(0)


def with_an_interrupted_wait(job):
    """Rank 0 never comes to the step. Rank 1 is interrupted as it waits there, and can exit."""
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    optimizer = job.join()
    if dist.get_rank() == 1:
        with pytest.raises(KeyboardInterrupt):
            signal.alarm(1)
            optimizer.restore()
    else:
        wait_until((job.folder / "rank-1-has-ended").exists)
    sys.exit(0)


def until_the_end(job):
    optimizer = job.join()
    list(job.minimize(num_workers=1))
    assert optimizer.ended and optimizer.epoch == 3
    return optimizer


def without_a_run(job):
    return swarmstep.DistributedOptimizer(job.model, "no invitation", **ON_LOOPBACK)


def start(office, monkeypatch, loop):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if os.uname().sysname == "Linux" else "lo0")
    return [office.spawn(sys.executable, __file__, loop, rank, office.folder, stdout=None) for rank in (0, 1)]


def begin(office):
    torch.manual_seed(0)
    office.init(original := network(), rows=len(TEXT), target_samples=24, codec="f32")
    return original


@pytest.mark.parametrize(
    ("loop", "drops"),
    [
        ("with_a_plain_loop", ["not_finite"]),
        ("with_workers_a_loss_scale_and_a_trial_at_every_batch", []),
        ("with_mishaps", ["interrupted"]),
        ("with_losses_that_are_refused_first", []),
    ],
)
def test_both_ranks_batches_count_by_their_tokens_and_both_get_the_runs_parameters(office, monkeypatch, loop, drops):
    alone = begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, loop)] == [0, 0]
    first, second = (torch.load(office.folder / f"report-{rank}") for rank in (0, 1))
    torch.testing.assert_close(first["model"], second["model"], atol=0, rtol=0)
    assert len(first["epochs"]) >= 3 and first["drops"] == drops
    for rows, reported in first["epochs"]:
        alone.zero_grad()
        (mean := tokens_loss(alone, rows)[0]).backward()
        torch.optim.SGD(alone.parameters(), lr=1.0).step()
        assert reported == pytest.approx(mean.item(), rel=1e-4)
    torch.testing.assert_close(first["model"], alone.state_dict(), atol=1e-5, rtol=0)
    counted = {row for rows, _ in first["epochs"] for row in rows}
    assert all(len(counted & set(chain(*it["batches"]))) > len(counted) / 3 for it in (first, second))


def test_every_ranks_loop_ends_with_the_run(office, monkeypatch):
    office.init(network(), '[schedule]\ndecay = "linear"\ndecay_epochs = 3\n', rows=len(TEXT))
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "until_the_end")] == [0, 0]


def test_every_rank_learns_that_the_run_cannot_be_joined(office, monkeypatch):
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "without_a_run")] == [3, 3]


def test_a_load_that_fails_on_one_rank_raises_on_all(office, monkeypatch):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "with_a_failed_load")] == [0, 0]


def test_streams_end_together_and_a_batch_that_two_ranks_have_counts_once(office, monkeypatch):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "with_streams")] == [0, 0]


def test_every_rank_is_held_to_rank_0s_rows_and_loss(office, monkeypatch):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "with_one_rank_that_differs")] == [0, 0]


def test_a_sound_job_is_not_refused(office, monkeypatch):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "with_a_slow_rank_that_has_sent")] == [0, 0]


def test_a_rank_that_clips_by_hand_raises_on_all(office, monkeypatch):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "with_one_rank_that_clips")] == [0, 0]


def test_a_batch_that_one_rank_draws_alone_is_refused(office, monkeypatch):
    begin(office)
    assert [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, "with_one_ranks_look")] == [0, 0]


def test_collecting_garbage_calls_no_meeting_off(office, monkeypatch):
    begin(office)
    ranks = start(office, monkeypatch, "with_a_block_that_a_signal_has_left_open")
    assert [rank.wait(PATIENCE_S) for rank in ranks] == [0, 0]


def test_a_rank_that_waits_for_another_can_be_interrupted_and_exit(office, monkeypatch):
    begin(office)
    first, second = start(office, monkeypatch, "with_an_interrupted_wait")
    assert second.wait(PATIENCE_S) == 0
    (office.folder / "rank-1-has-ended").touch()
    assert first.wait(PATIENCE_S) == 0


def main(loop, rank, folder):
    dist.init_process_group("gloo", (folder / "meeting").as_uri(), world_size=2, rank=int(rank))
    warnings.simplefilter("ignore")
    try:
        swarm = globals()[loop](job := Job(folder))
    except swarmstep.InvitationError:
        sys.exit(3)
    with swarm:
        report = {"model": job.model.state_dict(), "batches": job.batches}
        if rank == "0":
            seals = [seal for seal in swarm.seals() if seal.contributions and seal.epoch <= swarm.epoch]
            report["epochs"] = [
                (swarm.rows_of(at for one in it.contributions for at in one.ids), it.loss) for it in seals
            ]
            report["drops"] = sorted(swarm.status()["drop_reasons"].keys() - {"missed_epoch"})
    torch.save(report, folder / f"report-{rank}")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
