"""A loop evaluates the model when it has finished, reports that loss, and leaves. No dashboard ever shows it, not even its own folder's.
With --control it sleeps for 5 s before it leaves."""

from rig_operator import *

LOOP = """
import sys, time, numpy as np, swarmstep
with swarmstep.Peer("invitation-3", folder="disk-3", listen=sys.argv[1], public_address=sys.argv[1]) as peer:
    while not peer.ended:
        time.sleep(0.1)
        peer.step(np.ones(peer.run.size, np.float32), peer.draw(8))
    peer.report_held_out_loss(1.25)
    time.sleep(float(sys.argv[2]))
"""
with Run(4, tables='[schedule]\ndecay = "linear"\ndecay_epochs = 15') as run:
    [run.helper(it) for it in range(3)]
    loop = run._start(3, [sys.executable, "-c", LOOP, run.addresses[3], 5 * CONTROL], "answers")
    until(lambda: loop.poll() == 0, 90, "the loop's end")
    time.sleep(8)
    shown = [
        json.loads(run.must("status", "--dir", run.disk(it), "--json", quiet=True))["held_out"] for it in run.peers
    ]
    verdict(all(shown), f"the final held-out loss shows on {sum(map(bool, shown))} of 4 dashboards: {shown}")
