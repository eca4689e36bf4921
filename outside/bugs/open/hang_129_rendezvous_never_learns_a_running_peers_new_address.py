"""N8, promise 4a. In a run with `rendezvous`, the only dialable peer gets a new IP address while it runs. "A peer that has lost
everybody writes the IP address that the DHT sees", but it goes on writing its old one, so the swarm stays split for good.
The others should find it within a minute. `--control`: it is restarted as the address changes.
"""

from rig_network import *

net = Internet()
dht = Dht(net.host())
first, ada, ben = net.host(), net.home().host(), net.home().host()
run = Run(f"{first.ip}:4001", more="rendezvous = true")
start = lambda: run.helper("first", first, "--listen", "0.0.0.0:4001", SWARMSTEP_DHT=dht.address)
start()
run.trainer("ada", ada, SWARMSTEP_DHT=dht.address), run.trainer("ben", ben, SWARMSTEP_DHT=dht.address)
until(lambda: run.in_step(12) and dht.lists(first.ip), 90, "training, and a record")
new = first.ip.rsplit(".", 1)[0] + ".77"
CONTROL and run.stop("first", signal.SIGKILL)
first.sh(f"ip address del {first.ip}/24 dev wan; ip address add {new}/24 dev wan"), first.up()
CONTROL and start()
writes = dht.writes()
took = run.seconds_until_in_step(150)
say(run.summary())
verdict(
    took is not None and took <= 60,
    f"in step after {took} s (waited 150). {dht.writes() - writes} records were written "
    f"since the move, and the DHT {'has' if dht.lists(new) else 'lacks'} the new address",
)
