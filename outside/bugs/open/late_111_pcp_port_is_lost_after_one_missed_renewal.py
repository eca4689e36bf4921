"""N3. A peer has its port by PCP, and its Wi-Fi drops for ten seconds as it renews the lease. It forgets the mapping's nonce, so
a router that follows RFC 6887 refuses all that it asks from then on, and the port stays open when it leaves. It should be closed.
`--control`: no drop.

With `--stay` (13 minutes) the peer does not leave. The lease then runs out nine minutes after the drop, the port is shut for over
two, and a newcomer is turned away. With `--kill` the peer is killed and started again, in place of the drop.
"""

from rig_network import *

net = Internet()
first, ada, ben = (net.home().host() for _ in range(3))
router = first.router
answers = serve_by_the_rfc(router)
run = Run(f"{router.ip}:4001")
start = lambda: run.helper("first", first, "--listen", "0.0.0.0:4001", SWARMSTEP_UPNP="1")
start()
until(router.mappings, 30, "a port")
began = time.monotonic()
run.trainer("ada", ada), run.trainer("ben", ben)
until(lambda: run.in_step(5), 50, "training")
time.sleep(max(0, began + 55 - time.monotonic()))
if "--kill" in sys.argv and not CONTROL:
    run.stop("first", signal.SIGKILL), start()
elif not CONTROL:
    first.down(), time.sleep(10), first.up()
healed = time.monotonic()
until(lambda: run.in_step(5), 60, "the swarm to recover")
say("in step again:", run.summary())
if "--stay" not in sys.argv:
    time.sleep(30)
    run.stop("first"), time.sleep(3)
    verdict(
        not router.mappings(), f"after it has left, the router forwards {router.mappings()}. Its answers were {answers}"
    )
if not until(lambda: not router.mappings(), began + 640 - time.monotonic()):
    verdict(run.seconds_until_in_step(60) is not None, "the lease was renewed")
closed = time.monotonic()
run.helper("cleo", net.home().host())
until(router.mappings, 700)
shut = time.monotonic() - closed
verdict(
    shut < 10,
    f"the port closed {closed - healed:.0f} s after the fault ended, for {shut:.0f} s. A newcomer meanwhile: "
    f"exit {run.peers['cleo'][1].poll()}, {run.log('cleo').strip().splitlines()[-1][:120]!r}",
)
