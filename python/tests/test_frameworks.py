"""transformers' Trainer and Lightning, used as their own guides say, train as one process would."""

import copy
from dataclasses import dataclass, field

import lightning
import pytest
import torch
import transformers
from accelerate.state import AcceleratorState, GradientState
from runs import ON_LOOPBACK
from swarmstep.frameworks.lightning import Trainer as LightningTrainer
from swarmstep.frameworks.transformers import Trainer
from swarmstep.training.soundness import Soundness
from torch.utils.data import DataLoader

pytestmark = pytest.mark.filterwarnings("error:.*(restored|dropped|no effect)")

_random = torch.Generator().manual_seed(0)
TEXT = torch.randint(16, (203, 6), generator=_random)
LABELS = TEXT.masked_fill(torch.arange(6) >= torch.randint(2, 7, (len(TEXT), 1), generator=_random), -100)
DATA = [{"input_ids": text, "labels": labels} for text, labels in zip(TEXT, LABELS, strict=True)]
TABLES = '[optimizer]\nkind = "sgd"\nlr = 1.0\n[schedule]\nwarmup_epochs = 100\n'
BATCH, TARGET = 4, 24


def llama():
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1}
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=16, use_cache=False, **sizes))


def mean_and_tokens(model, batch):
    return model(**batch).loss, (batch["labels"][:, 1:] != -100).sum()


@dataclass
class Job:
    """One start of a volunteer's program, which ends with a checkpoint after so many steps in all."""

    office: object
    steps: int
    accumulation: int = 1
    precision: str = "no"
    resumes: bool = False
    workers: int = 0
    ranks: int = 1
    model: torch.nn.Module = field(default_factory=llama)
    rates: list = field(default_factory=list)

    def run(self, framework):
        AcceleratorState._reset_state(reset_partial_state=True)
        GradientState._reset_state()
        self.office.cleanup.callback(AcceleratorState._reset_state, reset_partial_state=True)
        self.peer, self.out = ON_LOOPBACK | {"folder": self.office.first_folder}, self.office.folder / "out"
        with framework(self) as swarm:
            seals = [seal for seal in swarm.seals() if seal.contributions and seal.epoch <= swarm.epoch]
            self.drops = swarm.status()["drop_reasons"].keys() - {"missed_epoch"}
            rows = [swarm.rows_of(at for one in seal.contributions for at in one.ids) for seal in seals]
        return {seal.steps: (rows, seal.loss) for seal, rows in zip(seals, rows, strict=True)}

    def loader(self):
        return DataLoader(DATA, BATCH, shuffle=True, num_workers=self.workers)

    def scaler(self):
        """No framework makes one for a CPU by itself."""
        return torch.amp.GradScaler("cpu", init_scale=2.0**10) if self.precision == "scaled" else None


def with_trainer(job):
    settings = transformers.TrainingArguments(
        job.out,
        max_steps=job.steps,
        per_device_train_batch_size=BATCH,
        gradient_accumulation_steps=job.accumulation,
        dataloader_num_workers=job.workers,
        bf16=job.precision == "bf16",
        logging_steps=1,
        use_cpu=True,
        disable_tqdm=True,
    )
    trainer = Trainer(job.model, settings, train_dataset=DATA, peer=job.peer)
    trainer.accelerator.scaler = job.scaler()
    trainer.train(resume_from_checkpoint=job.resumes)
    job.rates[:] = [it["learning_rate"] for it in trainer.state.log_history if "learning_rate" in it]
    return trainer.swarm


class Module(lightning.LightningModule):
    def __init__(self, job, left_out=()):
        super().__init__()
        self.llama, self.rates, self.left_out = job.model, job.rates, left_out

    def training_step(self, batch, index):
        return None if index in self.left_out else self.llama(**batch).loss

    def on_train_batch_start(self, _, index):
        if (index + 1) % self.trainer.accumulate_grad_batches == 0:
            self.rates += self.lr_schedulers().get_last_lr()

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters())
        return [optimizer], [{"scheduler": torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5), "interval": "step"}]


def with_lightning(job, left_out=()):
    scaled = lightning.pytorch.plugins.MixedPrecision("16-mixed", "cpu", job.scaler()) if job.scaler() else None
    trainer = LightningTrainer(
        max_steps=job.steps,
        accumulate_grad_batches=job.accumulation,
        precision="bf16-mixed" if job.precision == "bf16" else None,
        plugins=scaled,
        gradient_clip_val=1.0,
        accelerator="cpu",
        devices=job.ranks,
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        peer=job.peer,
    )
    trainer.fit(Module(job, left_out), job.loader(), ckpt_path=job.out if job.resumes else None)
    trainer.save_checkpoint(job.out)
    return trainer.swarm


