"""Under a framework a loss need not state its count. Each batch weighs what one process's loss would give it."""

import copy
from collections.abc import Callable
from dataclasses import dataclass

import lightning
import peft
import pytest
import swarmstep
import torch
import transformers
from test_users_parts import Trainer, programs  # noqa: F401
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

ROWS, WIDTH, VOCABULARY, RATE = 256, 8, 16, 0.5
_random = torch.Generator().manual_seed(0)
INPUTS = torch.randint(1, VOCABULARY, (ROWS, WIDTH), generator=_random)
# A row of one token has nothing for a causal model to predict.
LENGTHS = torch.tensor([1, 2, 3, WIDTH])[torch.randint(4, (ROWS, 1), generator=_random)]
LABELS = INPUTS.masked_fill(torch.arange(WIDTH) >= LENGTHS, -100)
CLASS_WEIGHTS = torch.arange(VOCABULARY) + 1.0
SMALL = {"vocab_size": VOCABULARY, "hidden_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}


def llama():
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(**SMALL, intermediate_size=8, use_cache=False))


def gpt2():
    still = {"resid_pdrop": 0, "embd_pdrop": 0, "attn_pdrop": 0, "use_cache": False}
    return transformers.GPT2LMHeadModel(transformers.GPT2Config(**SMALL, **still, bos_token_id=0, eos_token_id=0))


def bert(kind=transformers.BertForMaskedLM):
    still = {"hidden_dropout_prob": 0, "attention_probs_dropout_prob": 0}
    return kind(transformers.BertConfig(**SMALL, **still, intermediate_size=8))


def bart():
    sizes = {"layers": 1, "attention_heads": 2, "ffn_dim": 8}
    both = {f"{side}_{key}": value for side in ("encoder", "decoder") for key, value in sizes.items()}
    config = transformers.BartConfig(vocab_size=VOCABULARY, d_model=8, dropout=0, **both)
    return transformers.BartForConditionalGeneration(config)


def lora():
    config = peft.LoraConfig(task_type="CAUSAL_LM", r=2, target_modules=["v_proj"], init_lora_weights=False)
    return peft.get_peft_model(llama(), config)


def stock(model, batch):
    return model(**batch)[0]


def own(model, batch, **more):
    logits = model(batch["input_ids"]).logits[:, :-1]
    return cross_entropy(logits.transpose(1, 2), batch["labels"][:, 1:], **more)


def labels(batch):
    return (batch["labels"] >= 0).sum()


def tokens(batch):
    return (batch["labels"][:, 1:] >= 0).sum()


def rows(batch):
    return len(batch["input_ids"])


def odd(batch):
    """A mask that no label shows."""
    return batch["input_ids"] % 2 == 1


def squares(model, batch):
    return model(batch["input_ids"]).logits.square().mean(-1) * 30


def with_added_terms(model, batch):
    output, mask = model(**batch), batch["labels"] >= 0
    z_loss = (output.logits.logsumexp(-1).square() * mask).sum() / mask.sum()
    return output.loss + 0.1 * z_loss + 0.1 * sum(it.square().mean() for it in model.parameters())


def answers(numbers):
    """A model ignores positions beyond its window."""
    starts = torch.where(INPUTS[numbers, 0] % 3 == 0, WIDTH + 5, INPUTS[numbers, 1] % 4)
    return {"start_positions": starts, "end_positions": starts + 2}


@dataclass
class Task:
    count: Callable
    build: Callable = llama
    loss: Callable = stock
    columns: Callable = lambda numbers: {"labels": LABELS[numbers]}
    is_stated: bool = False
    is_compiled: bool = False

    def collate(self, numbers):
        return {"input_ids": INPUTS[numbers], **self.columns(numbers)}

    def given(self):
        """What the user's code returns."""
        loss = torch.compile(self.loss, backend="aot_eager") if self.is_compiled else self.loss
        return (lambda model, batch: (loss(model, batch), self.count(batch))) if self.is_stated else loss


TASKS = {
    "causal": Task(tokens),
    "masked": Task(labels, bert),
    "seq2seq": Task(labels, bart),
    "gpt2": Task(tokens, gpt2),
    "gpt2, own compute_loss": Task(tokens, gpt2, lambda model, batch: stock(model, batch)),
    "lora": Task(tokens, lora),
    "answers": Task(
        lambda batch: (batch["start_positions"] < WIDTH).sum(),
        lambda: bert(transformers.BertForQuestionAnswering),
        columns=answers,
    ),
    "added terms": Task(labels, bert, with_added_terms),
    "own loss": Task(tokens, loss=own),
    "own sum": Task(tokens, loss=lambda model, batch: own(model, batch, reduction="sum") / tokens(batch)),
    "sum for each row": Task(rows, loss=lambda model, batch: own(model, batch, reduction="sum") / rows(batch)),
    "own regression": Task(rows, loss=lambda model, batch: squares(model, batch).mean()),
    "own mask": Task(
        lambda batch: odd(batch).sum(),
        loss=lambda model, batch: (squares(model, batch) * odd(batch)).sum() / odd(batch).sum(),
    ),
    "class weights": Task(
        lambda batch: sum(CLASS_WEIGHTS[it] for it in batch["labels"][:, 1:].flatten() if it >= 0),
        loss=lambda model, batch: own(model, batch, weight=CLASS_WEIGHTS),
    ),
    "compiled": Task(tokens, loss=own, is_compiled=True),
    "stated": Task(
        lambda batch: odd(batch).sum(),
        loss=lambda model, batch: squares(model, batch)[odd(batch)].mean(),
        is_stated=True,
    ),
}


