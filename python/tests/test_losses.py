"""Each of losses.py either gives the update that one process would, or is refused before it has given another.

The run has SGD, staleness 0 and the codec f32. One peer takes turns as two volunteers with different batch sizes, so
that every epoch has batches of both. What is due is the gradient of one batch of all the seal's rows. Where that is not
defined, as with noise, BatchNorm or a fixed batch size, it is what one process accumulates from the same batches.
"""

import copy
import itertools
from contextlib import closing

import lightning
import numpy as np
import pytest
import swarmstep
import torch
import transformers
from losses import FAULTY, ROWS, SOUND, counted
from runs import ON_LOOPBACK
from swarmstep.frameworks.lightning import Trainer as LightningTrainer
from swarmstep.frameworks.transformers import Trainer
from swarmstep.training import probe, reference
from swarmstep.training.learner import Learner
from test_users_parts import programs  # noqa: F401
from torch.utils.data import DataLoader

pytestmark = [pytest.mark.usefixtures("programs"), pytest.mark.filterwarnings("ignore:.*clip")]

RATE, EPOCHS = 0.05, 2
EXACT, TOLERANCE = 2e-4, 0.005
REFUSALS = (swarmstep.LossError, swarmstep.ModelMismatchError)


@pytest.fixture(autouse=True)
def a_brief_organiser(monkeypatch):
    monkeypatch.setattr(reference, "TRIALS", 3)


def built(loop):
    torch.manual_seed(0)
    return loop.build().train()


class Play:
    def __init__(self, office, loop, has_reference):
        probe.chance.seed(loop.name)
        self.office, self.loop, self.model = office, loop, built(loop)
        self.states, self.batches, self.keys, self.optimizer = {}, {}, dict(loop.keys), None
        self.has_reference = has_reference

    def train(self):
        loop, office = self.loop, self.office
        if self.has_reference:
            terms = {key: it for key, it in loop.keys.items() if key in ("batch_size", "loss_tolerance")}
            given = {
                "model": built(loop),
                "loss": counted(loop.loss),
                "collate": loop.collate,
                "loss_scale": loop.scale,
            }
            swarmstep.save_fingerprint(loop.data, office.folder / "rows.json", rows=loop.rows, **given, **terms)
            self.keys["fingerprint"] = "rows.json"
        sgd = f'[optimizer]\nkind = "sgd"\nlr = {RATE}\n'
        office.init(built(loop), sgd, rows=ROWS, target_samples=48, codec="f32", **self.keys)
        if loop.driver != "plain":
            return self.drive()
        self.optimizer = office.first(self.model)
        self.note_state()
        volunteers = [self.volunteer(loop.loss, loop.sizes[0]), self.volunteer(loop.other or loop.loss, loop.sizes[1])]
        for who in itertools.cycle((0, 1)):
            next(volunteers[who])
            self.note_state()
            if self.optimizer.epoch >= EPOCHS:
                return
            if who and loop.body:
                loop.body(self.model)

    def drive(self):
        """The framework is the only volunteer. It accumulates three batches, and would clip them."""
        loop, size = self.loop, self.loop.sizes[1]
        joining = {"peer": ON_LOOPBACK | {"folder": self.office.first_folder}, "until_epoch": EPOCHS}

        def note_state():
            self.optimizer = trainer.swarm
            self.note_state()

        class Module(lightning.LightningModule):
            def training_step(self, batch):
                return self.inner(**batch).loss

            def configure_optimizers(self):
                return torch.optim.AdamW(self.parameters(), lr=0.1)

        class OwnStep(Trainer):
            def training_step(self, *arguments):
                return super().training_step(*arguments)

        self.model.register_forward_pre_hook(lambda *_: note_state())
        self.office.cleanup.callback(lambda: self.optimizer and self.optimizer.close())
        if loop.driver == "lightning":
            (module := Module()).inner = self.model
            quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
            trainer = LightningTrainer(
                accumulate_grad_batches=3, gradient_clip_val=0.01, accelerator="cpu", **quiet, **joining
            )
            trainer.fit(module, DataLoader(loop.data, size, collate_fn=loop.collate))
        else:
            sizes = {"per_device_train_batch_size": size, "gradient_accumulation_steps": 3, "max_grad_norm": 0.01}
            settings = transformers.TrainingArguments(
                self.office.folder / "out", **sizes, use_cpu=True, save_strategy="no"
            )
            trainer = (OwnStep if loop.driver == "own step" else Trainer)(
                self.model, settings, loop.collate, loop.data, **joining
            )
            trainer.train()
        note_state()

    def volunteer(self, loss, size):
        loop, last = self.loop, []

        def noted(model, batch):
            last[:] = torch.get_rng_state(), np.random.get_state(), copy.deepcopy(batch)
            return loss(model, batch) if loop.name == "no count at all" else counted(loss)(model, batch)

        given = {"collate": loop.collate, "rows": loop.rows, "loss_scale": loop.scale, "num_workers": loop.workers}
        learner = Learner(self.optimizer, noted, loop.data, size, **given)
        with closing(learner.batches()) as batches:
            for drawn in batches:
                learner.learn(drawn)
                self.batches[drawn.ids.ids[0].start] = len(drawn.ids), *last
                yield

    def note_state(self):
        """The run's own values, which a model of a narrow type has only rounded."""
        if self.optimizer.state_hash not in self.states:
            values, _ = self.optimizer._node.wait().take_planes()
            values.read(0, state := np.empty(self.optimizer.run.size, np.float32))
            self.states[self.optimizer.state_hash] = state

    def errors(self):
        """For each update, how far it is from what is due, as a share of that."""
        seals = [it for it in self.optimizer.seals() if it.contributions] if self.optimizer else []
        return [self.error_of(it) for it in seals if it.state in self.states]

    def error_of(self, seal):
        loop, model, tensors = self.loop, built(self.loop), self.optimizer.run.tensors
        before, ours = self.states[seal.contributions[0].spans[0].state], dict(model.named_parameters())
        for it in tensors:
            ours[it.name].detach().copy_(torch.tensor(it.of(before)))
            if "linear hook" not in loop.name:
                ours[it.name]._backward_hooks = None
        ids = [at for one in seal.contributions for at in one.ids]
        if loop.replays:
            batches = [self.batches[at] for at in ids if at in self.batches]
            assert sum(size for size, *_ in batches) == seal.samples
        else:
            whole = loop.collate([loop.data[at] for at in self.optimizer.rows_of(ids)])
            batches = [(len(ids), torch.get_rng_state(), np.random.get_state(), whole)]
        due, total, scale = np.zeros(len(before)), 0.0, min(loop.scale, 4096.0)
        for size, torchs, numpys, batch in batches:
            torch.set_rng_state(torchs)
            np.random.set_state(numpys)
            result = (loop.truth or loop.loss)(model, batch)
            mean, count = result if isinstance(result, tuple) else (result, size)
            model.zero_grad()
            (mean * scale).backward()
            for it in (it for it in tensors if ours[it.name].grad is not None):
                it.of(due)[...] += ours[it.name].grad.to_dense().float().numpy() * float(count) / scale
            total += float(count)
        due /= total
        return float(np.linalg.norm((before - self.states[seal.state]) / RATE - due) / np.linalg.norm(due))


