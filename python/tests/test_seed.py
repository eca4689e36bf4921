"""The seed for a loop that has data of its own."""

import random

import numpy as np


def test_a_stream_that_takes_the_peers_seed_has_new_rows_after_each_restart(office):
    office.init(1)
    rows = set()
    for _ in range(3):
        random.seed(0)
        with office.first() as peer:
            rows.update(np.random.RandomState(peer.seed).randint(10**12, size=10))
    assert len(rows) == 30
