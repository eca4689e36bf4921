"""Tests outside/'s checks of strangers, real models, mixtures, waits and caps: each must fail on what is planted."""

import numpy as np
import pytest
import torch
from test_outside import PEERS, Story

from outside import ledger, real_checks
from outside.checker import History, violations
from outside.open_checks import OPEN_CHECKS, Part, chunk_flaw
from outside.real_checks import DATA_SET_BITS, REAL_CHECKS, ROUNDING, redo
from outside.span_checks import SPAN_CHECKS
from outside.step_checks import a_pass_repeats_hardly_a_row


def found(story, checks):
    return set(violations(History(story.events, story.states.__getitem__), checks))


def span(story, what, peers, epochs=2, uses=0, **how):
    since = story.t
    story.train(epochs, **how)
    story.write("span", what=what, since=since, peers=peers, uses=[uses])


def meter(story, bytes_per_s, **cap):
    story.write("cap", peer=1, **cap)
    for second in range(21):
        story.t += 1
        story.write("traffic", peer=1, sent=second * bytes_per_s, received=second * bytes_per_s)


def late_training(story):
    story.write("span", what="training", since=story.t, peers=[1], uses=[0])
    story.t += 60
    story.train(2)


def test_spans_that_are_as_promised_pass():
    story = Story()
    span(story, "training", PEERS)
    span(story, "silence", [3])
    span(story, "no saves", [], 9, saves=False)
    span(story, "counted", PEERS)
    span(story, "absence", [3])
    span(story, "paused", [3], uses=16)
    meter(story, 100, max_monthly_bytes=4000, max_upload_bytes_per_s=100)
    assert not found(story, SPAN_CHECKS)


@pytest.mark.parametrize(
    ("plant", "check"),
    [
        (lambda it: span(it, "training", [1, 3]), "those_who_may_train_do_within_a_minute"),
        (late_training, "those_who_may_train_do_within_a_minute"),
        (lambda it: span(it, "silence", [1]), "those_who_cannot_know_tell_nothing"),
        (lambda it: span(it, "no saves", [], 4), "nothing_is_saved_without_those_whom_it_takes"),
        (lambda it: span(it, "counted", [3]), "samples_count_only_while_their_peer_takes_part"),
        (lambda it: span(it, "shut out", [1]), "samples_count_only_while_their_peer_takes_part"),
        (lambda it: span(it, "absence", [1]), "samples_count_only_while_their_peer_takes_part"),
        (lambda it: span(it, "absence", [3], uses=1), "an_absent_peer_moves_no_data"),
        (lambda it: span(it, "paused", [3], uses=33), "an_absent_peer_moves_no_data"),
        (lambda it: span(it, "paused", [1]), "samples_count_only_while_their_peer_takes_part"),
        (lambda it: meter(it, 112, max_monthly_bytes=4000), "caps_are_kept"),
        (lambda it: meter(it, 70, max_monthly_bytes=4000), "caps_are_kept"),
        (lambda it: meter(it, 120, max_upload_bytes_per_s=100), "caps_are_kept"),
    ],
)
def test_a_span_that_is_not_as_promised_fails(plant, check):
    plant(story := Story())
    assert found(story, SPAN_CHECKS) == {check}


@pytest.mark.parametrize(
    ("shares", "blamed"),
    [
        ([1, 1, 1, 1, 0.2], None),
        ([1, 1, 1, 1, 1], "more of a stranger's part"),
        ([1, 1, 1, 1, 0.21], "more of a stranger's part"),
        ([1, 1, 1, 1, 0], "shrunk a stranger's part to less"),
        ([1, 1, 1, 0.9, 0.2], "only strangers' parts shrunk"),
        ([1, 1, 0.9, 1, 0.2], "only strangers' parts shrunk"),
    ],
    ids=["right", "not shrunk", "shrunk too little", "left out", "an honest stranger's", "a trusted peer's"],
)
def test_only_a_strangers_part_is_shrunk_and_to_twice_the_median_trusted_one(shares, blamed):
    values = np.random.default_rng(1).standard_normal((5, 4))
    values *= np.array([[0.5], [1], [7], [1.5], [10]]) / np.linalg.norm(values, axis=1, keepdims=True)
    flaw = chunk_flaw(np.dot(shares, values) / 40, [Part(it, 8, place < 3) for place, it in enumerate(values)])
    assert blamed in flaw if blamed else flaw is None


def open_story():
    """Peers 2 and 3 are strangers, and peer 4 is trusted."""
    story = Story()
    story.last("run")["strangers"] = [2, 3]
    story.write("chunks", values=1 << 14)
    story.write("copies", epoch=10, told_at=story.t, copies=[(0, "s10"), (1, "s10"), (4, "s10")])
    for it in story.events:
        if it["kind"] == "batch":
            it.update(weight=None, scale=1)
        for contribution in it.get("contributions", ()):
            it["owners"], contribution["weight"] = ["k0"], 2
    # The story's updates shrink nothing, so the stranger's batches are made the same as a trusted peer's.
    batches = [it for it in story.events if it["kind"] == "batch"]
    for first, second, third in zip(*(batches[it::3] for it in PEERS), strict=True):
        first["seed"] = third["seed"] = second["seed"]
    steps = [(it["tag"], (-ledger.column(it["seed"], 2)).tobytes()) for it in batches[1::3]]
    for epoch in range(13):
        story.states[f"s{epoch}"] = ledger.State(frozenset(steps[:epoch]))
    return story


