"""Under a framework, what a user's loader, sampler or optimizer does is kept, or the program is refused."""

import contextlib
import warnings
from concurrent.futures import ThreadPoolExecutor

import lightning
import pytest
import swarmstep
import torch
import transformers
from accelerate.state import AcceleratorState, GradientState
from runs import ON_LOOPBACK, command, wait_until
from swarmstep.frameworks.accelerate import Accelerator
from swarmstep.training.objective import is_experimenting
from test_frameworks import BATCH, DATA, Job, LightningTrainer, Module, Trainer, begin, llama
from torch.utils.data import DataLoader, RandomSampler, SequentialSampler, SubsetRandomSampler, default_collate


class Programs:
    """Makes each framework's object for the run's first peer, which leaves when the test ends."""

    def __init__(self, office):
        self.office, self.peer = office, ON_LOOPBACK | {"folder": office.first_folder}
        self.made = []
        office.cleanup.callback(self.close)

    def trainer(self, kind=Trainer, settings=(), **keywords):
        usual = {"max_steps": 14, "per_device_train_batch_size": BATCH, "use_cpu": True, "disable_tqdm": True}
        arguments = transformers.TrainingArguments(self.office.folder / "out", **usual | dict(settings))
        return self._closing(
            kind(args=arguments, peer=self.peer, **{"model": llama(), "train_dataset": DATA} | keywords)
        )

    def lightning(self, **keywords):
        quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
        return self._closing(LightningTrainer(accelerator="cpu", peer=self.peer, **quiet, **keywords))

    def _closing(self, program):
        self.made.append(program)
        return program

    def close(self):
        for program in self.made:
            with contextlib.suppress(AttributeError):
                program.swarm.close()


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
        (DataLoader(DATA, BATCH, sampler=SubsetRandomSampler(range(100))), "no sampler"),
        (Preparing(DATA, BATCH), "collate_fn"),
    ],
)
def test_a_loader_that_keeps_rows_out_or_changes_batches_is_refused(office, programs, loader, advice):
    class Own(Trainer):
        def get_train_dataloader(self):
            return self.accelerator.prepare(loader)

    begin(office)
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


def test_an_optimizer_that_would_learn_something_else_is_refused(office, programs):
    class Given(Module):
        def configure_optimizers(self):
            return optimizer

    model = begin(office)
    first, *rest = model.parameters()
    (hooked := torch.optim.AdamW(model.parameters())).register_step_post_hook(print)
    for optimizer, words in [
        (torch.optim.AdamW([*model.parameters(), torch.nn.Parameter(torch.ones(1))]), "not the model's"),
        (torch.optim.AdamW(model.lm_head.parameters()), "leaves it out"),
        (torch.optim.AdamW(model.parameters(), maximize=True), "negate the loss"),
        (torch.optim.AdamW([{"params": [first], "lr": 0}, {"params": rest}]), "rate of 0"),
        (hooked, "never run"),
    ]:
        with pytest.raises(swarmstep.ModelMismatchError, match=words):
            (trainer := programs.trainer(model=model, optimizers=(optimizer, None))).train()
        trainer.swarm.close()
        with pytest.raises(swarmstep.ModelMismatchError, match=words):
            (trainer := programs.lightning(max_steps=1)).fit(Given(Job(office, 0, model=model)), DataLoader(DATA))
        trainer.swarm.close()


def test_a_hook_on_the_runs_optimizer_is_called_at_each_of_the_frameworks_steps(office, programs):
    class Hooking(transformers.TrainerCallback):
        def on_train_begin(self, *_, **__):
            trainer.swarm.register_step_post_hook(lambda *_: steps.append(trainer.state.global_step))

    begin(office)
    steps = []
    (trainer := programs.trainer(settings={"max_steps": 3}, callbacks=[Hooking()])).train()
    assert steps == [0, 1, 2]


def test_a_data_set_is_told_of_each_pass(office, programs):
    class Data(list):
        epoch = None

        def set_epoch(self, epoch):
            self.epoch = epoch

    def collate(rows):
        seen.add(data.epoch)
        return default_collate(rows)

    begin(office)
    data, seen = Data(DATA), set()
    settings = {"max_steps": -1, "num_train_epochs": 3, "per_device_train_batch_size": 70}
    programs.trainer(settings=settings, train_dataset=data, data_collator=collate).train()
    assert seen == {0, 1, 2}


def test_two_trainers_draw_different_random_numbers(office, programs):
    def collate(rows):
        if not is_experimenting():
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


def test_what_ran_a_backward_pass_of_its_own_is_told_the_upgrade_step_before_it_joins(office, programs):
    class Stepping(transformers.Trainer):
        def training_step(self, *given):
            return super().training_step(*given)

    class Backward(Module):
        def backward(self, loss):
            loss.backward()

    with pytest.raises(swarmstep.LossError, match="minimize"):
        Accelerator(cpu=True, peer=programs.peer)
    for bases in [(Stepping, Trainer), (Trainer, Stepping)]:
        with pytest.raises(swarmstep.LossError, match="into compute_loss"):
            programs.trainer(type("Own", bases, {})).train()
    with pytest.raises(swarmstep.LossError, match="delete the module's own"):
        programs.lightning(max_steps=1).fit(Backward(Job(office, 0)), DataLoader(DATA, BATCH))


