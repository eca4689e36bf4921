"""The updates of real peers: a weighted mean, clipped as a whole, and zero where nobody has a gradient."""

import copy
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from runs import PATIENCE_S, command
from torch import nn

NAMES = ["ada", "bob"]
TARGET = 24


def together(peers, batches_of, counted=3, is_awaited=lambda seal: True):
    """Trains until `counted` epochs have had batches of all, and gives the seals up to where the first peer stopped.

    `batches_of(index, peer)` gives an iterator that hands in a batch each time. One seal must be `is_awaited`.
    """
    seals, last, deadline = [], [None], time.monotonic() + PATIENCE_S

    def train(index):
        peer = peers[index]
        for _ in batches_of(index, peer):
            assert time.monotonic() < deadline
            if index == 0 and last[0] is None:
                seals.extend(peer.seals())
                of_all = sum(len({it.peer for it in seal.contributions}) == len(peers) for seal in seals)
                if of_all >= counted and any(map(is_awaited, seals)):
                    last[0] = peer.epoch + 2
            if last[0] is not None and peer.epoch >= last[0]:
                return
            time.sleep(0.03)

    with ThreadPoolExecutor(len(peers)) as pool:
        list(pool.map(train, range(len(peers))))
    assert len({peer.state_hash for peer in peers}) == len({peer.epoch for peer in peers})
    return [seal for seal in seals + peers[0].seals() if seal.contributions and seal.epoch <= peers[0].epoch]


def rows_in(seal, peer):
    return peer.rows_of(sample for it in seal.contributions for sample in it.ids)


@pytest.mark.parametrize(
    ("codec", "unit", "tolerance"),
    [("f32", 1000.0, 1e-5), ("bf16", 1e-4, 0.01), ("int8", 1e9, 0.04), ("rot2-4", 1000.0, 0.5)],
)
def test_an_update_is_the_mean_weighted_by_batch_whatever_the_codec_and_the_unit(office, codec, unit, tolerance):
    chance = np.random.default_rng(0)
    # Rows that weigh much have another gradient than the rest, and a fifth weigh nothing.
    weights = chance.choice([0, 0.25, 0.5, 1, 40], 4096)
    gradients = chance.standard_normal((4096, 1000)) + np.outer(weights == 40, chance.standard_normal(1000))
    losses, weights = weights + chance.random(4096), weights * unit
    office.init(1000, rows=4096, target_samples=TARGET, codec=codec, gradient_limit=12)
    first = office.first(keep_parameters=True)

    def mean(values, rows):
        with np.errstate(invalid="ignore"):
            return weights[rows] @ values[rows] / weights[rows].sum()

    def batches(index, peer):
        while True:
            batch = peer.draw(index + 1)
            rows = list(batch.rows)
            yield peer.step(mean(gradients, rows), batch, loss=mean(losses, rows), weight=weights[rows].sum())

    before = np.zeros(1000)
    for seal in together([first, *(office.join(name, first.address) for name in NAMES)], batches):
        rows = rows_in(seal, first)
        due = mean(gradients, rows)
        assert len(rows) >= TARGET
        assert np.linalg.norm(before - seal.parameters - due) < tolerance * np.linalg.norm(due)
        assert sum(it.weight for it in seal.contributions) == pytest.approx(weights[rows].sum())
        assert seal.loss == pytest.approx(mean(losses, rows), rel=1e-5)
        before = seal.parameters
    assert set(first.status()["drop_reasons"]) <= {"missed_epoch"}
    command("audit", first.folder)


def test_an_epoch_in_which_nothing_has_weight_closes_with_a_gradient_of_zero(office):
    office.init(4, clip_norm=1.0, codec="rot2-4")
    peer = office.first()
    while peer.epoch < 2:
        peer.step(np.full(4, np.nan), 8, loss=float("nan"), weight=0)
    assert not peer.parameters.any()
    assert [seal.loss for seal in peer.seals() if seal.contributions] == [None, None]


class Bigram(nn.Module):
    """A language model of padded rows. Its table has rows that no text uses, and positions that none reaches."""

    def __init__(self, width):
        super().__init__()
        self.tokens, self.positions = nn.Embedding(64, width, padding_idx=0), nn.Embedding(20, width)
        self.head = nn.Linear(width, 64)

    def forward(self, rows):
        hidden = self.tokens(rows[:, :-1]) + self.positions(torch.arange(rows.shape[1] - 1))
        return nn.functional.cross_entropy(self.head(hidden).flatten(0, 1), rows[:, 1:].flatten(), ignore_index=0)