@pytest.mark.parametrize(
    ("plant", "check"),
    [
        (lambda it: None, None),
        (lambda it: it.last("batch").update(seed=1), "updates_are_the_mean_of_the_shrunk_parts"),
        (lambda it: it.seal.update(moved_ballast=True), "updates_are_the_mean_of_the_shrunk_parts"),
        (lambda it: it.seal.update(owners=["k2"]), "strangers_only_train"),
        (lambda it: it.seal.update(contributions=it.seal["contributions"][2:]), "strangers_only_train"),
        (lambda it: it.write("one_invitation", peers=[1, 2]), "strangers_only_train"),
        (lambda it: it.last("copies").update(copies=[(0, "s10"), (1, "s10"), (2, "s10")]), "strangers_only_train"),
        (lambda it: it.seal["contributions"][2].update(weight=9), "strangers_keep_to_their_rations"),
        (lambda it: it.seal["contributions"][2]["spans"].append([0, 3, ""]), "strangers_keep_to_their_rations"),
    ],
    ids=["right", "other batch", "zeros", "owner", "alone", "two seats", "holder", "weight", "rows"],
)
def test_a_stranger_has_no_power_but_its_gradients(plant, check):
    plant(story := open_story())
    assert found(story, OPEN_CHECKS) == {check} - {None}


@pytest.mark.parametrize("repeats", [0, 1, 2])
def test_a_pass_may_repeat_one_row_in_fifty(repeats):
    story = Story()
    story.calm(1)
    story.last("run")["rows"] = 600
    batches = [it for it in story.events if it["kind"] == "batch"]
    batches[-1]["rows"][:repeats] = batches[0]["rows"][:repeats]
    assert bool(found(story, [a_pass_repeats_hardly_a_row])) == (repeats > 1)


@pytest.mark.parametrize(("parent", "lost"), [("hs5", 0), ("hs3", 2)])
def test_a_seal_that_no_client_saw_joins_a_history_only_to_its_true_parent(parent, lost):
    story = Story()
    story.chain[6].update(kind="unseen_seal", parent=parent)
    history_of = ledger.Lineage(story.events)
    assert history_of("s12").lacks(history_of("s5")) == lost


def gradient(state, rows):
    """Of a linear model's squared error. A row has as many tokens as its number."""
    inputs = np.array([np.random.default_rng(it).standard_normal(5) for _, it in rows])
    counts = np.array([it for _, it in rows])
    return (counts * (inputs @ state - 1)) @ inputs, int(counts.sum())


def trained_by_pytorch(fault):
    """Sixty epochs of six rows. The fault strikes in the fiftieth."""
    weights = torch.zeros(5, dtype=torch.float64, requires_grad=True)
    settings = {"lr": real_checks.LR, "betas": real_checks.BETAS, "eps": real_checks.EPS}
    optimizer = torch.optim.AdamW([weights], **settings, weight_decay=real_checks.DECAY)
    seals = {"0": {"epoch": 0, "steps": 0, "hash": "0", "parent": "", "state_hash": "0", "contributions": []}}
    states = {"0": np.zeros(5)}
    for epoch in range(1, 61):
        named, is_struck = list(range(6 * epoch, 6 * epoch + 6)), epoch == 50
        used = {"a row lost": named[1:], "a row twice": [*named, named[0]]}.get(is_struck and fault, named)
        total, count = gradient(states[str(epoch - 1 - 9 * (is_struck and fault == "stale"))], [(0, it) for it in used])
        weights.grad = torch.tensor(total / count)
        torch.nn.utils.clip_grad_norm_([weights], real_checks.CLIP_NORM)
        if is_struck and fault == "moments lost":
            optimizer.state[weights]["exp_avg"].zero_()
        optimizer.step()
        name, parent = str(epoch), str(epoch - 1)
        states[name], contributions = weights.detach().numpy().copy(), [{"spans": [[0, 6, parent]]}]
        links = {"hash": name, "parent": parent, "state_hash": name}
        seals[name] = {"epoch": epoch, "steps": epoch, **links, "contributions": contributions, "rows": [named]}
    return seals, states


@pytest.mark.parametrize("fault", [None, "a row lost", "a row twice", "stale", "moments lost"])
@pytest.mark.parametrize("unseen", ["", "10"])
def test_a_real_models_step_must_be_pytorchs_on_the_rows_that_are_named(fault, unseen):
    seals, states = trained_by_pytorch(fault)
    seals.pop(unseen, None)
    wrong = [seal["epoch"] for seal, error in redo(seals, states, gradient) if error > ROUNDING]
    assert wrong[:1] == [50] * bool(fault)


@pytest.mark.parametrize(
    ("changes", "check"),
    [
        ({}, None),
        ({"mix": [1, 1]}, "mixtures_hold_from_their_epoch"),
        ({"start": 8, "onset": 8}, "mixtures_hold_from_their_epoch"),
        ({"start": 2, "onset": 2}, "mixtures_hold_from_their_epoch"),
        ({"twice": True}, "no_row_of_a_real_model_counts_twice"),
    ],
    ids=["right", "other shares", "early", "late", "twice"],
)
def test_a_mixture_must_hold_from_its_epoch_and_no_row_counts_twice(changes, check):
    story = Story()
    story.last("run").update(optimizer="real", is_exact=False)
    story.write("amend", **{"settings": None, "start": 6, "onset": 6, "mix": [2, 1]} | changes)
    for seal in story.chain[1:]:
        seal["rows"] = [[1, 2], [3, 4], [1, 2] if seal["epoch"] > 6 or "twice" in changes else [5, 6]]
        seal["contributions"][2]["spans"][0][0] += (seal["epoch"] > 6) << DATA_SET_BITS
    assert set(violations(History(story.events, ledger.Lineage(story.events)), REAL_CHECKS)) == {check} - {None}
