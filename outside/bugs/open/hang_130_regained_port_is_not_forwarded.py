"""The named peer has its port from the router. It starts while another program has that port, which is free 10 s later. It listens there
again, and never asks the router for it. --control: the port is free."""

import socket

from rig_network import *

net = Internet()
first, ada, ben = (net.home().host() for _ in range(3))
first.router.serve()
run = Run(f"{first.router.ip}:4001")
run.helper("first", first, "--listen", "0.0.0.0:4001", SWARMSTEP_UPNP="1")
until(first.router.mappings, 30, "a port")
run.trainer("ada", ada), run.trainer("ben", ben)
until(lambda: run.in_step(12), 60, "training")
run.stop("first")
other = first.call(lambda: socket.create_server(("0.0.0.0", 4002 if CONTROL else 4001)))
run.helper("first", first, SWARMSTEP_UPNP="1")
time.sleep(10), other.close()
took = run.seconds_until_in_step(100)
verdict(took is not None, f"in step {took} s after the port was free. The router forwards: {first.router.mappings()}")
