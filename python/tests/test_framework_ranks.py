"""Two ranks of a job under Trainer or Lightning are one peer. Each is a process that runs this file."""

import json
import os
import signal
import sys
import warnings
from pathlib import Path

import pytest
import swarmstep
import test_frameworks
import torch
import torch.distributed as dist
from runs import ON_LOOPBACK, PATIENCE_S, command, wait_until
from swarmstep.training.objective import is_experimenting
from test_frameworks import BATCH, DATA, Job, assert_is_sgd, begin, llama
from torch.utils.data import DataLoader


def with_two_fits(job):
    class Module(test_frameworks.Module):
        def training_step(self, batch, index):
            self.log("loss", loss := super().training_step(batch, index), sync_dist=True)
            return loss

        def validation_step(self, batch):
            self.log("rows", float(len(batch["labels"])), reduce_fx="sum", sync_dist=True)

    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = test_frameworks.LightningTrainer(accelerator="cpu", devices=2, peer=job.peer, **quiet)
    module = Module(job)
    for trainer.fit_loop.max_epochs in (1, 2):
        trainer.fit(module, job.loader(), DataLoader(DATA[:16], BATCH))
    assert trainer.callback_metrics["rows"] == 16
    return trainer.swarm


def with_a_trainer_that_divides_by_its_items(job):
    def compute_loss(self, model, inputs, num_items_in_batch, **_):
        return model(**inputs, num_items_in_batch=num_items_in_batch).loss

    test_frameworks.Trainer.compute_loss = compute_loss
    return test_frameworks.with_trainer(job)


def with_a_trainer_that_expects_all_ranks_count(job):
    def compute_loss(self, model, inputs, num_items_in_batch, **_):
        return model(**inputs, num_items_in_batch=num_items_in_batch).loss * self.accelerator.num_processes

    test_frameworks.Trainer.compute_loss = compute_loss
    with pytest.raises(swarmstep.LossError, match="leave that factor out"):
        test_frameworks.with_trainer(job)
    dist.barrier()
    sys.exit(0)


def with_sigterm_under_lightning(job):
    """The signal comes to rank 0 alone, while rank 1 goes on to its step."""
    if dist.get_rank() == 0:
        test_frameworks.Module.on_after_backward = lambda _: signal.raise_signal(signal.SIGTERM)
    job.accumulation = 1
    test_frameworks.with_lightning(job)


def with_no_end_under_lightning(job):
    test_frameworks.Module.on_train_batch_end = lambda *_: (job.out.parent / "training").touch()
    job.steps = 10**6
    test_frameworks.with_lightning(job)


def start(office, monkeypatch, loop):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if os.uname().sysname == "Linux" else "lo0")
    return [office.spawn(sys.executable, __file__, loop, rank, office.folder, stdout=None) for rank in (0, 1)]


def play(office, monkeypatch, loop):
    return [rank.wait(PATIENCE_S) for rank in start(office, monkeypatch, loop)]


@pytest.mark.parametrize(
    "loop", ["with_trainer", "with_lightning", "with_two_fits", "with_a_trainer_that_divides_by_its_items"]
)
def test_both_ranks_batches_count_by_their_tokens_and_both_get_the_runs_parameters(office, monkeypatch, loop):
    original = begin(office)
    assert play(office, monkeypatch, loop) == [0, 0]
    first, second = (torch.load(office.folder / f"report-{rank}") for rank in (0, 1))
    assert all(torch.equal(values, second["model"][name]) for name, values in first["model"].items())
    (model := llama()).load_state_dict(first["model"])
    assert_is_sgd(original, model, first["epochs"], 1e-4)
    counted = {tuple(DATA[row]["input_ids"].tolist()) for rows, _ in first["epochs"].values() for row in rows}
    assert all(len(counted & set(map(tuple, it["texts"]))) > len(counted) / 3 for it in (first, second))
    assert first["drops"] == []


def test_a_trainer_that_multiplies_its_loss_by_the_ranks_is_refused(office, monkeypatch):
    begin(office)
    assert play(office, monkeypatch, "with_a_trainer_that_expects_all_ranks_count") == [0, 0]


def test_sigterm_ends_all_ranks_under_lightning(office, monkeypatch):
    begin(office)
    assert play(office, monkeypatch, "with_sigterm_under_lightning")[0] == 128 + signal.SIGTERM


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGINT])
def test_in_a_pause_a_signal_to_another_rank_than_the_peers_ends_all_too(office, monkeypatch, ending):
    def status():
        return json.loads(command("status", "--json", "--dir", office.first_folder))

    begin(office)
    ranks = start(office, monkeypatch, "with_no_end_under_lightning")
    wait_until((office.folder / "training").exists)
    command("amend", "--dir", office.dir, "--peer", wait_until(lambda: status()["dialable_at"]), "--yes", "--pause")
    wait_until(lambda: status()["phase"] == "paused")
    ranks[1].send_signal(ending)
    assert [rank.wait(PATIENCE_S) for rank in ranks] == [int(ending == signal.SIGINT)] * 2


def main(loop, rank, folder):
    def note(_, inputs):
        if not is_experimenting():
            texts.extend(inputs[0].tolist())

    os.environ |= {"RANK": rank, "LOCAL_RANK": rank, "WORLD_SIZE": "2", "LOCAL_WORLD_SIZE": "2"}
    os.environ |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": "0"}
    dist.init_process_group("gloo", (folder / "meeting").as_uri(), world_size=2, rank=int(rank))
    warnings.simplefilter("ignore")
    # A shell makes its background jobs ignore Ctrl-C, and the tests may be one.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    job, texts = Job(None, steps=12, accumulation=2, ranks=2), []
    job.peer, job.out = ON_LOOPBACK | {"folder": folder / "run" / "first-peer"}, folder / "out"
    job.model.model.embed_tokens.register_forward_pre_hook(note)
    with (vars(test_frameworks) | globals())[loop](job) as swarm:
        report = {"model": job.model.state_dict(), "texts": texts}
        if rank == "0":
            seals = [seal for seal in swarm.seals() if seal.contributions and seal.epoch <= swarm.epoch]
            rows = [swarm.rows_of(at for one in seal.contributions for at in one.ids) for seal in seals]
            report["epochs"] = {seal.steps: (own, seal.loss) for seal, own in zip(seals, rows, strict=True)}
            report["drops"] = sorted(swarm.status()["drop_reasons"].keys() - {"missed_epoch"})
    torch.save(report, folder / f"report-{rank}")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
