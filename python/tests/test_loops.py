"""Two unlike volunteers share epochs, and each update is one process's on the seal's rows.

With one peer a wrong weight cancels. Here one has the plainest loop, and the other a wrapper, an accumulation or a
connector.
"""

import copy
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

import lightning
import peft
import pytest
import swarmstep
import torch
import transformers
from accelerate.state import AcceleratorState, GradientState
from runs import ON_LOOPBACK, PATIENCE_S
from swarmstep.frameworks.accelerate import Accelerator
from swarmstep.frameworks.lightning import Trainer as LightningTrainer
from swarmstep.frameworks.transformers import Trainer
from test_tokens import INPUTS, LABELS, MODELS, ROWS, SGD, VOCABULARY, WIDTH, OwnCausal, TwoMeans, Wrapper, bert, llama
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits, cross_entropy
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader

pytestmark = pytest.mark.filterwarnings("error:.*(weigh|dropped).*(batch|sample)")


def gpt2():
    sizes = {"n_positions": WIDTH, "n_embd": 8, "n_layer": 1, "n_head": 2, "bos_token_id": 0, "eos_token_id": 0}
    still = {"resid_pdrop": 0, "embd_pdrop": 0, "attn_pdrop": 0, "use_cache": False}
    return transformers.GPT2LMHeadModel(transformers.GPT2Config(vocab_size=VOCABULARY, **sizes, **still))


def lora():
    config = peft.LoraConfig(task_type="CAUSAL_LM", r=2, target_modules=["v_proj"], init_lora_weights=False)
    return peft.get_peft_model(llama(), config)


def prompt():
    return peft.get_peft_model(llama(), peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=2))


def net(loss):
    class Net(OwnCausal):
        def forward(self, input_ids, labels):
            return (loss(self.table(input_ids), labels),)

    return Net


def zero_padded(scores, labels):
    return cross_entropy(scores.flatten(0, 1), labels.flatten().long(), ignore_index=0)


class SideLoss(nn.Module):
    def forward(self, scores, targets):
        return cross_entropy(scores, targets, reduction="sum")


class Detector(OwnCausal):
    """Its loss is a mean over rows, of which a submodule gets only a few."""

    def __init__(self):
        super().__init__()
        self.side = SideLoss()

    def forward(self, input_ids, wanted):
        scores, has_object = self.table(input_ids).mean(1), wanted[:, -1] >= 0
        found = binary_cross_entropy_with_logits(scores[:, 0], has_object.float(), reduction="sum")
        return ((found + 0.1 * self.side(scores[has_object], wanted[has_object, 0])) / len(scores),)


def stock(model, batch):
    return output if isinstance(output := model(**batch), torch.Tensor) else output[0]


def own(model, batch, **more):
    logits = model(batch["input_ids"]).logits[:, :-1]
    return cross_entropy(logits.flatten(0, 1), batch["labels"][:, 1:].flatten(), **more)


def tokens(batch):
    return (batch["labels"][:, 1:] >= 0).sum()


def with_added_terms(model, batch):
    output, mask = model(**batch), batch["labels"] >= 0
    z_loss = (output.logits.logsumexp(-1).square() * mask).sum() / mask.sum()
    return output.loss + 0.1 * z_loss + 0.1 * sum(it.square().mean() for it in model.parameters())


@dataclass
class Task:
    build: Callable
    columns: Callable = lambda rows: {"labels": LABELS[rows]}
    loss: Callable = stock
    count: Callable | None = None
    """What the loop says that the loss is the mean of."""

    def batch(self, rows):
        return {"input_ids": INPUTS[rows], **self.columns(rows)}


def answers(rows):
    starts = torch.where(INPUTS[rows, 0] % 3 == 0, WIDTH + 5, INPUTS[rows, 1] % 4)
    return {"start_positions": starts, "end_positions": starts + 2}


def floats(rows):
    return {"labels": INPUTS[rows, :5] / VOCABULARY}


def bytes_(rows):
    return {"labels": LABELS[rows].clamp(min=0).byte()}


