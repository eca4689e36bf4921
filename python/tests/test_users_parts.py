"""Under a framework, what a user's loader, sampler or optimizer does is kept, or the program is refused."""

import contextlib
from contextlib import nullcontext

import lightning
import pytest
import swarmstep
import torch
import transformers
from accelerate.state import AcceleratorState, GradientState
from runs import ON_LOOPBACK, KnownIssue, command
from test_frameworks import BATCH, DATA, Accelerator, Job, LightningTrainer, Module, Trainer, begin, llama
from torch.utils.data import DataLoader, RandomSampler, SequentialSampler, default_collate


class Programs:
    """Makes each framework's object for the run's first peer, which leaves when the test ends."""

    def __init__(self, office):
        self.office, self.peer = office, ON_LOOPBACK | {"folder": office.first_folder}

    def trainer(self, kind=Trainer, settings=(), **keywords):
        usual = {"max_steps": 14, "per_device_train_batch_size": BATCH, "use_cpu": True, "disable_tqdm": True}
        arguments = transformers.TrainingArguments(self.office.folder / "out", **usual | dict(settings))
        return self._closing(
            kind(args=arguments, peer=self.peer, **{"model": llama(), "train_dataset": DATA} | keywords)
        )

    def accelerator(self):
        return self._closing(Accelerator(cpu=True, peer=self.peer))

    def lightning(self, **keywords):
        quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
        return self._closing(LightningTrainer(accelerator="cpu", peer=self.peer, **quiet, **keywords))

    def _closing(self, program):
        @self.office.cleanup.callback
        def close():
            with contextlib.suppress(AttributeError):
                program.swarm.close()

        return program


@pytest.fixture
def programs(office):
    AcceleratorState._reset_state(reset_partial_state=True)
    GradientState._reset_state()
    office.cleanup.callback(AcceleratorState._reset_state, reset_partial_state=True)
    return Programs(office)


