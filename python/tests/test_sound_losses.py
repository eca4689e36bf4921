"""Everyday losses pass the checks whatever their noise and their batch size, and their wrong likes do not."""

import pytest
import swarmstep
import torch
import torch.nn.functional as F
from losses import POINTS, TEXTS, causal, classes, counted, llama, mlp, pad
from swarmstep.frameworks.counts import has_factor
from swarmstep.training import probe, reference
from torch import nn
from torch.nn.utils.rnn import pack_padded_sequence, pad_sequence


@pytest.fixture(autouse=True)
def seeded():
    probe.chance.seed(0)
    torch.manual_seed(0)


def check(office, model, loss, data, size=8, collate=None):
    office.init(model, rows=len(data))
    return office.first(model).minimize(loss, data, size, collate=collate)


def lstm():
    def loss(model, rows):
        inputs = model[0](pad_sequence(rows, batch_first=True))
        packed = pack_padded_sequence(inputs, list(map(len, rows)), batch_first=True, enforce_sorted=False)
        return model[1](packed)[1][0][-1].sin().mean(), len(rows)

    return nn.ModuleList([nn.Embedding(64, 8), nn.LSTM(8, 8, 2, dropout=0.3)]), loss, TEXTS, 8, list


def functional_dropout():
    def loss(model, tokens):
        return (F.dropout(model(tokens), 0.3, model.training) - 1).square().mean(), len(tokens)

    return nn.Embedding(64, 8), loss, TEXTS, 8, torch.cat


def masks_by_row(count=lambda labels: (labels != -100).sum()):
    def collate(rows):
        masks = [(torch.rand(len(it)) < 0.3) | (torch.arange(len(it)) == 0) for it in rows]
        labels = [it.masked_fill(~mask, -100) for it, mask in zip(rows, masks, strict=True)]
        return pad_sequence(rows, True), pad_sequence(labels, True, -100)

    def loss(model, batch):
        return F.cross_entropy(model(batch[0]).mT, batch[1]), count(batch[1])

    return nn.Sequential(nn.Embedding(64, 8), nn.Linear(8, 64)), loss, TEXTS, 8, collate


def batch_norm_without_statistics():
    return mlp(nn.BatchNorm1d(32, track_running_stats=False)), counted(classes), POINTS


def batch_norm_on_pairs():
    return mlp(nn.BatchNorm1d(32)), counted(classes), POINTS, 2


class CachingAttention(nn.Module):
    def __init__(self):
        super().__init__()
        self.biases, self.cache = nn.Parameter(torch.randn(32)), {}

    def forward(self, x):
        return x + (self.biases.sin() if self.training else self.cache.setdefault("cpu", self.biases.sin()))


def attention_that_caches_at_rest():
    return mlp(nn.BatchNorm1d(32), CachingAttention()), counted(classes), POINTS


def memory_for_one_row():
    def loss(model, batch):
        if len(batch[1]) > 1:
            raise torch.OutOfMemoryError
        return classes(model, batch), 1

    return mlp(), loss, POINTS, 1


@pytest.mark.parametrize(
    "program",
    [
        lstm,
        functional_dropout,
        masks_by_row,
        batch_norm_without_statistics,
        batch_norm_on_pairs,
        attention_that_caches_at_rest,
        memory_for_one_row,
    ],
)
def test_it_trains(office, program):
    assert next(check(office, *program())).isfinite()


def test_masks_that_are_drawn_row_by_row_hide_no_wrong_count(office):
    with pytest.raises(swarmstep.LossError, match="what it is the mean of"):
        check(office, *masks_by_row(count=len))


def test_a_loss_whose_noise_has_a_long_tail_is_never_taken_for_another(office, monkeypatch):
    def loss(model, batch):
        return (model(batch[0]).square().mean(1) / torch.rand(len(batch[0])).square()).mean(), len(batch[0])

    monkeypatch.setattr(reference, "Experiments", lambda *_: type("Passing", (), {"run": lambda *_: None})())
    monkeypatch.setattr("swarmstep.training.learner.Experiments", reference.Experiments)
    swarmstep.save_fingerprint(POINTS, office.folder / "rows.json", model=(model := mlp()), loss=loss)
    office.init(model, rows=len(POINTS), fingerprint="rows.json")
    optimizer = office.first(model)
    for _ in range(20):
        optimizer.minimize(lambda *given: loss(*given), POINTS, 8)


def test_padding_on_the_left_is_named(office):
    def on_the_left(rows):
        return {key: it.flip(1) for key, it in pad([it.flip(0) for it in rows]).items()}

    with pytest.raises(swarmstep.LossError, match="padding on the left"):
        check(office, llama(), causal, TEXTS, collate=on_the_left)


def test_only_a_factor_of_the_whole_loss_is_taken_for_the_number_of_ranks():
    one, other = (torch.ones(3, requires_grad=True).mean() for _ in range(2))
    assert has_factor((one + other) * 2 / 3, 2) and not has_factor(one + 2.0 * other, 2)