def train_bigram(office, width, optimizer, **keys):
    """Gives the first weights, the weights that three peers reach, and each epoch's texts."""
    torch.manual_seed(0)
    texts = 3 * torch.randint(1, 21, (2048, 13))
    texts[torch.arange(13) >= torch.randint(2, 14, (2048, 1))] = 0
    original = Bigram(width)
    office.init(original, optimizer, rows=len(texts), target_samples=TARGET, **keys)
    models = [copy.deepcopy(original) for _ in range(3)]
    first = office.first(models[0])
    others = [office.join(name, first.address, model) for name, model in zip(NAMES, models[1:], strict=True)]

    def batches(index, peer):
        return peer.minimize(lambda model, rows: (model(rows), rows[:, 1:].count_nonzero()), texts, index + 1)

    # The last position moves only once a text of the full length has counted.
    seals = together([first, *others], batches, is_awaited=lambda seal: texts[rows_in(seal, first), -1].any())
    return original, models[0], [texts[rows_in(seal, first)] for seal in seals]


@pytest.mark.parametrize("clip_norm", [0.3, 100.0])
def test_padded_texts_with_clipping_train_as_in_one_process(office, clip_norm):
    sgd = '[optimizer]\nkind = "sgd"\nlr = 0.5\nmomentum = 0.9\nweight_decay = 0.01\n'
    alone, ours, epochs = train_bigram(office, 300, sgd, clip_norm=clip_norm, codec="f32")
    reference = torch.optim.SGD(alone.parameters(), lr=0.5, momentum=0.9, weight_decay=0.01)
    for texts in epochs:
        reference.zero_grad()
        alone(texts).backward()
        assert (nn.utils.clip_grad_norm_(alone.parameters(), clip_norm) > clip_norm) == (clip_norm < 1)
        reference.step()
    torch.testing.assert_close(ours.state_dict(), alone.state_dict(), atol=1e-4, rtol=0)


@pytest.mark.parametrize("codec", ["f32", "rot2-4"])
def test_running_statistics_are_neither_clipped_nor_counted_in_the_norm(office, codec):
    torch.manual_seed(0)
    model = nn.Sequential(nn.BatchNorm1d(200), nn.Linear(200, 200))
    office.init(model, clip_norm=0.5, codec=codec)
    optimizer, before = office.first(model), nn.utils.parameters_to_vector(model.parameters()).detach()
    rows = (1000 + torch.randn(200) for _ in itertools.count())
    batches = optimizer.minimize(lambda model, batch: (100 * model(batch).square().mean(), len(batch)), rows, 16)
    while optimizer.epoch < 1:
        next(batches)
    assert (nn.utils.parameters_to_vector(model.parameters()) - before).norm().item() == pytest.approx(0.5, rel=1e-3)
    assert (model[0].running_mean > 99).all()


@pytest.mark.parametrize(("codec", "width"), [("rot2-4", 3), ("rot2-4", 50), ("rot4-4", 300)])
def test_rows_that_no_text_uses_do_not_move_under_adamw(office, codec, width):
    before, after, _ = train_bigram(office, width, "[optimizer]\nlr = 0.01\nweight_decay = 0\n", codec=codec)
    tokens, positions = (
        (after.state_dict()[it] != before.state_dict()[it]) for it in ["tokens.weight", "positions.weight"]
    )
    assert tokens.any(1).tolist() == [row % 3 == 0 and 0 < row <= 60 for row in range(64)]
    assert positions.any(1).tolist() == [row < 12 for row in range(20)]


def test_a_peer_that_starts_again_replays_clipped_updates_with_zeros_to_the_same_bits(office):
    office.init(40_000, clip_norm=2.0, codec="rot2-4", checkpoint_every=1000)
    script = office.script("""
        import os, numpy as np
        peer = swarmstep.Peer(**first)
        while peer.epoch < 4:
            peer.step(np.random.rand(40_000) * (np.arange(40_000) % 3 == 0), 16)
        while not peer.backed or not any(it.suffix != ".unfinished" for it in peer.folder.glob("*/000000000004-*")):
            time.sleep(0.05)
        print(peer.epoch, peer.state_hash)
        os._exit(0)
    """)
    said = script.communicate(timeout=PATIENCE_S)[0].split()
    peer = office.first()
    assert [str(peer.epoch), peer.state_hash] == said
    assert (peer.parameters != 0).tolist() == (np.arange(40_000) % 3 == 0).tolist()
    assert 6.0 < np.linalg.norm(peer.parameters) <= 2.0 * peer.epoch
