"""LOST 5. Promise 5a: a lost copy is counted for "the last few seconds" at most. Promise 8a: what is saved is not
lost.

Three peers train to a checkpoint and then rest, as at the end of a run. The file goes bad on one holder after
another, WAIT seconds apart, while all three run and have that very state in memory. Then each leaves with
SIGTERM, and comes back.

    python lost_05_lost_copies_still_count.py [flip|remove] [WAIT]
"""

import signal
import sys
import time

from rig_disks import Run, flip, say, until, verdict

how, wait = (sys.argv[1:] + ["flip"])[0], float((sys.argv[2:] + [40])[0])
with Run(3) as run:
    run.train_up_to(15)
    run.helper(0), run.helper(1)
    until(lambda: run.number(0, "peers_online") == 2, 60, "two peers")
    run.trainer(2)
    until(lambda: all(run.number(it, "saved") == 15 for it in run.peers), 120, "epoch 15 to be saved")
    sound = run.states(0)[15].read_bytes()[-4096:]
    copies = lambda: sum(15 in run.states(it) and run.states(it)[15].read_bytes()[-4096:] == sound for it in run.peers)
    overcounted = False
    for peer in run.peers:
        flip(run.states(peer)[15]) if how == "flip" else run.states(peer)[15].unlink()
        time.sleep(wait)
        status = run.status(0)
        say(
            f"sound copies {copies()}: saved {status['saved']}, holders {status['checkpoints'][-1]['holders']},",
            f"backed {status['backed']}, warnings {status['warnings']}",
        )
        overcounted |= copies() < 3 <= status["checkpoints"][-1]["holders"]
    run.kill(*run.peers, how=signal.SIGTERM)
    [run.helper(it) for it in run.peers]
    until(lambda: all(run.number(it, "epoch") >= 15 for it in run.peers), 90)
    updates, said = run.export("--dir", run.disk(0))
    say("after the restart:", run.status(0).get("waiting"), "| export:", said)
    verdict(
        not overcounted and updates == 15,
        f"lost copies were counted: {overcounted}; the saved model is gone: {updates != 15}",
    )
