"""Tests outside/'s checks of previews and of local steps: each must fail on what is planted for it."""

import numpy as np
import pytest
from test_outside import Story

from outside import ledger
from outside.checker import History
from outside.local_checks import Movement, flaws
from outside.step_checks import answers_are_sealed_states

HEIGHT, TAG = 32, 5
PATH = [{"seed": it, "ids": range(4), "local_step": it // 2} for it in range(6)]
OTHER = [{"seed": 10, "ids": range(8), "local_step": 0}, {"seed": 11, "ids": range(8), "local_step": 1}]
EARLIER = [{"seed": it, "ids": range(4), "local_step": 0} for it in (20, 21)]
MOVES = {
    TAG: [Movement(8, PATH[:2], PATH), Movement(8, PATH[2:4], PATH), Movement(8, OTHER[:1], OTHER)],
    TAG - 1: [Movement(4, EARLIER[:1], EARLIER)],
}
RIGHT = {0: 1 / 3, 1: 1 / 3, 2: 1 / 3, 3: 1 / 3, 10: 1 / 3}
"""The first trainer's two contributions add up to its whole movement."""


@pytest.mark.parametrize(
    ("own", "earlier", "beta1", "blamed"),
    [
        ({}, {}, 0, None),
        ({}, {20: 0.1}, 0.5, None),
        ({10: 0}, {}, 0.5, "lacks a batch"),
        ({11: 0.01}, {}, 0.5, "in none of its contributions"),
        ({0: 1 / 6, 1: 1 / 6}, {}, 0, "of a batch, and not"),
        ({2: 1 / 6, 3: 1 / 6}, {}, 0, "of a batch, and not"),
        ({10: 0.34}, {}, 0, "of a batch, and not"),
        ({}, {20: 0.1}, 0, "no moment should keep"),
        ({}, {20: 0.1, 21: 0.01}, 0.5, "was not sealed"),
    ],
    ids=["right", "momentum", "lost", "late", "second cut", "blend", "weight", "wrong tag", "unsealed momentum"],
)
def test_a_local_step_must_be_the_mean_of_the_movements_that_its_seal_names(own, earlier, beta1, blamed):
    step = np.zeros((HEIGHT, 8), np.float32)
    for tag, amounts in (TAG, RIGHT | own), (TAG - 1, earlier):
        step[:, tag] = sum(amount * ledger.column(seed, HEIGHT) for seed, amount in amounts.items())
    found = list(flaws(step, TAG, MOVES, {"beta1": beta1, "outer_lr": 1}))
    assert (found and all(blamed in it for it in found)) if blamed else not found


@pytest.mark.parametrize("planted", [{}, {"state_hash": "a preview"}, {"epoch": 999}])
def test_an_answer_must_be_a_sealed_state(planted):
    story = Story()
    story.calm()
    story.last("answer").update(planted)
    assert any(answers_are_sealed_states(History(story.events, story.states.__getitem__))) == bool(planted)