def with_trainer(programs, task, model):  # noqa: F811
    class Own(Trainer):
        def compute_loss(self, model, inputs, return_outputs=False, num_items_in_batch=None):
            # Without its own count a model's loss would be the batch's mean anyway.
            more = {"num_items_in_batch": num_items_in_batch} if task.build is gpt2 else {}
            return loss(model, inputs | more) / (1 if task.is_stated else self.args.gradient_accumulation_steps)

    loss, sizes = task.given(), {"per_device_train_batch_size": 2, "gradient_accumulation_steps": 3}
    if task.is_stated:
        Own.compute_loss = lambda _, model, inputs, **__: loss(model, inputs)
    settings = sizes | {"max_steps": 10**6, "max_grad_norm": 0, "remove_unused_columns": False, "save_strategy": "no"}
    given = {"model": model, "train_dataset": range(ROWS), "data_collator": task.collate, "until_epoch": 3}
    (trainer := programs.trainer(Trainer if loss is stock else Own, settings, **given)).train()
    return trainer.swarm


def with_lightning(programs, task, model):  # noqa: F811
    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return loss(self.inner, batch)

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters())

    module, loss = Module(), task.given()
    module.inner = model
    # Each pass ends with a short step.
    trainer = programs.lightning(max_epochs=-1, accumulate_grad_batches=3, limit_train_batches=5, until_epoch=3)
    trainer.fit(module, DataLoader(range(ROWS), 2, collate_fn=task.collate))
    return trainer.swarm


def begin(office, task, **keys):
    torch.manual_seed(0)
    sgd = f'[optimizer]\nkind = "sgd"\nlr = {RATE}\n'
    office.init(model := task.build(), sgd, rows=ROWS, codec="f32", target_samples=24, **keys)
    return model


def vector(model):
    return nn.utils.parameters_to_vector(model.parameters()).detach()


@pytest.mark.parametrize("framework", [with_trainer, with_lightning])
@pytest.mark.parametrize("name", TASKS)
def test_each_update_and_its_weight_are_one_processs(office, programs, name, framework):  # noqa: F811
    task = TASKS[name]
    reference = copy.deepcopy(model := begin(office, task))
    first, swarm = vector(reference), framework(programs, task, model)
    seals = [it for it in swarm.seals() if it.contributions and it.epoch <= swarm.epoch]
    assert len(seals) >= 3
    for seal in seals:
        batch = task.collate(swarm.rows_of(at for one in seal.contributions for at in one.ids))
        reference.zero_grad()
        (mean := task.loss(reference, batch)).backward()
        torch.optim.SGD(reference.parameters(), lr=RATE).step()
        assert sum(it.weight for it in seal.contributions) == pytest.approx(float(task.count(batch)))
        assert seal.loss == pytest.approx(mean.item(), rel=1e-4)
    assert (vector(model) - vector(reference)).norm() < 1e-3 * (vector(reference) - first).norm()


@pytest.mark.parametrize("framework", [with_trainer, with_lightning])
def test_a_count_that_nothing_shows_must_be_stated_and_a_stated_one_must_be_right(office, programs, framework):  # noqa: F811
    unstated, wrong = Task(rows, loss=TASKS["stated"].loss), Task(rows, loss=own, is_stated=True)
    model = begin(office, unstated)
    with pytest.raises(swarmstep.LossError, match="`return loss, N` from compute_loss or training_step"):
        framework(programs, unstated, model)
    programs.close()
    with pytest.raises(swarmstep.LossError, match="what it is the mean of"):
        framework(programs, wrong, model)


@pytest.mark.parametrize("framework", [with_trainer, with_lightning])
def test_the_organisers_reference_sets_the_unit_and_refuses_another_loss(office, programs, framework):  # noqa: F811
    """Rows of one length could be counted as tokens, too."""

    def unpadded(loss):
        return Task(rows, loss=loss, columns=lambda numbers: {"labels": INPUTS[numbers]})

    task, path = unpadded(own), office.folder / "rows.json"
    counted = {"loss": lambda model, batch: (own(model, batch), rows(batch)), "collate": task.collate}
    swarmstep.save_fingerprint(list(range(ROWS)), path, model=llama(), **counted)
    model = begin(office, task, fingerprint=path.name)
    with pytest.raises(swarmstep.LossError, match="organiser"):
        framework(programs, unpadded(lambda model, batch: own(model, batch) / 4), model)
    programs.close()
    swarm = framework(programs, task, model)
    weights = [(it.weight, it.samples) for seal in swarm.seals() for it in seal.contributions]
    assert weights and all(weight == samples for weight, samples in weights)