def each_of(loops):
    return pytest.mark.parametrize("loop", list(loops), ids=lambda it: it.name)


FALSELY_REFUSED = "noise from a generator of its own"
HARMLESS = {
    "WRONG 60: edit through an old array": EXACT,
    "buffer with persistent=False": EXACT,
    "tiny second term with its own count": TOLERANCE,
}
"""The edit costs its batch, the loss never reads the buffer, and the term is within the tolerance."""


def assert_trains(play, tolerance):
    play.train()
    assert len(errors := play.errors()) == EPOCHS and max(errors) <= tolerance


@each_of(it for it in SOUND if it.name != FALSELY_REFUSED)
def test_a_sound_loss_gives_one_processs_update(office, loop):
    """A router's loss relates a batch's rows a little, which the run tolerates."""
    tolerance = loop.keys.get("loss_tolerance", TOLERANCE) if "router" in loop.name else EXACT
    assert_trains(Play(office, loop, has_reference=True), tolerance)


@each_of(it for it in SOUND if it.name == FALSELY_REFUSED)
def test_the_one_sound_loss_that_is_refused_is_told_its_way_out(office, loop):
    with pytest.raises(swarmstep.LossError, match="draw noise from torch's own generator"):
        Play(office, loop, has_reference=False).train()


@each_of(it for it in FAULTY if it.name not in HARMLESS)
def test_a_faulty_loss_is_refused_before_any_wrong_update(office, loop):
    """A fault that all share meets no organiser's check, which would refuse it before any volunteer's."""
    play = Play(office, loop, has_reference=bool(loop.other or loop.has_organiser))
    with pytest.raises(REFUSALS):
        play.train()
    assert max(play.errors(), default=0) <= EXACT


@pytest.mark.filterwarnings("ignore:the loop changed")
@each_of(it for it in FAULTY if it.name in HARMLESS)
def test_a_fault_that_is_not_refused_does_no_harm(office, loop):
    assert_trains(Play(office, loop, has_reference=False), HARMLESS[loop.name])
