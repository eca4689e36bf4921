"""Batches weigh as much as they have labelled tokens, so padded rows train as they would in one process."""

import copy
import io
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import numpy as np
import pytest
import swarmstep
import torch
import transformers
from runs import wait_until
from torch import nn
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader

ROWS, WIDTH, VOCABULARY = 256, 8, 16
_random = torch.Generator().manual_seed(0)
INPUTS = torch.randint(1, VOCABULARY, (ROWS, WIDTH), generator=_random)
# A row of one token has nothing for a causal model to predict.
LENGTHS = torch.tensor([1, 2, 3, WIDTH])[torch.randint(4, (ROWS, 1), generator=_random)]
LABELS = INPUTS.masked_fill(torch.arange(WIDTH) >= LENGTHS, -100)
SGD = '[optimizer]\nkind = "sgd"\nlr = 0.5\n'
SMALL = {"vocab_size": VOCABULARY, "hidden_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2}
NO_DROPOUT = {"hidden_dropout_prob": 0, "attention_probs_dropout_prob": 0}
BART = {"vocab_size": VOCABULARY, "d_model": 8, "dropout": 0, "max_position_embeddings": WIDTH} | {
    f"{side}_{key}": value
    for side in ("encoder", "decoder")
    for key, value in {"layers": 1, "attention_heads": 2, "ffn_dim": 8}.items()
}


class OwnCausal(nn.Module):
    """Nothing but its loss shows that it shifts its labels."""

    def __init__(self):
        super().__init__()
        self.table = nn.Embedding(VOCABULARY, VOCABULARY)

    def forward(self, input_ids, labels):
        return (nn.functional.cross_entropy(self.table(input_ids)[:, :-1].flatten(0, 1), labels[:, 1:].flatten()),)


class RowMean(OwnCausal):
    """Each row weighs the same in its loss, however long it is."""

    def forward(self, input_ids, labels):
        losses = nn.functional.cross_entropy(self.table(input_ids).transpose(1, 2), labels, reduction="none")
        return ((losses.sum(1) / (labels != -100).sum(1)).mean(),)


class RowSum(OwnCausal):
    """Its loss is the sum over a row's tokens, and the mean over rows."""

    def forward(self, input_ids, labels):
        total = nn.functional.cross_entropy(self.table(input_ids).transpose(1, 2), labels, reduction="sum")
        return (total / len(labels),)


class OwnMask(OwnCausal):
    """It leaves tokens out by a mask of its own."""

    def forward(self, input_ids, labels):
        losses = nn.functional.cross_entropy(self.table(input_ids).transpose(1, 2), input_ids, reduction="none")
        mask = labels.cumsum(1) > 8
        return ((losses * mask).sum() / (mask.sum() + 1e-9),)


class NanoGpt(OwnCausal):
    """Its labels are called targets, -1 pads them, and its loss comes after its logits."""

    def forward(self, idx, targets=None):
        logits = self.table(idx)
        return logits, nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten(), ignore_index=-1)


class Wrapper(nn.Module):
    def __init__(self, inner):
        super().__init__()
        self.inner = inner

    def forward(self, *arguments, **keywords):
        return self.inner(*arguments, **keywords)


def llama():
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(**SMALL, intermediate_size=8, use_cache=False))


def bert(kind, **more):
    return kind(transformers.BertConfig(**SMALL, **NO_DROPOUT, intermediate_size=8, **more))


MODELS = {
    "causal": llama,
    "masked": lambda: bert(transformers.BertForMaskedLM),
    "seq2seq": lambda: transformers.BartForConditionalGeneration(transformers.BartConfig(**BART)),
    "decoder": lambda: transformers.BartForCausalLM(transformers.BartConfig(**BART)),
    "own": OwnCausal,
    "mean over rows": RowMean,
    "sum for each row": RowSum,
    "own mask": OwnMask,
    "wrapped": lambda: Wrapper(llama()),
}


def loss_of(model, rows, **more):
    return model(input_ids=INPUTS[rows], labels=LABELS[rows], **more)[0]


