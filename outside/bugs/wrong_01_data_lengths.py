"""WRONG 1. With no `rows` in run.toml, as in the README, trainers whose data sets differ in length are all accepted,
and rows count twice.

The gradient of a row is one-hot here, so each epoch's step shows which rows were really in it.
"""

import threading
import time

from rig_users import Run, np, swarmstep, verdict

LENGTHS, EPOCHS = [8192, 20000], 20
run, raised = Run(max(LENGTHS), target_samples=1024), []
peers = [swarmstep.Peer(keep_parameters=True, **run.settings(name)) for name in (None, "ada")]


def train(peer, rows):
    try:
        while peer.epoch < EPOCHS:
            batch, gradient = peer.draw(32, rows=rows), np.zeros(peer.run.size, np.float32)
            gradient[batch.rows] = -1 / len(batch)
            time.sleep(0.02)
            peer.step(gradient, batch)
    except swarmstep.DataSetError as error:
        raised.append(error)


threads = [threading.Thread(target=train, args=pair) for pair in zip(peers, LENGTHS)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
if raised:
    verdict(True, f"refused: {raised[0]}")
seals = peers[0].seals()
steps = [
    (b.parameters - a.parameters) * b.samples for a, b in zip(seals, seals[1:]) if b.parent == a.hash and b.samples
]
twice, distinct = [int((step > 1.5).sum()) for step in steps], [int((step > 0.5).sum()) for step in steps]
print("warnings:", [peer.status()["warnings"] for peer in peers])
verdict(
    not any(twice),
    f"rows that counted twice, by epoch: {twice}; the fewest distinct rows: {min(distinct)} of a target of 1024",
)
