"""Frameworks and several ranks take the reference's local steps too. This file is the ranks' program as well."""

import sys
import warnings
from pathlib import Path

import lightning
import pytest
import swarmstep
import torch
import torch.distributed as dist
import transformers
from accelerate.state import AcceleratorState
from local_reference import (
    BATCH,
    KEYS,
    ROWS,
    Record,
    assert_is_the_reference,
    fix_the_pace,
    network,
    tables,
    tokens_loss,
)
from runs import ON_LOOPBACK, PATIENCE_S
from safetensors.torch import load_file
from swarmstep.frameworks.lightning import Trainer as LightningTrainer
from swarmstep.frameworks.transformers import Trainer
from swarmstep.training.objective import is_experimenting
from torch.utils.data import DataLoader

pytestmark = pytest.mark.filterwarnings("error:.*(restored|dropped)")


def begin(office):
    torch.manual_seed(0)
    office.init(model := network(), tables(), **KEYS)
    return Record(None, model), ON_LOOPBACK | {"folder": office.first_folder}


def is_a_state(record, weights):
    return any(all(torch.equal(weights[name], it) for name, it in one.items()) for one in record.states.values())


def test_a_trainer_takes_the_references_steps_and_saves_only_the_swarms_states(office, monkeypatch):
    fix_the_pace(monkeypatch)
    record, peer = begin(office)
    office.cleanup.callback(AcceleratorState._reset_state, reset_partial_state=True)

    class Own(Trainer):
        def compute_loss(self, model, inputs, **_):
            record.optimizer = self.swarm
            if not is_experimenting():
                record.note_state()
            return record.loss(model, inputs["rows"])

    settings = transformers.TrainingArguments(
        out := office.folder / "out",
        max_steps=37,
        save_steps=5,
        per_device_train_batch_size=BATCH,
        max_grad_norm=0,
        remove_unused_columns=False,
        use_cpu=True,
        disable_tqdm=True,
    )
    trainer = Own(record.model, settings, train_dataset=[{"rows": it} for it in ROWS], peer=peer)
    trainer.train()
    assert is_a_state(record, dict(record.model.named_parameters()))
    with trainer.swarm:
        record.note_state()
        saved = [load_file(it) for it in out.glob("*/model.safetensors")]
        assert len(saved) >= 7 and all(is_a_state(record, it) for it in saved)
        assert len(assert_is_the_reference([record])) >= 3


def test_lightning_takes_the_references_steps_and_validates_only_the_swarms_states(office, monkeypatch):
    fix_the_pace(monkeypatch)
    record, validated = begin(office)[0], []

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            for name, layer in record.model.named_children():
                self.add_module(name, layer)

        def training_step(self, rows, _):
            record.optimizer = self.trainer.swarm
            if not is_experimenting():
                record.note_state()
            return record.loss(record.model, rows)

        def on_before_zero_grad(self, *_):
            record.note_state()
            assert is_a_state(record, dict(record.model.named_parameters()))

        on_train_batch_end = on_train_end = on_before_zero_grad

        def validation_step(self, rows, _):
            tokens_loss(record.model, rows)
            validated.append({name: it.clone() for name, it in record.model.named_parameters()})

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters())

    trainer = LightningTrainer(
        max_steps=37,
        val_check_interval=5,
        num_sanity_val_steps=0,
        accelerator="cpu",
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        peer=ON_LOOPBACK | {"folder": office.first_folder},
    )
    trainer.fit(Module(), DataLoader(ROWS, BATCH, shuffle=True), DataLoader(ROWS[:BATCH], BATCH))
    with trainer.swarm:
        record.note_state()
        assert len(validated) >= 7 and all(is_a_state(record, it) for it in validated)
        assert len(assert_is_the_reference([record])) >= 3


def test_two_ranks_take_the_references_steps_together(office, monkeypatch):
    begin(office)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo0" if sys.platform == "darwin" else "lo")
    ranks = [office.spawn(sys.executable, __file__, rank, office.folder) for rank in (0, 1)]
    assert [rank.wait(PATIENCE_S) for rank in ranks] == [0, 0]


def main(rank, folder):
    """Each rank looks at its model after every batch, and once changes it, at a time of its own."""
    dist.init_process_group("gloo", (folder / "meeting").as_uri(), world_size=2, rank=rank)
    warnings.filterwarnings("error", ".*a batch was dropped")
    fix_the_pace(pytest.MonkeyPatch())
    model, batches = network(), []

    def loss(model, rows):
        if not is_experimenting():
            record.note(rows)
            batches.append((rows.tolist(), model[1].weight.mean().item() < 50))
        return tokens_loss(model, rows)

    with swarmstep.DistributedOptimizer(model, folder=folder / "run" / "first-peer", **ON_LOOPBACK) as optimizer:
        record = Record(optimizer, model)
        record.states[0] = {name: it.clone() for name, it in model.state_dict().items()}
        for number, _ in enumerate(optimizer.minimize(loss, ROWS, BATCH // 2)):
            if optimizer.epoch not in record.states:
                record.states[optimizer.epoch] = {name: it.detach().clone() for name, it in model.named_parameters()}
            assert is_a_state(record, dict(model.named_parameters()))
            if number == 4 + 8 * rank:
                model[1].weight.data += 100
            if optimizer.epoch == 4:
                break
        dist.all_gather_object(everyones := [None, None], batches)
        if rank == 0:
            pairs = list(zip(*everyones, strict=True))
            steps = {tuple(both[0][0]): [row for rows, counts in both if counts for row in rows] for both in pairs}
            assert sum(len(it) < BATCH for it in steps.values()) == 2
            record.batches = {tag: [steps[tuple(it)] for it in own] for tag, own in record.batches.items()}
            record.note_state()
            assert_is_the_reference([record])


if __name__ == "__main__":
    main(int(sys.argv[1]), Path(sys.argv[2]))