TASKS = {name: Task(MODELS[name]) for name in ("causal", "masked", "seq2seq", "own mask", "sum for each row")} | {
    "gpt2": Task(gpt2),
    "gpt2, own compute_loss": Task(gpt2, loss=lambda model, batch: stock(model, batch)),
    "lora": Task(lora),
    "prompt": Task(prompt),
    "answers": Task(lambda: bert(transformers.BertForQuestionAnswering), answers),
    "multi-label": Task(lambda: bert(transformers.BertForSequenceClassification, num_labels=5), floats),
    "bytes": Task(net(zero_padded), bytes_),
    "checkpointed": Task(net(lambda *given: checkpoint(zero_padded, *given, use_reentrant=False)), bytes_),
    "by channel": Task(net(lambda scores, labels: (scores[:, 0, :5] - labels).square().mean(0).mean()), floats),
    "regression": Task(net(lambda scores, labels: (scores[:, 0, :5] - labels).square().mean().mul_(2)), floats),
    "two means": Task(TwoMeans, lambda rows: {"labels": LABELS[rows] / VOCABULARY}),
    "side loss": Task(Detector, lambda rows: {"wanted": LABELS[rows]}),
    "added terms": Task(MODELS["masked"], loss=with_added_terms),
    "own regression": Task(llama, loss=lambda model, batch: model(batch["input_ids"]).logits.square().mean() * 30),
    "own loss": Task(llama, loss=own),
    "own sum": Task(llama, loss=lambda model, batch: own(model, batch, reduction="sum") / tokens(batch)),
    "model's sum": Task(
        net(lambda scores, labels: cross_entropy(scores.transpose(1, 2), labels, reduction="sum")),
        loss=lambda model, batch: stock(model, batch) / (batch["labels"] >= 0).sum(),
    ),
    "class weights": Task(llama, loss=lambda model, batch: own(model, batch, weight=torch.arange(VOCABULARY) + 1.0)),
    "stated": Task(
        llama, loss=lambda model, batch: own(model, batch, reduction="sum") * (1 / tokens(batch)), count=tokens
    ),
}


def compiled(function):
    return torch.compile(function, backend="aot_eager", fullgraph=True)


WRAPPERS = {"bare": lambda it: it, "module": Wrapper, "parallel": nn.DataParallel, "compiled": compiled}


class Finished(Exception):
    pass


@dataclass
class Volunteer:
    task: Task
    model: nn.Module
    loss: Callable
    accumulation: int
    collate: Callable
    joining: dict

    def loader(self):
        return DataLoader(range(ROWS), 2, collate_fn=self.collate)

    def stated_loss(self, swarm, model, batch):
        if self.task.count:
            swarm.weigh(self.task.count(batch))
        return self.loss(model, batch)


def plain(it, office, narrows=False, looks=False):
    optimizer = swarmstep.Optimizer(it.model, it.joining["invitation"], **it.joining["peer"])
    office.cleanup.enter_context(optimizer)
    batches, parameters = iter(optimizer.sampler(range(ROWS), 2)), list(it.model.parameters())
    while True:
        total = 0
        for _ in range(it.accumulation):
            loss = it.loss(it.model, it.collate(next(batches))) / it.accumulation
            if looks:
                torch.autograd.grad(loss, parameters, retain_graph=True)
                for parameter, gradient in zip(parameters, torch.autograd.grad(loss, parameters), strict=True):
                    parameter.grad = gradient
            else:
                loss.backward(inputs=parameters if narrows else None)
            total += loss.detach()
        optimizer.step(batches=it.accumulation, loss=total)


def with_inputs(it, office):
    plain(it, office, narrows=True)


def with_a_second_look(it, office):
    plain(it, office, looks=True)


def with_trainer(it, office):
    class Own(Trainer):
        def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
            return it.stated_loss(self.swarm, model, inputs | {"num_items_in_batch": num_items_in_batch})

    settings = transformers.TrainingArguments(
        office.folder / "out",
        max_steps=10**6,
        per_device_train_batch_size=2,
        gradient_accumulation_steps=it.accumulation,
        max_grad_norm=0,
        remove_unused_columns=False,
        save_strategy="no",
        use_cpu=True,
        disable_tqdm=True,
    )
    kind = Trainer if it.loss is stock else Own
    trainer = kind(it.model, settings, it.collate, range(ROWS), **it.joining)
    office.cleanup.callback(lambda: trainer.swarm.close())
    trainer.train()


def with_accelerate(it, office):
    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=it.accumulation, **it.joining)
    model, optimizer, loader = accelerator.prepare(it.model, torch.optim.AdamW(it.model.parameters()), it.loader())
    office.cleanup.enter_context(accelerator.swarm)
    while True:
        for batch in loader:
            with accelerator.accumulate(model):
                accelerator.backward(it.stated_loss(accelerator.swarm, model, batch))
                optimizer.step()
                optimizer.zero_grad()