FRAMEWORKS = [with_trainer, with_lightning]


def begin(office):
    torch.manual_seed(0)
    office.init(original := llama(), TABLES, rows=len(DATA), target_samples=TARGET, codec="f32", clip_norm=1.0)
    return original


def assert_is_sgd(original, model, epochs, tolerance):
    reference = copy.deepcopy(original)
    assert epochs
    for number, (rows, reported) in sorted(epochs.items()):
        reference.zero_grad()
        (loss := reference(TEXT[rows], labels=LABELS[rows]).loss).backward()
        torch.nn.utils.clip_grad_norm_(reference.parameters(), 1.0)
        torch.optim.SGD(reference.parameters(), lr=number / 100).step()
        assert reported == pytest.approx(loss.item(), rel=tolerance)
    first, due, ours = (torch.nn.utils.parameters_to_vector(it.parameters()) for it in (original, reference, model))
    assert (ours - due).norm() < tolerance * (due - first).norm()


@pytest.mark.parametrize(
    ("accumulation", "precision", "workers"), [(1, "no", 0), (3, "no", 2), (2, "bf16", 0), (2, "scaled", 0)]
)
@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_every_batch_counts_by_its_tokens_and_the_loss_and_the_rate_are_the_runs(
    office, framework, accumulation, precision, workers
):
    """Ten epochs are more than a pass."""
    original, steps_an_epoch = begin(office), TARGET // BATCH // accumulation
    job = Job(office, 10 * steps_an_epoch, accumulation, precision, workers=workers)
    epochs = job.run(framework)
    assert not job.drops and len(job.rates) == job.steps and job.rates == sorted(job.rates)
    assert all(job.rates.count(pytest.approx(number / 100)) >= steps_an_epoch for number in epochs)
    assert_is_sgd(original, job.model, epochs, 1e-4 if precision == "no" else 3e-2)


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_job_that_resumes_goes_on_counting_its_steps_with_the_weights_that_the_swarm_has_by_then(office, framework):
    original = begin(office)
    epochs = (before := Job(office, 6, 2)).run(framework)
    with office.first(llama()) as other:
        state = other.state_hash
        next(_ for _ in other.minimize(mean_and_tokens, DATA, TARGET) if other.state_hash != state)
        seal = next(it for it in other.seals() if it.state == other.state_hash and it.contributions)
        epochs[last := len(epochs) + 1] = other.rows_of(at for one in seal.contributions for at in one.ids), seal.loss
    epochs |= (after := Job(office, 20, 2, resumes=True, rates=before.rates)).run(framework)
    assert not after.drops and last + 1 in epochs
    assert (len(after.rates), after.rates[6]) == (20, pytest.approx((last + 1) / 100))
    assert_is_sgd(original, after.model, epochs, 1e-4)


@pytest.mark.parametrize("precision", ["no", "scaled"])
def test_a_batch_that_lightnings_module_leaves_out_does_not_count(office, precision):
    original, job = begin(office), Job(office, 8, 2, precision)
    epochs = job.run(lambda job: with_lightning(job, left_out={2, 7}))
    assert not job.drops
    assert_is_sgd(original, job.model, epochs, 1e-4 if precision == "no" else 3e-2)


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_look_at_the_training_loader_in_mid_pass_changes_nothing(office, monkeypatch, framework):
    def look(loader):
        looks.append((len(loader), len(next(iter(loader))["labels"])))

    def on_step_begin(*_, train_dataloader, **__):
        look(train_dataloader)

    monkeypatch.setattr(transformers.DefaultFlowCallback, "on_step_begin", on_step_begin)
    monkeypatch.setattr(Module, "on_train_batch_start", lambda self, *_: look(self.trainer.train_dataloader))
    original, job, looks = begin(office), Job(office, steps=30, accumulation=2), []
    assert_is_sgd(original, job.model, job.run(framework), 1e-4)
    assert set(looks) == {(52, BATCH)} and not job.drops


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_batch_that_is_computed_again_for_its_proof_counts_once_and_is_logged_once(office, monkeypatch, framework):
    proofs, logged, prove, step = [], [], Soundness.prove, Module.training_step
    monkeypatch.setattr("swarmstep.training.soundness.MOST_GROWTH", 0)
    monkeypatch.setattr(Soundness, "prove", lambda *given: (proofs.append(prove(*given)), proofs[-1])[1])
    monkeypatch.setattr(Module, "log", lambda *_: logged.append(1))
    monkeypatch.setattr(Module, "training_step", lambda self, *given: self.log("seen", 1) or step(self, *given))
    original, job = begin(office), Job(office, 14)
    assert_is_sgd(original, job.model, job.run(framework), 1e-4)
    assert proofs == [True] * 14 and len(logged) == (14 if framework is with_lightning else 0)