def causal_tokens(rows):
    return (LABELS[rows, 1:] != -100).sum()


def begin(office, build=llama, **keys):
    torch.manual_seed(0)
    model = build()
    reference = copy.deepcopy(model)
    office.init(model, SGD, rows=ROWS, codec="f32", **keys)
    return model, reference, office.first(model)


def batches(optimizer, sizes=(1, 3)):
    return iter(DataLoader(range(ROWS), batch_sampler=optimizer.sampler(range(ROWS), sizes)))


def replay(reference, optimizer, seals, loss=loss_of, clip_norm=None):
    """One process's steps on the rows of each seal."""
    sgd = torch.optim.SGD(reference.parameters(), lr=0.5)
    for seal in filter(lambda seal: seal.contributions, seals):
        sgd.zero_grad()
        mean = loss(reference, optimizer.rows_of(at for one in seal.contributions for at in one.ids))
        mean.backward()
        assert seal.loss in (None, pytest.approx(mean.item(), rel=1e-4))
        if clip_norm:
            assert nn.utils.clip_grad_norm_(reference.parameters(), clip_norm) > clip_norm
        sgd.step()


def assert_matches(model, reference, optimizer, loss=loss_of):
    assert optimizer.epoch >= 2
    replay(reference, optimizer, optimizer.seals(), loss)
    torch.testing.assert_close(list(model.parameters()), list(reference.parameters()), atol=1e-5, rtol=0)


def train(optimizer, loss):
    for rows in batches(optimizer):
        mean = loss(rows)
        mean.backward()
        optimizer.step(loss=mean)
        if optimizer.epoch >= 2:
            return


@pytest.mark.parametrize("kind", MODELS)
def test_a_model_that_is_called_with_labels_trains_as_in_one_process(office, kind):
    model, reference, optimizer = begin(office, MODELS[kind])
    train(optimizer, lambda rows: loss_of(model, rows))
    assert_matches(model, reference, optimizer)


@pytest.mark.parametrize("is_compiled", [False, True])
def test_so_does_one_in_the_style_of_nanogpt(office, is_compiled):
    def loss(model, rows):
        return model(INPUTS[rows], LABELS[rows].clamp(min=-1))[1]

    model, reference, optimizer = begin(office, NanoGpt)
    called = torch.compile(model, backend="aot_eager", fullgraph=True) if is_compiled else model
    train(optimizer, lambda rows: loss(called, rows))
    assert_matches(model, reference, optimizer, loss)


def test_so_does_one_whose_loss_is_no_cross_entropy_and_follows_its_attention_mask(office):
    def loss(model, rows):
        return model(INPUTS[rows], attention_mask=LABELS[rows] != -100, labels=INPUTS[rows] % 2).loss

    config = transformers.ElectraConfig(**SMALL, **NO_DROPOUT, intermediate_size=8, embedding_size=8)
    model, reference, optimizer = begin(office, lambda: transformers.ElectraForPreTraining(config))
    train(optimizer, lambda rows: loss(model, rows))
    assert_matches(model, reference, optimizer, loss)


@pytest.mark.parametrize("kind", ["causal", "masked", "seq2seq", "decoder", "wrapped"])
def test_it_does_if_autograd_hides_its_loss(office, kind):
    model, reference, optimizer = begin(office, MODELS[kind])
    with torch.autograd.graph.save_on_cpu():
        train(optimizer, lambda rows: loss_of(model, rows))
    assert_matches(model, reference, optimizer)


@pytest.mark.parametrize("compiles", ["model", "function"])
def test_it_does_if_it_is_compiled_whole(office, compiles):
    model = llama()
    reference = copy.deepcopy(model)
    office.init(model, SGD, rows=ROWS, codec="f32")
    whole = model if compiles == "model" else lambda **batch: (model(**batch).loss,)
    compiled = torch.compile(whole, backend="aot_eager", fullgraph=True)
    # A warm-up, before there are any hooks.
    loss_of(compiled, [0, 1]).backward()
    optimizer = office.first(model)
    loader = batches(optimizer, 2)
    while optimizer.epoch < 2:
        for _ in range(2):
            (loss_of(compiled, next(loader)) / 2).backward()
        optimizer.step(batches=2)
    assert_matches(model, reference, optimizer)