def test_so_is_a_loss_that_calls_weigh_at_its_first_batch(office, programs):
    class Weighing(Trainer):
        def compute_loss(self, model, inputs, **_):
            self.swarm.weigh(4)

    begin(office)
    with pytest.raises(swarmstep.LossError, match=r"`return loss, N` takes the place of weigh\(N\)"):
        programs.trainer(Weighing).train()


def test_a_batch_whose_rows_a_trainer_has_hidden_is_refused(office, programs):
    class Halving(Trainer):
        def get_batch_samples(self, *given):
            batches, items = super().get_batch_samples(*given)
            return [{key: it[:2] for key, it in batch.items()} for batch in batches], items

    begin(office)
    with pytest.raises(swarmstep.DataSetError, match="not the loader's"):
        programs.trainer(Halving).train()


def test_clipping_that_the_run_does_not_share_brings_a_warning(office, programs):
    begin(office)
    with pytest.warns(UserWarning, match="clips each epoch's mean at 1"):
        (trainer := programs.trainer(settings={"max_steps": 1, "max_grad_norm": 0.5})).train()
    trainer.swarm.close()
    with pytest.warns(UserWarning, match="clips each epoch's mean at 1"):
        programs.lightning(max_steps=1, gradient_clip_val=0.5).fit(Module(Job(office, 0)), DataLoader(DATA, BATCH))


def test_a_loop_that_clips_is_warned_once_the_run_has_ceased_to(office, programs):
    def is_warned():
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always")
            trainer.train()
        return any("the run does not clip" in str(it.message) for it in caught)

    begin(office)
    trainer = programs.trainer(settings={"max_steps": 6, "max_grad_norm": 1.0})
    assert not is_warned()
    with ThreadPoolExecutor() as pool:
        words = ["amend", "--dir", office.dir, "--peer", trainer.swarm.address, "--yes", "--no-clipping"]
        amending = pool.submit(command, *words)
        wait_until(lambda: is_warned() and amending.done())


def test_a_trainer_logs_each_steps_mean_loss_and_no_norm_of_gradients(office, programs):
    class Noting(Trainer):
        def compute_loss(self, *given, **keywords):
            loss = super().compute_loss(*given, **keywords)
            if not is_experimenting():
                losses.append(loss.item())
            return loss

    begin(office)
    losses, settings = [], {"max_steps": 3, "gradient_accumulation_steps": 2, "logging_steps": 1}
    (trainer := programs.trainer(Noting, settings)).train()
    logs = [it for it in trainer.state.log_history if "loss" in it]
    assert [it["loss"] for it in logs] == pytest.approx(torch.tensor(losses).view(3, 2).mean(1).tolist(), abs=1e-3)
    assert not any("grad_norm" in it for it in logs)


def test_lightning_prepares_every_batch_and_logs_only_those_that_count(office, programs):
    class Logging(Module):
        def on_train_batch_start(self, *_):
            self.key = "prepared"

        def on_after_batch_transfer(self, batch, _):
            return {"prepared": batch}

        def training_step(self, batch):
            self.log_dict({"batches": 1.0}, on_step=False, on_epoch=True, reduce_fx="sum", batch_size=1)
            return {"loss": (loss := self.llama(**batch[self.key]).loss), "twice": 2 * loss.item()}

        def on_train_batch_end(self, outputs, *_):
            assert outputs["twice"] == 2 * outputs["loss"].item()

    begin(office)
    trainer = programs.lightning(max_epochs=1, limit_train_batches=7)
    trainer.fit(Logging(Job(office, 0)), DataLoader(DATA, BATCH))
    assert trainer.callback_metrics["batches"] == 7 and trainer.swarm.epoch == 1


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


def test_restore_lifts_the_refusal_though_the_model_is_the_swarms_state_already(office, programs):
    begin(office)
    (trainer := programs.trainer(settings={"max_steps": 1})).train()
    weight = trainer.model.lm_head.weight.detach()
    weight.neg_()
    trainer.swarm.note_checkpoint()
    weight.neg_()
    trainer.swarm.restore()
    assert trainer.swarm.epoch == 0


def test_lightning_stops_if_the_run_ends_between_passes(office, programs):
    class Ending(Module):
        def on_train_epoch_end(self):
            assert self.current_epoch < 2, "it goes through empty passes"
            if not (swarm := self.trainer.swarm).ended:
                command("amend", "--end", "--dir", office.dir, "--peer", swarm.address, "--yes")
                wait_until(lambda: swarm.restore() or swarm.ended)

    begin(office)
    trainer = programs.lightning(max_epochs=-1, limit_train_batches=1)
    trainer.fit(Ending(Job(office, 0)), DataLoader(DATA, BATCH))
    assert trainer.swarm.ended
