"""LOST 6. One read of a sound state fails once, at a start. The peer must not take that for the state's loss.

    python lost_06_one_failed_read_loses_the_run.py [header|body]

A lone peer begins again from the first weights, and after the next restart the sound file is deleted.
"""

import signal
import sys

from rig_disks import EIO, Run, say, until, verdict

where = (sys.argv[1:] + ["body"])[0]
with Run(1) as run:
    run.train_up_to(40)
    run.trainer(0)
    until(lambda: run.number(0, "epoch") == 40, 120, "epoch 40")
    run.kill(0, how=signal.SIGTERM)
    trained, told = run.states(0)[40], len(run.answers(0))
    say("before:", run.answers(0)[-1], "states", list(run.states(0)))
    # The file is opened once for its header, and once more to be loaded.
    run.faults(0, f"open {trained.name} fail {EIO} {int(where == 'body')} 1")
    run.train_up_to(10**9)
    run.trainer(0)
    until(lambda: len(run.answers(0)) > told + 8, 90)
    after = run.answers(0)[told:]
    say("after one failed open:", after[:2], "states", list(run.states(0)))
    run.kill(0, how=signal.SIGTERM)
    run.faults(0)
    told = len(run.answers(0))
    run.trainer(0)
    until(lambda: len(run.answers(0)) > told + 8, 90, "the next life")
    say(
        "after a clean restart:",
        run.answers(0)[told],
        "states",
        list(run.states(0)),
        "| file is there:",
        trained.exists(),
    )
    verdict(all(it["updates"] >= 40 for it in after + run.answers(0)[told:]), "40 epochs were lost to one failed read")