@pytest.mark.parametrize(
    "labels", [torch.arange(ROWS) % 3, torch.rand(ROWS, 3, generator=_random)], ids=["class", "float"]
)
def test_a_classifier_weighs_each_row_alike(office, labels):
    def loss(model, rows):
        return model(INPUTS[rows], labels=labels[rows]).loss

    model, reference, optimizer = begin(office, lambda: bert(transformers.BertForSequenceClassification, num_labels=3))
    train(optimizer, lambda rows: loss(model, rows))
    seals = optimizer.seals()
    assert all(one.weight == one.samples for seal in seals for one in seal.contributions)
    replay(reference, optimizer, seals, loss)
    torch.testing.assert_close(list(model.parameters()), list(reference.parameters()), atol=1e-5, rtol=0)


def with_shift_labels(model, rows):
    return model(
        INPUTS[rows],
        labels=INPUTS[rows],
        shift_labels=LABELS[rows].roll(-1, 1).index_fill(1, torch.tensor(WIDTH - 1), -100),
    ).loss


def from_logits(model, rows):
    logits = model(INPUTS[rows], labels=LABELS[rows]).logits
    return nn.functional.cross_entropy(logits[:, :-1].flatten(0, 1), LABELS[rows, 1:].flatten())


def after_evaluating(model, rows):
    with torch.no_grad():
        loss_of(model, [0, 1, 2])
    loss_of(model, [3, 4, 5])
    return loss_of(model, rows)


def after_a_discarded_pass(model, rows):
    loss_of(model, [0, 1, 2]).backward()
    model.zero_grad(set_to_none=len(rows) == 1)
    return loss_of(model, rows)


def after_a_look_at_another_gradient(model, rows):
    torch.autograd.grad(loss_of(model, [0, 1, 2]), list(model.parameters()))
    return loss_of(model, rows)


def with_checkpointed_layers(model, rows):
    model.gradient_checkpointing_enable()
    return loss_of(model, rows)


def checkpointed(use_reentrant):
    def loss(model, rows):
        return checkpoint(
            lambda _: loss_of(model, rows), torch.ones(1, requires_grad=True), use_reentrant=use_reentrant
        )

    return loss


WAYS = [
    with_shift_labels,
    from_logits,
    after_evaluating,
    after_a_discarded_pass,
    after_a_look_at_another_gradient,
    with_checkpointed_layers,
]


@pytest.mark.parametrize("way", [*WAYS, checkpointed(True), checkpointed(False)])
def test_only_the_labels_that_went_into_the_gradient_count_and_each_once(office, way):
    model, reference, optimizer = begin(office)
    train(optimizer, lambda rows: way(model, rows))
    assert_matches(model, reference, optimizer)


ACCUMULATIONS = {
    "alike": lambda model, rows, every: loss_of(model, rows) / 3,
    "by rows": lambda model, rows, every: loss_of(model, rows) * len(rows) / len(every),
    "by tokens": lambda model, rows, every: loss_of(model, rows) * causal_tokens(rows) / causal_tokens(every),
    "num_items_in_batch": lambda model, rows, every: loss_of(model, rows, num_items_in_batch=causal_tokens(every)),
}


@pytest.mark.parametrize("way", ACCUMULATIONS)
@pytest.mark.parametrize("scales", [False, True])
def test_accumulated_batches_give_the_mean_over_all_their_tokens(office, way, scales):
    model, reference, optimizer = begin(office, target_samples=40)
    loader, scaler = batches(optimizer), torch.amp.GradScaler("cpu", enabled=scales)
    while optimizer.epoch < 2:
        parts, total = [next(loader) for _ in range(3)], 0
        for rows in parts:
            loss = ACCUMULATIONS[way](model, rows, torch.cat(parts))
            scaler.scale(loss).backward()
            total += loss.detach()
        scaler.step(optimizer, batches=3, loss=total)
        scaler.update()
    assert_matches(model, reference, optimizer)


