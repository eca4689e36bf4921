"""WRONG 231 again. `--lr 0.125 --from EPOCH` is confirmed ahead, and begins. All who were on are lost, and two that were off are recovered.

With --control it is a plain `--lr`.
"""

from rig_operator import *

with Run(6) as run:
    run.start(trainers=2, saved=10)
    mark = run.epoch()
    CONTROL or run.amend("--lr", 0.125, "--from", mark + 60)
    run.stop(3, 5)
    until(lambda: run.saved() > mark + 65, 200, "more checkpoints")
    CONTROL and run.amend("--lr", 0.125)
    run.kill(0, 1, 2, 4)
    run.helper(3), run.trainer(5)
    until(lambda: run.status(3) and run.status(5), 30, "the two")
    said = run.must("recover", "--force", "--reached", 1000, "--dir", "run", "--yes")
    mark = until(lambda: run.epoch(3), 90, "an epoch")
    count = len(run.answers(5))
    until(lambda: len(run.answers(5)) > count + 15, 90, "training")
    sums = {it["epoch"]: it["w0"] for it in run.answers(5)}
    rates = {sums[it] - sums[it - 1] for it in sums if it - 1 in sums and it > mark + 2} - {0}
    run.command("amend", "--dir", "run")
    verdict(
        rates == {0.125},
        f"lr 0.125 had begun; `recover` said that amendments stay in force: {'stay in force' in said}; the steps after it have the rates {rates}",
    )
