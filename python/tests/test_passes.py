"""Which rows a pass has used is the swarm's knowledge, so trainers that restart and newcomers repeat none."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from runs import Office

TARGET, ROWS, LIFE_EPOCHS = 64, 9600, 10


def test_trainers_that_restart_and_newcomers_use_nearly_every_row_once(office: Office) -> None:
    office.init(1, target_samples=TARGET, rows=ROWS)
    first, done = office.first(), threading.Event()
    # It votes alone, so that no trainer's coming or going holds the others up.
    invitations = {name: office.invite(name, first.address, vote=False) for name in ("ann", "ben", "cleo")}

    def volunteer(name: str, batch_s: float) -> int:
        for life in itertools.count():
            folder = office.folder / (f"cleo-{life}" if name == "cleo" else name)
            with office._start(None, invitations[name], {"folder": folder}) as peer:
                last = peer.epoch + LIFE_EPOCHS
                while peer.epoch < last:
                    if done.is_set():
                        return life
                    batch = peer.draw(4)
                    time.sleep(batch_s)
                    peer.step([1.0], batch)
        raise AssertionError

    counted: list[int] = []
    first.draw(4)
    with ThreadPoolExecutor() as pool:
        lives = pool.map(volunteer, invitations, [0.01, 0.02, 0.04])
        try:
            while len(counted) < ROWS:
                time.sleep(0.1)
                first.skip()
                counted += [row for seal in first.seals() for it in seal.contributions for row in first.rows_of(it.ids)]
        finally:
            done.set()
        assert min(lives) >= 3
    assert len(set(counted[:ROWS])) >= 0.98 * ROWS
