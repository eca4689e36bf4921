"""Sound and faulty ways to train, as models, rows and loss functions. test_losses.py plays each in a run."""

import copy
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import numpy as np
import peft
import torch
import torch.nn.functional as F
import transformers as hf
from torch import nn
from torch.nn.utils.rnn import pad_sequence
from torch.utils.data import default_collate
from transformers import BertForPreTraining, GPT2LMHeadModel, LlamaForCausalLM, MixtralForCausalLM

ROWS = 2000

# Data

made = torch.Generator().manual_seed(0)
draw = partial(torch.randint, generator=made)
TEXTS = [draw(1, 8 + at % 56, [int(draw(3, 25, []))]) for at in range(ROWS)]
PACKED = [draw(1, 64, [16]) for _ in range(ROWS)]
RARELY_SHORT = [it[:3] if at % 50 == 49 else it for at, it in enumerate(PACKED)]
POINTS = [(x := torch.randn(8, generator=made), (x[:4] * 2).argmax()) for _ in range(ROWS)]
IMAGES = [(torch.randn(3, 8, 8, generator=made) + at % 4 / 4, at % 4) for at in range(ROWS)]
SERIES = [(x := torch.randn(12, 8, generator=made), x[:, :4].sin(), torch.arange(12) <= at % 12) for at in range(ROWS)]
NAMED = [dict(zip(("x", "y", "mask"), it, strict=True)) for it in SERIES]
MOSTLY_EMPTY = [(x, y, mask & (at % 3 == 0)) for at, (x, y, mask) in enumerate(SERIES)]


class Cropped:
    def __len__(self):
        return ROWS

    def __getitem__(self, at):
        return PACKED[at][: int(torch.randint(3, 17, []))]


def pad(rows, width=None):
    ids = pad_sequence(rows, batch_first=True)
    ids = ids if width is None else F.pad(ids, (0, width - ids.shape[1]))
    return {"input_ids": ids, "attention_mask": (ids > 0).long(), "labels": ids.masked_fill(ids == 0, -100)}


def mask_some(rows):
    batch = pad(rows)
    hidden = (torch.rand(batch["labels"].shape) < 0.3) | (torch.arange(batch["labels"].shape[1]) == 1)
    return batch | {"labels": batch["labels"].masked_fill(~hidden, -100)}


def pairs(rows):
    return pad(rows) | {"labels": pad([it[: 1 + int(it[0]) % 7].flip(0) for it in rows])["labels"]}


def flatten(rows):
    ids, places = torch.cat(rows)[None], torch.cat([torch.arange(len(it)) for it in rows])[None]
    return {"input_ids": ids, "position_ids": places, "labels": ids.masked_fill(places == 0, -100), "use_cache": False}


# Models