def test_a_loop_that_adds_up_objectives_keeps_its_own_coefficients(office):
    def loss(model, rows):
        first_two = INPUTS[rows].index_fill(1, torch.arange(2, WIDTH), -100)
        return model(INPUTS[rows], labels=INPUTS[rows]).loss - 0.3 * model(INPUTS[rows], labels=first_two).loss

    model, reference, optimizer = begin(office)
    train(optimizer, lambda rows: loss(model, rows))
    assert_matches(model, reference, optimizer, loss)


@pytest.mark.parametrize("smoothing", [0, 0.1])
def test_trainer_weighs_by_tokens_also_if_it_keeps_the_labels_for_itself(office, smoothing):
    def loss(model, rows):
        logits = model(INPUTS[rows]).logits[:, :-1].flatten(0, 1)
        return nn.functional.cross_entropy(logits, LABELS[rows, 1:].flatten(), label_smoothing=smoothing)

    class SwarmTrainer(transformers.Trainer):
        def get_train_dataloader(self):
            return DataLoader(data, batch_sampler=optimizer.sampler(data, 2))

    model, reference, optimizer = begin(office)
    data = [{"input_ids": inputs, "labels": labels} for inputs, labels in zip(INPUTS, LABELS, strict=True)]
    quiet = {"use_cpu": True, "report_to": [], "save_strategy": "no", "disable_tqdm": True}
    arguments = transformers.TrainingArguments(office.folder, max_steps=20, label_smoothing_factor=smoothing, **quiet)
    SwarmTrainer(model, arguments, train_dataset=data, optimizers=(optimizer, None)).train()
    assert_matches(model, reference, optimizer, loss)


def test_a_loop_with_a_loss_of_its_own_says_its_weight(office):
    model, reference, optimizer = begin(office)
    for rows in batches(optimizer):
        logits = model(INPUTS[rows]).logits
        loss = nn.functional.cross_entropy(logits[:, :-1].flatten(0, 1), LABELS[rows, 1:].flatten())
        loss.backward()
        optimizer.step(loss=loss, weight=causal_tokens(rows))
        if optimizer.epoch >= 2:
            break
    assert_matches(model, reference, optimizer)


def test_a_peer_weighs_its_gradients_as_it_is_told_and_refuses_a_weight_that_is_no_count(office):
    office.init(1, target_samples=3, codec="f32")
    peer = office.first()
    for weight in (-1, np.nan, np.inf):
        with pytest.raises(ValueError, match="weight"):
            peer.step([1], 1, weight=weight)
    for gradient, weight in [(1, 30), (np.nan, 0), (5, 10)]:
        peer.step([gradient], 1, weight=weight)
    assert (peer.epoch, peer.parameters.tolist()) == (1, [-2])


def test_a_peer_that_gives_no_weight_beside_one_that_counts_tokens_weighs_as_much_for_each_row(office):
    office.init(1)
    first = office.first()
    first.step([1], 16, weight=1600)
    other = office.join("ann", first.address)
    seals = []

    def has_counted():
        other.step([np.random.rand()], 16)
        seals.extend(other.seals())
        return [one for seal in seals for one in seal.contributions if one.peer == other.key]

    with pytest.warns(UserWarning, match=r"weigh 100 for each sample.*step\(weight="):
        assert {one.weight / one.samples for one in wait_until(has_counted)} == {100}


def test_a_copy_of_the_model_is_not_watched_and_one_that_is_saved_needs_no_swarmstep(office):
    model, reference, optimizer = begin(office, OwnCausal)
    teacher = copy.deepcopy(model)
    train(optimizer, lambda rows: loss_of(model, rows) + 0 * loss_of(teacher, [0, 1, 2, 3]))
    assert_matches(model, reference, optimizer)
    torch.save(model, file := io.BytesIO())
    assert b"swarmstep." not in file.getvalue()
    optimizer.close()
    assert not model._forward_hooks


