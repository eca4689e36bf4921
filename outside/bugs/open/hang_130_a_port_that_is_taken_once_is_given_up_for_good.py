"""N6, promise 4a. The first peer is restarted without `--listen` ("on the port of last time") while another program holds
that port for a few seconds. It silently takes another, and writes that into its folder. Nobody finds it again, though the
port is free, and even after another restart. It should get its port back, or refuse to start. `--control`: the port is free.
"""

import socket

from rig_network import *

net = Internet()
first, ada, ben = net.host(), net.home().host(), net.home().host()
run = Run(f"{first.ip}:4001")
run.helper("first", first, "--listen", "0.0.0.0:4001")
run.trainer("ada", ada), run.trainer("ben", ben)
until(lambda: run.in_step(12), 90, "training")
run.stop("first")
other = None if CONTROL else first.call(lambda: socket.create_server(("0.0.0.0", 4001))) or not_set_up("port 4001")
told = len(run.log("first"))
run.helper("first", first)
time.sleep(5)
other and other.close()
if run.peers["first"][1].poll():
    verdict(True, "it refused to start: " + run.log("first")[told:].strip())
took = run.seconds_until_in_step(70)
say(run.summary())
say("it said:", run.log("first")[told:][:900])
if took is not None:
    verdict(True, f"in step after {took} s")
run.stop("first"), run.helper("first", first)
again = run.seconds_until_in_step(70)
verdict(
    False,
    f"still split 70 s after port 4001 was free again, and {'70 s after' if again is None else 'until'} another restart. "
    f"The folder's port is now {(HOME / 'first/port').read_text().strip()}. {run.summary()}",
)
