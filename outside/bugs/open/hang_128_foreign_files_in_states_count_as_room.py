"""One of three holders has room for ten states. Its user keeps two copies of a checkpoint in `states/`, under other names.
The peer leaves them alone but counts their room as its own, so it keeps older checkpoints until its disk is full, and then
nothing is ever saved again. It should give up older checkpoints. Control: the copies are beside `states/`, on the same disk."""

import shutil
import sys

from rig_disks import Run, until, verdict

STATE = 6_000_000
with Run(3, values=500_000, codec="rot4-4", every=2, staleness=1, target=16, optimizer="{ lr = 0.01 }") as run:
    run.give_disk(1, f"size={10 * STATE}")
    run.train_up_to(4)
    run.helper(0), run.helper(1), run.trainer(2, 0.3)
    until(lambda: run.number(1, "saved") == 4, 90, "epoch 4 to be saved")
    for name in ("best", "for-evaluation"):
        shutil.copy(
            run.states(1)[4], run.disk(1) / ("" if "--control" in sys.argv else "states") / f"{name}.safetensors"
        )
    run.train_up_to(10**9)
    until(lambda: run.number(2, "epoch") >= 120, 200, "epoch 120")
    small, trainer = run.status(1), run.status(2)
    verdict(
        trainer["saved"] >= 100,
        f"the trainer is at epoch {trainer['epoch']}, backed to {trainer['backed_epoch']}, saved {trainer['saved']}; the holder "
        f"tells epoch {small['epoch']}, keeps {list(run.states(1))}, and has {shutil.disk_usage(run.disk(1)).free / STATE:.1f} states free",
    )
