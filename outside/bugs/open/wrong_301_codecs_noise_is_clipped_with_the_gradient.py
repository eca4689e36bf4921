"""T16: `clip_norm` clips as clip_grad_norm_ would, with Muon too. Under `factored`, the norm has the codec's noise in it.

Two trainers hand in one fixed gradient whose norm is 0.95 of `clip_norm`, so nothing should be clipped. The keepers' rule
is made linear, so the weights show what they were given. The same run without `clip_norm` is the reference. `--control` has `f32`.
"""

import sys

import numpy as np
import rig_record
from rig_record import CONTROL, Run, gradient, main, places

CODEC = "f32" if CONTROL else sys.argv[1] if sys.argv[1:] else "factored"
SHAPE = 2, 128, 128
FIXED = gradient(0, size := int(np.prod(SHAPE)))


def gain(more):
    optimizer = rig_record.OPTIMIZERS["linear-f32"].replace("f32", CODEC)
    with Run(2, optimizer, staleness=0, target=32, more=more, shape=SHAPE) as run:
        run.start(run.peers, 0.05, fixed=True)
        run.until(lambda: run.least("epoch", run.peers) >= 40, 120, "forty epochs")
        a, b = [it for it in run.of("seal", [0]) if it["steps"] >= 15][0], run.of("seal", [0])[-1]
        before, after = (np.fromfile(run.dir / "states" / it["bits"], np.float32) for it in (a, b))
    rig_record.ip(*(f"link del side{it}" for it in range(3)))
    own = FIXED[places(size)]
    return (before - after) @ own / (own @ own) / (b["steps"] - a["steps"])


def play():
    ratio = gain(f"clip_norm = {np.linalg.norm(FIXED) / 0.95}")
    rig_record.time.sleep(3)
    ratio /= gain("")
    return ratio < 0.97, f"with {CODEC}, a mean gradient at 0.95 of clip_norm was multiplied by {ratio:.2f}"


main(play)