@pytest.mark.filterwarnings("error::UserWarning")
def test_three_peers_match_one_process_on_a_padded_causal_model_with_clipping(office):
    clip_norm, epochs = 0.05, 6
    model, reference, first = begin(office, target_samples=24, clip_norm=clip_norm)
    models = [model, llama(), llama()]
    peers = [
        first,
        *(office.join(name, first.address, it) for name, it in zip(["ann", "ben"], models[1:], strict=True)),
    ]
    seals = []

    def loop(model, optimizer, size):
        with suppress(swarmstep.StoppedError):
            for rows in batches(optimizer, size):
                loss = loss_of(model, rows)
                loss.backward()
                nn.utils.clip_grad_norm_(model.parameters(), clip_norm)
                optimizer.step(loss=loss)

    with ThreadPoolExecutor(3) as pool:
        jobs = [pool.submit(loop, *one) for one in zip(models, peers, [1, 2, 5], strict=True)]

        def have_all_counted():
            assert not any(job.done() for job in jobs), [job.exception() for job in jobs if job.done()]
            seals.extend(first.seals())
            loaded = min(peer.epoch for peer in peers)
            shared = [{one.peer for one in seal.contributions} for seal in seals if seal.epoch <= loaded]
            return loaded >= epochs and len(set().union(*shared)) == 3 and max(map(len, shared)) > 1

        try:
            wait_until(have_all_counted)
        finally:
            # The first is the last to leave, so it has every seal that the others have.
            for peer in reversed(peers):
                peer.close()
    seals.extend(first.seals())
    for model, peer in zip(models, peers, strict=True):
        alone = copy.deepcopy(reference)
        replay(alone, first, [seal for seal in seals if seal.epoch <= peer.epoch], clip_norm=clip_norm)
        torch.testing.assert_close(list(model.parameters()), list(alone.parameters()), atol=1e-5, rtol=0)


@pytest.mark.filterwarnings("error::UserWarning")
@pytest.mark.parametrize("way", ["plain", "hidden", "compiled"])
def test_questions_whose_answers_are_outside_the_window_weigh_nothing(office, way):
    starts = torch.where(torch.arange(ROWS) % 3 == 0, WIDTH + 5, torch.arange(ROWS) % 4)

    def loss(model, rows):
        return model(INPUTS[rows], start_positions=starts[rows], end_positions=starts[rows] + 2).loss

    def outer(rows):
        return loss(model, rows)

    model, reference, optimizer = begin(office, lambda: bert(transformers.BertForQuestionAnswering))
    with torch.autograd.graph.save_on_cpu() if way == "hidden" else nullcontext():
        train(optimizer, torch.compile(outer, backend="aot_eager", fullgraph=True) if way == "compiled" else outer)
    assert_matches(model, reference, optimizer, loss)


FLOAT_LOSSES = {
    "selected": lambda scores, labels, mask: nn.functional.mse_loss(scores[mask][:, 0], labels[mask]),
    "masked": lambda scores, labels, mask: ((scores[..., 0] - labels).square() * mask).sum() / mask.sum(),
    "binary": lambda scores, labels, mask: nn.functional.binary_cross_entropy_with_logits(
        scores[mask][:, 0], labels[mask]
    ),
    "soft": lambda scores, labels, mask: nn.functional.cross_entropy(
        scores[mask][:, :2], torch.stack([labels[mask], 1 - labels[mask]], 1)
    ),
}


@pytest.mark.parametrize("kind", FLOAT_LOSSES)
def test_float_labels_weigh_by_what_their_loss_is_the_mean_of(office, kind):
    class Scorer(OwnCausal):
        def forward(self, input_ids, labels):
            return (FLOAT_LOSSES[kind](self.table(input_ids), labels, labels >= 0),)

    def loss(model, rows):
        return model(INPUTS[rows], labels=LABELS[rows] / VOCABULARY)[0]

    model, reference, optimizer = begin(office, Scorer)
    train(optimizer, lambda rows: loss(model, rows))
    assert_matches(model, reference, optimizer, loss)