class Preparing(DataLoader):
    def __iter__(self):
        return (batch | {"input_ids": batch["input_ids"] // 2} for batch in super().__iter__())


@pytest.mark.parametrize(
    ("loader", "advice"),
    [
        (DataLoader(DATA, BATCH, sampler=RandomSampler(range(100))), "Subset"),
        (DataLoader(DATA, BATCH, sampler=SequentialSampler(range(100))), "Subset"),
        (Preparing(DATA, BATCH), "collate_fn"),
    ],
)
def test_a_loader_that_keeps_rows_out_or_changes_batches_is_refused(office, programs, loader, advice):
    class Own(Trainer):
        def get_train_dataloader(self):
            return self.accelerator.prepare(loader)

    model = begin(office)
    with pytest.raises(swarmstep.DataSetError, match=advice):
        programs.accelerator().prepare(model, torch.optim.AdamW(model.parameters()), loader)
    with pytest.raises(swarmstep.DataSetError, match=advice):
        programs.trainer(Own).train()
    with pytest.raises(swarmstep.DataSetError, match=advice):
        programs.lightning(max_steps=1).fit(Module(Job(office, 0)), loader)


def test_so_is_lightnings_overfit_batches(office, programs):
    begin(office)
    with pytest.raises(swarmstep.DataSetError, match="overfit_batches"):
        programs.lightning(max_steps=1, overfit_batches=2).fit(Module(Job(office, 0)), DataLoader(DATA, BATCH))


def test_a_trainer_that_makes_its_own_optimizer_and_loader_trains_for_the_run(office, programs):
    class Own(Trainer):
        def create_optimizer(self):
            self.optimizer = torch.optim.AdamW(self.model.parameters())

        def get_train_dataloader(self):
            return DataLoader(DATA, 12)

    class Looking(transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            next(iter(trainer.get_train_dataloader()))

    begin(office)
    (trainer := programs.trainer(Own, {"max_steps": 200}, callbacks=[Looking()], until_epoch=2)).train()
    assert trainer.swarm.epoch >= 2


def test_an_optimizer_that_would_train_other_parameters_or_train_alone_is_refused(office, programs):
    model, accelerator, loader = begin(office), programs.accelerator(), DataLoader(DATA, BATCH)
    with pytest.raises(swarmstep.ModelMismatchError, match="not the model's"):
        accelerator.prepare(model, torch.optim.AdamW([*model.parameters(), torch.nn.Parameter(torch.ones(1))]), loader)
    with pytest.raises(swarmstep.ModelMismatchError, match="leaves it out"):
        accelerator.prepare(model, torch.optim.AdamW(model.lm_head.parameters()), loader)
    accelerator.prepare(model, own := torch.optim.AdamW(model.parameters()), loader)
    with pytest.raises(swarmstep.ModelMismatchError, match="train alone"):
        own.step()
    accelerator.swarm.close()
    own.step()
    with pytest.raises(swarmstep.ModelMismatchError, match="leaves it out"):
        programs.trainer(model=model, optimizers=(torch.optim.AdamW(model.lm_head.parameters()), None)).train()


@pytest.mark.parametrize("framework", ["trainer", "accelerate"])
def test_a_data_set_is_told_of_each_pass(office, programs, framework):
    class Data(list):
        epoch = None

        def set_epoch(self, epoch):
            self.epoch = epoch

    def collate(rows):
        seen.add(data.epoch)
        return default_collate(rows)

    model, data, seen = begin(office), Data(DATA), set()
    if framework == "trainer":
        settings = {"max_steps": -1, "num_train_epochs": 3, "per_device_train_batch_size": 70}
        programs.trainer(settings=settings, train_dataset=data, data_collator=collate).train()
    else:
        accelerator, loader = programs.accelerator(), DataLoader(data, 70, collate_fn=collate)
        *_, loader = accelerator.prepare(model, torch.optim.AdamW(model.parameters()), loader)
        for _ in range(3):
            for _ in loader:
                accelerator.swarm.skip()
    assert seen == {0, 1, 2}


def test_two_trainers_draw_different_random_numbers(office, programs):
    def collate(rows):
        drawn.append(tuple(torch.rand(4).tolist()))
        return default_collate(rows)

    begin(office)
    drawn = []
    for _ in range(2):
        (trainer := programs.trainer(settings={"max_steps": 2}, data_collator=collate)).train()
        trainer.swarm.close()
    assert len(set(drawn)) == len(drawn) >= 4


def test_the_best_checkpoint_is_not_told_as_the_swarms_state(office, programs):
    begin(office)
    settings = {"eval_strategy": "steps", "eval_steps": 4, "save_steps": 4, "metric_for_best_model": "score"}
    trainer = programs.trainer(
        settings=settings | {"load_best_model_at_end": True, "max_steps": 20},
        eval_dataset=DATA[:4],
        compute_metrics=lambda _: {"score": -trainer.state.global_step},
    )
    trainer.train()
    swarm, best = trainer.swarm, trainer.model.lm_head.weight.clone()
    for ask in (lambda: swarm.epoch, lambda: swarm.state_hash, lambda: swarm.report_held_out_loss(1.0)):
        with pytest.raises(swarmstep.ModelMismatchError, match="load_best_model_at_end"):
            ask()
    swarm.restore()
    assert swarm.epoch > 0 and not torch.equal(best, trainer.model.lm_head.weight)


def test_lightning_reloads_its_loader_and_may_ask_for_it_or_for_the_optimizer_at_any_time(office, programs):
    class Staged(Module):
        def train_dataloader(self):
            return DataLoader(DATA, 6 * (1 + self.current_epoch))

        def on_train_batch_start(self, batch, _):
            sizes.append((len(batch["labels"]), self.trainer.train_dataloader.batch_size))

        def configure_optimizers(self):
            assert self.trainer.estimated_stepping_batches == 6
            return super().configure_optimizers()

    class Resetting(lightning.Callback):
        def on_train_epoch_start(self, trainer, _):
            trainer.strategy.setup_optimizers(trainer)

    begin(office)
    sizes, options = [], {"max_epochs": 3, "limit_train_batches": 2, "reload_dataloaders_every_n_epochs": 1}
    (trainer := programs.lightning(callbacks=Resetting(), **options)).fit(Staged(Job(office, 0)))
    assert sizes == [(it, it) for it in (6, 6, 12, 12, 18, 18)] and trainer.swarm.epoch > 0


def test_lightning_stops_at_the_runs_end_whatever_its_minimums_and_if_it_starts_after_it(office, programs):
    office.init(llama(), '[schedule]\ndecay = "linear"\ndecay_epochs = 2\n', rows=len(DATA))
    for minimums in ({"min_steps": 10**6}, {}):
        (trainer := programs.lightning(max_epochs=-1, **minimums)).fit(Module(Job(office, 0)), DataLoader(DATA, BATCH))
        with trainer.swarm as swarm:
            assert swarm.ended
        command("claim", "--dir", swarm.folder)


def test_an_optimizer_that_maximizes_or_holds_a_group_still_or_has_a_hook_is_refused(office, programs):
    model, accelerator, loader = begin(office), programs.accelerator(), DataLoader(DATA, BATCH)
    first, *rest = model.parameters()
    (hooked := torch.optim.AdamW(model.parameters())).register_step_post_hook(print)
    for optimizer, words in [
        (torch.optim.AdamW(model.parameters(), maximize=True), "negate the loss"),
        (torch.optim.AdamW([{"params": [first], "lr": 0}, {"params": rest}]), "rate of 0"),
        (hooked, "never run"),
    ]:
        with pytest.raises(swarmstep.ModelMismatchError, match=words):
            accelerator.prepare(model, optimizer, loader)


def prepared(office, programs):
    model, accelerator = begin(office), programs.accelerator()
    return accelerator, *accelerator.prepare(model, torch.optim.AdamW(model.parameters()), DataLoader(DATA, BATCH))


@pytest.mark.parametrize(
    "passes", [1, pytest.param(2, marks=pytest.mark.xfail(strict=True, raises=KnownIssue, reason="WRONG 400"))]
)
def test_a_batch_that_had_no_backward_pass_is_refused(office, programs, passes):
    _, model, optimizer, loader = prepared(office, programs)
    next(batches := iter(loader))
    batch = next(batches)
    for _ in range(passes):
        (model(**batch).loss / passes).backward()
    with pytest.raises(swarmstep.DataSetError, match="left out"):
        optimizer.step()
        raise KnownIssue("the step took both batches")


@pytest.mark.parametrize("steps", [[(2, 0)], [(2, 0, 2)], [(2,), (0, 2)], [(3, 3), (0, 3)]])
def test_so_it_is_among_several_passes_once_the_loop_has_shown_how_many_a_batch_has(office, programs, steps):
    accelerator, model, optimizer, loader = prepared(office, programs)
    batches = iter(loader)
    for step in steps:
        for passes, batch in zip(step, batches, strict=False):
            for _ in range(passes):
                accelerator.backward(model(**batch).loss / sum(step))
        with pytest.raises(swarmstep.DataSetError, match="left out") if 0 in step else nullcontext():
            optimizer.step()


def test_a_batch_that_is_thrown_away_after_a_plain_backward_pass_does_not_count(office, programs):
    accelerator, model, optimizer, loader = prepared(office, programs)
    swarm, kept = accelerator.swarm, set()
    while swarm.epoch < 1:
        for number, batch in enumerate(loader):
            model(**batch).loss.backward()
            if number % 2:
                kept.update(map(tuple, batch["input_ids"].tolist()))
                optimizer.step()
            optimizer.zero_grad()
            if swarm.epoch >= 1:
                break
    rows = swarm.rows_of(at for seal in swarm.seals() for one in seal.contributions for at in one.ids)
    assert len(rows) and {tuple(DATA[row]["input_ids"].tolist()) for row in rows} <= kept


def test_a_checkpoint_that_lightning_evaluates_is_not_told_as_the_swarms_state(office, programs):
    class Validated(Module):
        def on_train_start(self):
            self.trainer.save_checkpoint(office.folder / "first.ckpt")

        def validation_step(self, _):
            pass

    begin(office)
    trainer, loader = programs.lightning(max_epochs=-1, until_epoch=2), DataLoader(DATA[:4], BATCH)
    trainer.fit(module := Validated(Job(office, 0)), DataLoader(DATA, BATCH), loader)
    trainer.validate(module, loader)
    assert trainer.swarm.epoch >= 2
    for _ in range(2):
        trainer.validate(module, loader, office.folder / "first.ckpt")
        with pytest.raises(swarmstep.ModelMismatchError, match="ckpt_path"):
            trainer.swarm.report_held_out_loss(1.0)
    trainer.swarm.restore()
    assert trainer.swarm.epoch >= 2
