"""The first peer is off during a rollback and a later, harmless one, with 55 restarts of the swarm between them. When it is
back, `credit` and `audit` count the epochs that the first rollback undid. --control: no second order."""

from rig_operator import *

with Run(7, every=1, names={5: "ada", 6: "mallory"}) as run:
    [run.helper(it) for it in range(5)]
    run.trainer(5, 0.02)
    until(lambda: run.saved() >= 3, 90, "a checkpoint")
    sound = run.epoch()
    run.trainer(6, 0.02)
    until(lambda: run.status(6).get("samples_counted", 0) >= 400, 90, "mallory's samples")
    run.stop(6), run.stop(0)
    time.sleep(3)
    target = max(it["epoch"] for it in run.status(1)["checkpoints"] if it["epoch"] <= sound)
    run.must("rollback", "--to", target, "--dir", "run", "--yes")

    for _ in range(55):
        before = run.epoch(1)
        run.kill(1, 2, 3, 4, 5)
        [run.helper(it) for it in (1, 2, 3, 4)], run.trainer(5, 0.02)
        until(lambda: run.epoch(1) and run.saved(1) > before + 1, 120, "a checkpoint")
    if not CONTROL:
        run.amend("--pause"), time.sleep(2)
        run.must("rollback", "--to", run.status(1)["checkpoints"][-2]["epoch"], "--dir", "run", "--yes")
        run.amend("--resume")
    run.helper(0)
    until(lambda: run.status(0).get("backed_epoch"), 90, "the first peer's return")
    time.sleep(3)
    rows = [
        [it.split() for it in run.must("credit", run.disk(peer)).splitlines() if "mallory" in it] for peer in (0, 1)
    ]
    verdict(
        not rows[0],
        f"all of mallory's epochs were rolled back. Her credit by the first peer: {rows[0]}; by one that stayed: {rows[1]}",
    )
