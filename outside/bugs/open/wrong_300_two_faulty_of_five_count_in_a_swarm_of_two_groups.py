"""Promise 3f, T9: outliers are left out while at least half of the trainers are sound.

50 peers are two groups. Five train, and two of those begin to give gradients 1,000 times too large. The two are in one
group with one sound trainer, which chance arranges in 19% of deals. `--control` takes one from each group.
"""

import time

import numpy as np
from rig_record import CONTROL, NoSetUp, Run, main, now


def groups(run):
    """A seal lists one group's contributions and then the other's, each in a random order."""
    peer_of, near = {it["key"]: it["peer"] for it in run.of("answer")}, np.zeros((len(run.peers),) * 2)
    orders = [[peer_of[it["key"]] for it in seal["contributions"]] for seal in run.of("seal", [0])[-8:]]
    for order in orders:
        for at, peer in enumerate(order):
            near[peer, order[max(0, at - 6) : at + 7]] += 1
    side = np.linalg.eigh(np.diag(near.sum(1)) - near)[1][:, 1] > 0
    if len(orders) == 8 and all(np.count_nonzero(np.diff(side[it])) == 1 for it in orders[-4:]):
        return [[it for it in run.peers if side[it] == which and it in orders[-1]] for which in (True, False)]


def play():
    with Run(50, "sgd", staleness=0, target=1600, every=5) as run:
        run.start(run.peers, 1, sizes=[16])
        run.until(lambda: run.least("epoch", run.peers) >= 8, 200, "epochs")
        a, b = run.until(lambda: groups(run), 120, "two steady groups")
        trainers, faulty = a[:3] + b[:2], [a[0], b[0]] if CONTROL else a[:2]
        run.rest([it for it in run.peers if it not in trainers])
        time.sleep(12)
        for it in faulty:
            (run.dir / f"scale-{it}").write_text("1000")
        first = run.least("epoch", trainers) + 2
        run.until(lambda: run.least("epoch", trainers) >= first + 2, 200, "three more epochs")
        keys = {run.last(it)["key"] for it in faulty}
        seals = {it["epoch"]: it for it in run.of("seal")}
        values = lambda epoch: np.fromfile(run.dir / "states" / seals[epoch]["bits"], np.float32)
        epochs = range(first, first + 3)
        counted = [
            sum(b - a for it in seals[e]["contributions"] if it["key"] in keys for a, b, _ in it["spans"])
            for e in epochs
        ]
        sizes = [round(float((values(e) - values(e - 1)).std()), 2) for e in epochs]
        return (
            any(counted),
            f"2 of 5 trainers are faulty; their samples in three epochs of 1600: {counted}; the updates' sizes: {sizes}, where 0.1 is sound",
        )


main(play)