def with_lightning(it, office, **more):
    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return it.stated_loss(self.trainer.swarm, self.inner, batch)

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters())

    module, quiet = Module(), {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    module.inner = it.model
    trainer = LightningTrainer(
        max_epochs=-1, accumulate_grad_batches=it.accumulation, accelerator="cpu", **quiet, **more, **it.joining
    )
    office.cleanup.callback(lambda: trainer.swarm.close())
    trainer.fit(module, it.loader())


def with_short_steps(it, office):
    with_lightning(it, office, limit_train_batches=it.accumulation - 1)


CASES = [
    ("causal", "module", 1, plain),
    ("causal", "parallel", 3, with_inputs),
    ("causal", "bare", 3, with_short_steps),
    ("masked", "compiled", 3, with_accelerate),
    ("masked", "bare", 3, with_trainer),
    ("seq2seq", "bare", 3, with_trainer),
    ("gpt2", "bare", 3, with_trainer),
    ("gpt2, own compute_loss", "bare", 1, with_trainer),
    ("lora", "bare", 3, plain),
    ("lora", "bare", 3, with_trainer),
    ("lora", "bare", 3, with_lightning),
    ("prompt", "bare", 3, with_accelerate),
    ("answers", "module", 3, with_accelerate),
    ("multi-label", "parallel", 3, plain),
    ("bytes", "compiled", 3, plain),
    ("checkpointed", "bare", 3, plain),
    ("checkpointed", "compiled loss", 3, plain),
    ("by channel", "compiled", 1, plain),
    ("regression", "compiled loss", 3, plain),
    ("two means", "compiled", 3, plain),
    ("own mask", "compiled loss", 3, plain),
    ("sum for each row", "compiled", 3, plain),
    ("side loss", "bare", 1, plain),
    ("added terms", "bare", 3, with_trainer),
    ("added terms", "compiled loss", 3, plain),
    ("own loss", "bare", 3, with_lightning),
    ("own loss", "bare", 1, with_a_second_look),
    ("own regression", "bare", 3, with_trainer),
    ("own regression", "bare", 3, with_short_steps),
    ("own regression", "compiled loss", 3, with_accelerate),
    ("own sum", "bare", 3, with_trainer),
    ("model's sum", "compiled", 3, plain),
    ("class weights", "compiled loss", 3, plain),
    ("stated", "bare", 3, with_trainer),
    ("stated", "bare", 1, with_accelerate),
    ("stated", "bare", 3, with_lightning),
]


def vector(model):
    return nn.utils.parameters_to_vector(model.parameters()).detach()


@pytest.mark.parametrize(("name", "wrapper", "accumulation", "loop"), CASES)
def test_each_update_of_two_unlike_volunteers_is_one_processs(office, name, wrapper, accumulation, loop):
    AcceleratorState._reset_state(reset_partial_state=True)
    GradientState._reset_state()
    office.cleanup.callback(AcceleratorState._reset_state, reset_partial_state=True)
    torch.manual_seed(0)
    task = TASKS[name]
    ours, theirs, reference = map(copy.deepcopy, [task.build()] * 3)
    office.init(ours, SGD, rows=ROWS, codec="f32", target_samples=36)
    first, seals, states = office.first(ours), [], {}
    has_compiled, has_drawn = threading.Event(), threading.Semaphore(0)

    def train_plainly():
        with suppress(swarmstep.StoppedError):
            assert has_compiled.wait(PATIENCE_S)
            for rows in first.sampler(range(ROWS), 3):
                # It keeps the other's pace, or it would fill each epoch alone.
                has_drawn.acquire(timeout=0.2)
                (loss := task.loss(ours, batch := task.batch(rows))).backward()
                first.step(loss=loss, weight=task.count and task.count(batch))
                states[first.epoch] = vector(ours)
                seals.extend(it for it in first.seals() if it.contributions)

    def collate(rows):
        shared = [it for it in seals if it.epoch in states and len({one.peer for one in it.contributions}) == 2]
        if len(shared) >= 2 or job.done():
            raise Finished
        has_drawn.release()
        return task.batch(rows)

    trained = next(it for it in theirs.parameters() if it.requires_grad)
    trained.register_hook(lambda _: has_compiled.set())
    model, loss = (WRAPPERS[wrapper](theirs), task.loss) if wrapper in WRAPPERS else (theirs, compiled(task.loss))
    joining = {"invitation": office.invite("ann", first.address), "peer": ON_LOOPBACK}
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(train_plainly)
        try:
            with pytest.raises(Finished):
                loop(Volunteer(task, model, loss, accumulation, collate, joining), office)
        finally:
            first.close()
            has_compiled.set()
    job.result()

    for seal in seals:
        before = vector(reference)
        reference.zero_grad()
        rows = first.rows_of(at for one in seal.contributions for at in one.ids)
        (mean := task.loss(reference, task.batch(rows))).backward()
        torch.optim.SGD(reference.parameters(), lr=0.5).step()
        if seal.epoch in states:
            assert (states[seal.epoch] - vector(reference)).norm() < 1e-3 * (vector(reference) - before).norm()
            nn.utils.vector_to_parameters(states[seal.epoch], reference.parameters())
        assert seal.loss == pytest.approx(mean.item(), rel=1e-4)
