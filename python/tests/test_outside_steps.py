"""Tests outside/'s checks of amendments and of dense steps: each must fail on what is planted for it."""

import numpy as np
import pytest
from test_outside import Story

from outside import dense
from outside.amendment_checks import AMENDMENT_CHECKS
from outside.checker import CHECKS, History, violations
from outside.dense_checks import Fit


def found(story):
    return set(violations(History(story.events, story.states.__getitem__), CHECKS + AMENDMENT_CHECKS))


def amended(rates, target=6, onset=14):
    """The rate is halved from epoch 14. The updates from epoch 13 on have these rates."""
    story = Story()
    story.write("amend", asked=story.t, settings={"lr": 0.5, "target": target}, start=14, onset=onset)
    since = story.t
    for rate in rates:
        story.calm(1)
        story.events.pop()
        story.edit_state(
            lambda rest, last, rate=rate: (
                rest - {last} | {(last[0], (np.frombuffer(last[1], np.float32) * np.float32(rate)).tobytes())}
            )
        )
    story.calm(0)
    story.last("calm")["since"] = since
    return story


@pytest.mark.parametrize(
    ("story", "blamed"),
    [
        (amended([1, 0.5, 0.5]), set()),
        (amended([1, 1, 0.5], onset=None), set()),
        (amended([1, 1, 0.5]), {"confirmed_amendments_hold_from_their_epoch"}),
        (amended([1, 0.5, 1]), {"confirmed_amendments_hold_from_their_epoch"}),
        (amended([1, 0.5, 0.5], target=7), {"confirmed_amendments_hold_from_their_epoch"}),
        (
            amended([0.5, 0.5, 0.5]),
            {"confirmed_amendments_hold_from_their_epoch", "updates_are_the_mean_of_whole_batches_with_their_tag"},
        ),
    ],
    ids=["in time", "unconfirmed", "late", "lost", "in part", "early"],
)
def test_an_amendment_must_hold_from_its_epoch_and_not_before(story, blamed):
    assert found(story) == blamed


@pytest.mark.parametrize(
    ("said", "exported", "told", "blamed"),
    [
        ("ended", -1, -1, set()),
        (None, -1, -1, {"a_halt_lasts_and_its_state_is_saved"}),
        ("ended", -2, -2, {"a_halt_lasts_and_its_state_is_saved"}),
        ("ended", -1, -2, {"trainers_finish_with_the_last_checkpoint"}),
    ],
)
def test_a_run_must_end_with_its_last_state_saved_and_in_every_trainer(said, exported, told, blamed):
    story = Story()
    story.calm()
    story.write("halt", wanted="ended", said=said, epoch=story.seal["epoch"], state=story.chain[exported]["state"])
    story.write("ended", peer=0, epoch=story.seal["epoch"], state=story.chain[told]["state"])
    assert found(story) == blamed


@pytest.mark.parametrize(
    ("matrices", "part", "amount", "is_blamed"),
    [(0, 0, 1, False), (1, 0, 0, True), (1, 1, 0, True), (1, 0, 2, True), (16, 0, 1.2, True)],
)
def test_a_fit_sees_a_wrong_part_through_a_codes_noise(matrices, part, amount, is_blamed):
    parts = [it[:16] for seed in range(3) for it in dense.parts(seed, 7)]
    step = np.sum(parts, 0)
    step += np.random.default_rng(9).standard_normal(step.shape) * 3 * step.std()
    step[:matrices] += (amount - 1) * parts[part][:matrices]
    assert any(Fit.of(step, parts).misses([1] * len(parts))) == is_blamed
