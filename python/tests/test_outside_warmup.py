"""The check from outside allows a reset shard its warm-up, and no other share of a step."""

import numpy as np
import pytest

from outside.warmup import Ages


@pytest.mark.parametrize(
    ("shares", "blamed"),
    [
        ([1, 1, 1, 1], []),
        ([1, 0.1, 0.2, 0.1], []),
        ([1, 0.9, 1, 1], [12]),
        ([1, 0.1, 0.3, 0.3], [13]),
        ([1, 0.1, 0.2, 1], [14]),
        ([1, 1, 1, 0], [14]),
    ],
    ids=["no reset", "two resets", "shrunk", "a step too old", "no warm-up", "no step"],
)
def test_a_share_of_a_step_follows_its_parents_or_begins_again(shares, blamed):
    ages, wrong = Ages(), []
    for number, share in enumerate(shares, 11):
        if ages.nearest_shares({"hash": number, "parent": number - 1}, number, np.array([share])) != share:
            wrong.append(number)
    assert wrong == blamed
