"""LATE 2. Promise 4a, for peers whose invitation names a live peer.

The first peer is away for a while. The two others get new addresses meanwhile, one after the other, and stay
together. The first comes back at a new address too, and its name follows it. They must find each other.

    python late_02_a_moved_name_is_never_looked_up.py [alone]: with `alone` only one of the two is left, and that
        works
"""

import signal
import sys
import time

from rig_disks import Run, say, until, verdict

PORT = 47311
with Run(3, names=[f"swarm.test:{PORT}"]) as run:

    def first_peer_at(ip):
        (run.home / "name").write_text(ip)
        run.addresses[0] = f"{ip}:{PORT}"
        run.helper(0)

    first_peer_at("127.0.0.2")
    run.trainer(1), run.trainer(2)
    until(lambda: run.number(0, "saved") >= 10, 120, "a saved checkpoint")
    run.kill(0, how=signal.SIGTERM)
    for peer in (1, 2):
        run.kill(peer, how=signal.SIGTERM)
        run.addresses[peer] = run.addresses[peer].replace("127.0.0.1", "127.0.0.9")
        run.trainer(peer)
        until(lambda: run.number(peer, "peers_online") == 2 and run.number(peer, "epoch"), 90, "the two to meet")
        time.sleep(5)
    if sys.argv[1:] == ["alone"]:
        run.kill(2)
    first_peer_at("127.0.0.3")
    has_met = until(lambda: run.number(0, "peers_online") > 1, 180)
    for peer in run.running:
        say(peer, {it: run.status(peer).get(it) for it in ("epoch", "backed", "saved", "peers_online")})
    verdict(has_met, "after three minutes the swarm is still split")
