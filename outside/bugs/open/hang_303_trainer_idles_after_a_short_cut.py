"""B4, 3c, B12: with no quorum online, a trainer that was cut off for 25 s idles as a guest for the rest of the epoch.

One fast trainer and eleven slow ones, of which five are killed, so the run goes on unbacked. The fast one is cut off early
in epoch 2. `--control` cuts it off for 5 s only, `--quorum` kills nobody, and `--restart` kills it for the 25 s.
"""

import sys
import time

from rig_record import CONTROL, Run, main, now

FAST = 11


def play():
    with Run(12, "sgd", staleness=int("--staleness-0" not in sys.argv), target=9000) as run:
        (hidden := "--dialable" not in sys.argv) and run.hide(FAST)
        start = lambda: run.start([FAST], 0.1, hidden=hidden, sizes=[16])
        run.start(range(FAST), 2, sizes=[4]), start()
        run.until(lambda: all(run.last(it).get("backed") for it in run.peers), 100, "a quorum")
        time.sleep(20)
        "--quorum" in sys.argv or run.kill(range(6, FAST))
        run.until(lambda: run.least("epoch", run.running) >= 1, 150, "the first epoch")
        time.sleep(2)
        run.kill([FAST]) if "--restart" in sys.argv else run.cut([FAST])
        time.sleep(5 if CONTROL else 25)
        start() if "--restart" in sys.argv else run.cut()
        healed = now()
        closed = run.until(lambda: run.least("epoch", [0]) >= 2, 600 if "--whole" in sys.argv else 120)
        batches = [it for it in run.of("batch", [FAST]) if it["tag"] == 2]
        idle, status = now() - batches[-1]["t"], run.status(FAST)
        run.say({it: status.get(it) for it in ("phase", "waiting", "warnings", "peers", "backed")})
        own = [
            it
            for seal in run.of("seal", [0])
            if seal["epoch"] == 2
            for it in seal["contributions"]
            if it["key"] == batches[0]["key"]
        ]
        return idle > 60, (
            f"{now() - healed:.0f} s after the healing, epoch 2 (usually 52 s) is {'closed' if closed else 'still open'}. The fast trainer's "
            f"step() has blocked for {idle:.0f} s, and {sum(it['weight'] for it in own):.0f} of its {16 * len(batches)} samples count"
        )


main(play)