SMALL = {"vocab_size": 64, "hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 2, "num_attention_heads": 2}


def llama(**more):
    return LlamaForCausalLM(hf.LlamaConfig(**SMALL, **more))


def checkpointed():
    (model := llama(use_cache=False)).gradient_checkpointing_enable({"use_reentrant": True})
    return model


def lora(dropout=0.0):
    return peft.get_peft_model(llama(), peft.LoraConfig(r=4, lora_dropout=dropout, init_lora_weights=False))


def gpt2():
    return GPT2LMHeadModel(hf.GPT2Config(vocab_size=64, n_embd=32, n_layer=2, n_head=2, n_positions=32))


def mixtral(router=0.001):
    experts = {"num_local_experts": 4, "num_key_value_heads": 2, "router_aux_loss_coef": router}
    return MixtralForCausalLM(hf.MixtralConfig(**SMALL, **experts, output_router_logits=True))


def bert(kind=BertForPreTraining, dropout=0.0):
    return kind(hf.BertConfig(**SMALL, hidden_dropout_prob=dropout, attention_probs_dropout_prob=dropout))


def t5():
    return hf.T5ForConditionalGeneration(
        hf.T5Config(vocab_size=64, d_model=32, d_kv=8, d_ff=64, num_layers=1, decoder_start_token_id=0)
    )


def mlp(*middle):
    return nn.Sequential(nn.Linear(8, 32), *middle, nn.Tanh(), nn.Linear(32, 4))


def cnn():
    return nn.Sequential(nn.Conv2d(3, 8, 3), nn.BatchNorm2d(8), nn.ReLU(), nn.Flatten(), nn.Linear(288, 4))


def hooked(edit):
    (model := mlp())[0].weight.register_hook(edit)
    return model


class Pool(nn.Module):
    def __init__(self, persistent=True):
        super().__init__()
        self.register_buffer("pool", torch.zeros(2, 32), persistent)

    def forward(self, x):
        self.pool.copy_(x.detach()[:2])
        return x


class Masked(nn.Module):
    def __init__(self):
        super().__init__()
        self.inner = mlp()

    def forward(self, x, y, mask):
        return {"loss": masked(self.inner, (x, y, mask))[0]}


class Memory(nn.Module):
    """State that is in no buffer."""

    def __init__(self, momentum):
        super().__init__()
        self.seen, self.momentum = 0.0, momentum

    def forward(self, x):
        seen, self.seen = self.seen, (1 - self.momentum) * self.seen + self.momentum * (x.detach().mean(0) + 1)
        return x - seen


# Losses


def counted(loss):
    """Most losses below give only their mean. The rig adds the number of rows, as their user would."""

    def with_count(model, batch):
        if (result := loss(model, batch)) is None or isinstance(result, tuple):
            return result
        return result, len(next(iter(batch.values())) if isinstance(batch, dict) else batch[0])

    return with_count


def labels_in(batch, first=1):
    return (batch["labels"][:, first:] != -100).sum()


def causal(model, batch):
    return model(**batch).loss, labels_in(batch)


def unshifted(model, batch):
    return model(**batch).loss, labels_in(batch, 0)


def bare(model, batch):
    return model(**batch).loss


def classes(model, batch, **more):
    return F.cross_entropy(model(batch[0]), batch[1], **more)


def weighted(model, batch):
    weights = torch.tensor([0.2, 1.0, 3.0, 1.0])
    return classes(model, batch, weight=weights), weights[batch[1]].sum()


def masked(model, batch):
    x, y, mask = batch
    return F.mse_loss(model(x)[mask], y[mask]), mask.sum()


def product(model, batch):
    x, y, mask = batch
    return ((model(x) - y).square().mean(-1) * (mask / mask.sum())).sum()


def under(dtype, loss):
    return torch.autocast("cpu", dtype)(loss)


def compiled(loss, backend):
    return torch.compile(loss, backend=backend)


def two_tasks(model, batch):
    scores = model(batch[0])
    return F.cross_entropy(scores, batch[1]) + 0.3 * F.mse_loss(scores[:, :2], batch[0][:, 4:6])


def penalised(model, batch):
    mean, count = causal(model, batch)
    return mean + 0.01 * sum(it.square().sum() for it in model.parameters()), count


def pretraining(model, batch):
    return model(**batch, next_sentence_label=batch["input_ids"][:, 0] % 2).loss, labels_in(batch, 0)


def pretraining_as_sums(model, batch):
    out = model(batch["input_ids"], batch["attention_mask"])
    words = F.cross_entropy(out.prediction_logits.transpose(1, 2), batch["labels"], reduction="sum")
    order = F.cross_entropy(out.seq_relationship_logits, batch["input_ids"][:, 0] % 2, reduction="sum")
    return (words + 13 * order) / labels_in(batch, 0), labels_in(batch, 0)


def contrastive(model, batch):
    one, other = (F.normalize(model(it)) for it in (batch[0], batch[0].roll(1, 1)))
    return F.cross_entropy(one @ other.T * 5, torch.arange(len(one)))


def mixup(model, batch):
    (x, y), share = batch, float(np.random.beta(2, 2))
    scores = model(share * x + (1 - share) * x.flip(0))
    return share * F.cross_entropy(scores, y) + (1 - share) * F.cross_entropy(scores, y.flip(0))


def diffusion(model, batch, source=None):
    x = batch[0]
    noise = torch.randn_like(x) if source is None else torch.tensor(source.normal(size=x.shape)).float()
    level = torch.rand(len(x), 1)
    return (F.mse_loss(model(x * (1 - level) + noise * level), noise[:, :4], reduction="none") / (level + 0.1)).mean()


def gradient_penalty(model, batch):
    [slope] = torch.autograd.grad(model(x := batch[0].clone().requires_grad_()).sum(), x, create_graph=True)
    return classes(model, batch) + (slope.norm(dim=1) - 1).square().mean()


def with_padding(model, batch):
    scores = model(batch["input_ids"]).logits[:, :-1].transpose(1, 2)
    return F.cross_entropy(scores, batch["labels"][:, 1:], reduction="none").mean()


def clips_activation(model, batch):
    (hidden := model[:-1](batch[0])).register_hook(lambda it: it.clamp(-0.02, 0.02))
    return F.cross_entropy(model[-1](hidden), batch[1])


def own_backward(model, batch):
    classes(model, batch).backward()
    return classes(model, batch)


def tiny_head(model, batch):
    """The last output is another task's, with a small coefficient and a count of its own."""
    x, y, mask = batch
    errors = (model(x) - y).square()
    return errors[..., :3].mean() + 0.002 * errors[..., 3][mask].mean()


def edit_through_numpy(model, kept={}):  # noqa: B006
    array = kept.setdefault(id(model), model[0].weight.detach().numpy())
    array[0, 1] += 1e-3


def swap_and_restore(model):
    before = copy.deepcopy(model.state_dict())
    model.load_state_dict({name: it * 0.5 for name, it in before.items()})
    model.load_state_dict(before)


def old_habits(model):
    classes(model, default_collate(POINTS[:5])).backward()
    nn.utils.clip_grad_norm_(model.parameters(), 0.01)


@dataclass
class Loop:
    name: str
    build: Callable
    data: list
    loss: Callable
    collate: Callable = default_collate
    truth: Callable | None = None  # What was meant, with its true count. The default is `loss`.
    other: Callable | None = None  # The second volunteer's loss, if it is another.
    body: Callable | None = None  # What the second volunteer does between steps.
    replays: bool = False
    keys: dict = field(default_factory=dict)  # More for run.toml.
    sizes: tuple[int, int] = (8, 3)
    driver: str = "plain"
    workers: int = 0
    scale: float = 1.0
    rows: list | None = None  # What the data set is made from.
    has_organiser: bool = False  # Whether a faulty loop meets the organiser's check too.


FIXED = {"keys": {"batch_size": 8}, "sizes": (8, 8), "replays": True}
SOUND = [
    Loop("classifier", mlp, POINTS, classes),
    Loop("padded causal LM", llama, TEXTS, causal, pad),
    Loop("padded LM, a volunteer with batches of 1", llama, TEXTS, causal, pad, sizes=(8, 1)),
    Loop("packed LM, counts rows", llama, PACKED, bare, pad),
    Loop("padding-free LM", llama, TEXTS, causal, flatten),
    Loop("LoRA", lora, TEXTS, causal, pad),
    Loop("LoRA with dropout", partial(lora, 0.1), TEXTS, causal, pad, replays=True),
    Loop("GPT-2 with dropout, tied", gpt2, TEXTS, causal, pad, replays=True),
    Loop("T5 with dropout, two paddings", t5, TEXTS, unshifted, pairs, replays=True),
    Loop("masked LM, random masks", partial(bert, hf.BertForMaskedLM, 0.1), TEXTS, unshifted, mask_some, replays=True),
    Loop("random crops in the data set", llama, Cropped(), causal, pad, replays=True, rows=PACKED),
    Loop("reentrant checkpointing", checkpointed, TEXTS, causal, pad),
    Loop("BatchNorm CNN", cnn, IMAGES, classes, replays=True),
    Loop("bfloat16 autocast", llama, TEXTS, under(torch.bfloat16, causal), pad, replays=True),
    Loop("float16 autocast, scaled", llama, TEXTS, under(torch.float16, causal), pad, replays=True, scale=2.0**16),
    Loop("bfloat16 weights", lambda: llama().bfloat16(), TEXTS, causal, pad, replays=True),
    Loop("bfloat16 autocast, MoE", mixtral, TEXTS, under(torch.bfloat16, causal), pad, replays=True),
    Loop(
        "a mean in bfloat16, cast afterwards",
        mlp,
        POINTS,
        under(torch.bfloat16, lambda m, b: m(b[0]).square().mean().float()),
        replays=True,
    ),
    Loop("batches with no label", mlp, MOSTLY_EMPTY, masked),
    Loop(
        "sparse embedding", lambda: nn.Embedding(64, 4, sparse=True), PACKED, lambda m, b: (m(b).sin().mean(), len(b))
    ),
    Loop(
        "compiled, inductor", mlp, SERIES, compiled(lambda m, b: (product(m, b), b[2].sum()), "inductor"), truth=masked
    ),
    Loop("compiled LM", llama, TEXTS, compiled(causal, "aot_eager"), partial(pad, width=24), causal),
    Loop("MoE, router loss 0.001", mixtral, TEXTS, causal, pad),
    Loop("MoE, router loss 0.02", partial(mixtral, 0.02), TEXTS, causal, pad),
    Loop(
        "MoE, router loss 0.02, loss_tolerance 2%",
        partial(mixtral, 0.02),
        TEXTS,
        causal,
        pad,
        keys={"loss_tolerance": 0.02},
    ),
    Loop("two tasks on each row", mlp, POINTS, two_tasks),
    Loop("two tasks as sums over one count", bert, TEXTS, pretraining_as_sums, pad),
    Loop("masked MSE", mlp, SERIES, masked),
    Loop("class weights", mlp, POINTS, weighted),
    Loop("penalty on parameters", llama, TEXTS, penalised, pad),
    Loop("gradient penalty", mlp, POINTS, gradient_penalty),
    Loop("diffusion noise", mlp, POINTS, diffusion, replays=True),
    Loop("linear hook", partial(hooked, lambda it: it - it.mean(1, keepdim=True)), POINTS, classes),
    Loop("contrastive, batch_size fixed", mlp, POINTS, contrastive, **FIXED),
    Loop("mixup, batch_size fixed", mlp, POINTS, mixup, **FIXED),
    Loop("BertForPreTraining, batch_size fixed", bert, TEXTS, pretraining, pad, **FIXED),
    Loop("WRONG 380: listed pool", lambda: mlp(Pool()), POINTS, classes, keys={"unshared_buffers": ["1.pool"]}),
    Loop(
        "WRONG 400: batches left out", mlp, POINTS, lambda m, b: None if b[1][0] == 1 else classes(m, b), truth=classes
    ),
    Loop("WRONG 60: backward and clip in the body", mlp, POINTS, classes, body=old_habits),
    Loop("averaged weights swapped in and out", mlp, POINTS, classes, body=swap_and_restore),
    Loop("two loader workers", llama, TEXTS, causal, pad, workers=2),
    Loop("Trainer, accumulation of 3", llama, TEXTS, causal, pad, driver="trainer"),
    Loop("Trainer, packed rows", llama, PACKED, causal, pad, driver="trainer"),
    Loop("Trainer, unshifted labels", partial(bert, hf.BertForMaskedLM), TEXTS, unshifted, pad, driver="trainer"),
    Loop("Lightning, accumulation of 3", llama, TEXTS, causal, pad, driver="lightning"),
    Loop(
        "noise from a generator of its own",
        mlp,
        POINTS,
        partial(diffusion, source=np.random.default_rng()),
        replays=True,
    ),
    Loop("padding-free GPT-2 with dropout", gpt2, TEXTS, causal, flatten, replays=True),
    Loop(
        "padding-free LM, attention dropout",
        partial(llama, attention_dropout=0.1),
        TEXTS,
        causal,
        flatten,
        replays=True,
    ),
]
FAULTY = [
    Loop("no count at all", llama, TEXTS, bare, pad, causal),
    Loop("padded LM, counts rows", llama, TEXTS, bare, pad, causal),
    Loop("padded LM with dropout, counts rows", gpt2, TEXTS, bare, pad, causal, replays=True),
    Loop("padded LM in bfloat16, counts rows", llama, TEXTS, under(torch.bfloat16, bare), pad, causal),
    Loop("count of unshifted labels", llama, TEXTS, unshifted, pad, causal),
    Loop("count includes padding", llama, TEXTS, lambda m, b: (bare(m, b), b["labels"].numel()), pad, causal),
    Loop("mean includes padding", llama, TEXTS, with_padding, pad, causal),
    Loop("a short row in 50, counts rows", llama, RARELY_SHORT, bare, pad, causal),
    Loop("the same, with the organiser's check", llama, RARELY_SHORT, bare, pad, causal, has_organiser=True),
    Loop("count is the length of a dict", llama, PACKED, lambda m, b: (bare(m, b), len(b)), pad, causal),
    Loop("sum for a mean", mlp, POINTS, partial(classes, reduction="sum"), truth=classes),
    Loop("sum for a mean, noisy", mlp, POINTS, lambda m, b: diffusion(m, b) * len(b[0]), truth=diffusion, replays=True),
    Loop("class weights, counts rows", mlp, POINTS, lambda m, b: weighted(m, b)[0], truth=weighted),
    Loop("WRONG 60: count hidden in a compiled product", mlp, SERIES, compiled(product, "aot_eager"), truth=masked),
    Loop("WRONG 60: hook clips by norm", partial(hooked, lambda it: it * min(1, 0.1 / it.norm())), POINTS, classes),
    Loop("WRONG 60: hook clips each row", partial(hooked, lambda it: it.renorm(2, 0, 0.01)), POINTS, classes),
    Loop("WRONG 60: hook clips, not reached yet", partial(hooked, lambda it: it.clamp(-100, 100)), POINTS, classes),
    Loop(
        "WRONG 60: hook zeroes small values",
        partial(hooked, lambda it: it * (it.abs() > it.abs().median())),
        POINTS,
        classes,
    ),
    Loop("WRONG 60: activation's gradient clipped", mlp, POINTS, clips_activation, truth=classes),
    Loop("WRONG 60: edit through an old array", mlp, POINTS, classes, body=edit_through_numpy),
    Loop("WRONG 60: BertForPreTraining", bert, TEXTS, pretraining, pad),
    Loop("WRONG 400: a pass of its own", mlp, POINTS, own_backward, truth=classes),
    Loop("WRONG 60: stand-in for a replayed graph", mlp, POINTS, lambda m, b: classes(m, b).detach(), truth=classes),
    Loop("WRONG 400: own training_step", llama, TEXTS, causal, pad, driver="own step"),
    Loop("WRONG 643: one still divides by 4", mlp, POINTS, classes, other=lambda m, b: classes(m, b) / 4),
    Loop(
        "WRONG 704: one weighs by two ranks' count",
        llama,
        PACKED,
        causal,
        pad,
        other=lambda m, b: (bare(m, b) / 2, 2 * labels_in(b)),
    ),
    Loop(
        "WRONG 642: mean times its share",
        mlp,
        SERIES,
        lambda m, b: (masked(m, b)[0] * b[2].float().mean(), b[2].sum()),
        truth=masked,
    ),
    Loop("one counts rows, one tokens", llama, PACKED, causal, pad, other=bare),
    Loop("one has label smoothing", mlp, POINTS, classes, other=partial(classes, label_smoothing=0.1)),
    Loop("WRONG 380: pool that begins as zeros", lambda: mlp(Pool()), POINTS, classes),
    Loop("buffer with persistent=False", lambda: mlp(Pool(False)), POINTS, classes),
    Loop("one freezes a layer", mlp, POINTS, classes, body=lambda model: model[0].requires_grad_(False)),
    Loop("contrastive", mlp, POINTS, contrastive),
    Loop("contrastive, another batch size", mlp, POINTS, contrastive, keys={"batch_size": 8}),
    Loop("mixup", mlp, POINTS, mixup),
    Loop("MoE, router loss 1", partial(mixtral, 1.0), TEXTS, causal, pad),
    Loop("hidden state, quick", lambda: mlp(Memory(0.9)), POINTS, classes),
    Loop("hidden state, slow", lambda: mlp(Memory(0.001)), POINTS, classes),
    Loop("tiny second term with its own count", mlp, SERIES, tiny_head),
    Loop(
        "Trainer, a count that no label shows",
        Masked,
        NAMED,
        lambda m, b: (m(**b)["loss"], b["mask"].sum()),
        driver="trainer",
    ),
]
