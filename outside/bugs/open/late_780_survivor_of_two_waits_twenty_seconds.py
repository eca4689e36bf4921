"""T11: a decider that dies is replaced within seconds. Of two trainers that can both be dialled, each round has one decider.

If that one is killed, the other takes no step for 18 to 22 s. The second is killed and started again until it was the
decider, eight times at most. With `--control` it cannot be dialled, so it never decides.
"""

import random
import time

from rig_record import CONTROL, Run, main, now


def play():
    with Run(2, target=64) as run:
        CONTROL and run.hide(1)
        run.start([0], 0.05)
        waits = []
        while len(waits) < 8 and max(waits, default=0) < 15:
            began = now()
            run.start([1], 0.05, hidden=CONTROL)
            run.until(lambda: len(run.of("seal", [1], began)) > 10, 90, "the second trainer")
            time.sleep(random.random())
            run.kill([1])
            killed = now()
            run.until(lambda: len(run.of("seal", [0], killed)) > 2, 90, "three more epochs")
            waits.append(round(now() - killed))
        return max(waits) >= 15, f"after each kill, three epochs took {waits} s"


main(play)