def test_a_loss_that_adds_means_over_different_counts_brings_one_warning(office):
    model, _, optimizer = begin(office, lambda: bert(transformers.BertForPreTraining))
    with pytest.warns(UserWarning, match="means over different numbers of labels") as warned:
        train(optimizer, lambda rows: loss_of(model, rows, next_sentence_label=rows % 2))
    assert len(warned) == 1


def own_loss(model, rows):
    logits = model(INPUTS[rows]).logits
    return nn.functional.cross_entropy(logits[:, :-1].flatten(0, 1), LABELS[rows, 1:].flatten())


def through_forward(model, rows):
    return model.forward(INPUTS[rows], labels=LABELS[rows]).loss


def beside_another_model(model, rows):
    nn.functional.cross_entropy(nn.Linear(1, 2)(torch.ones(9, 1)), torch.ones(9, dtype=torch.int64)).backward()
    return own_loss(model, rows)


def after_a_discarded_loss(model, rows):
    own_loss(model, list(range(9))).backward()
    model.zero_grad()
    return own_loss(model, rows)


@pytest.mark.filterwarnings("error::UserWarning")
@pytest.mark.parametrize("way", [own_loss, through_forward, beside_another_model, after_a_discarded_loss])
def test_a_cross_entropy_that_no_module_is_seen_to_make_weighs_by_its_labels_too(office, way):
    model, reference, optimizer = begin(office)
    train(optimizer, lambda rows: way(model, rows))
    assert_matches(model, reference, optimizer)


def test_it_does_if_it_is_scaled_and_accumulated_and_the_backward_pass_is_in_a_compiled_function(office):
    model, reference, optimizer = begin(office)
    loader, scaler = batches(optimizer, 6), torch.amp.GradScaler("cpu")
    backward = torch.compile(lambda loss: loss.backward(), backend="eager")
    while optimizer.epoch < 2:
        parts = [next(loader) for _ in range(2)]
        for rows in parts:
            backward(scaler.scale(own_loss(model, rows) * causal_tokens(rows) / causal_tokens(torch.cat(parts))))
        scaler.step(optimizer, batches=2)
        scaler.update()
    assert_matches(model, reference, optimizer)


class TwoMeans(OwnCausal):
    def forward(self, input_ids, labels):
        errors, mask = self.table(input_ids)[..., 0] - labels, labels >= 0
        return (errors.abs() * mask).sum() / mask.sum() + (errors.square() * mask).sum() / mask.sum()


class WeightedSum(OwnCausal):
    def forward(self, input_ids, labels):
        weights = (labels >= 0) / (labels >= 0).sum()
        return (self.table(input_ids)[..., 0] - labels).square().flatten() @ weights.flatten()


@pytest.mark.parametrize(("build", "is_compiled"), [(WeightedSum, False), (WeightedSum, True)])
def test_float_labels_for_each_token_that_cannot_be_counted_are_refused_unless_the_loop_weighs_them(
    office, build, is_compiled
):
    def loss(model, rows):
        return model(INPUTS[rows], LABELS[rows] / VOCABULARY)

    model, reference, optimizer = begin(office, build)
    called = torch.compile(model, backend="aot_eager", fullgraph=True) if is_compiled else model
    with pytest.raises(swarmstep.WeightError, match=r"step\(weight=N\)"):
        train(optimizer, lambda rows: loss(called, rows))
    loader = batches(optimizer)
    while optimizer.epoch < 2:
        loss(called, rows := next(loader)).backward()
        optimizer.step(weight=(LABELS[rows] >= 0).sum())
    assert_matches(model, reference, optimizer, loss)


@pytest.mark.parametrize("mean", [lambda it: it.mean(0).mean(), lambda it: it.mean() + it.square().mean()])
def test_float_labels_of_whole_rows_weigh_by_rows(office, mean):
    class Regressor(OwnCausal):
        def forward(self, input_ids, labels):
            return mean((self.table(input_ids).mean(1)[:, :3] - labels).square())

    def loss(model, rows):
        return model(INPUTS[rows], INPUTS[rows, :3] / VOCABULARY)

    model, reference, optimizer = begin(office, Regressor)
    train(optimizer, lambda rows: loss(model, rows))
    assert_matches(model, reference, optimizer, loss)
