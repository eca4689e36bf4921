# HANG 129: the public DHT never gets a running peer's new address

**Open.** No fix has been tried.

## How it showed

An independent test of home networks found it at 31daad28.
The only dialable peer got a new IP address. 150 s later all three peers were alone, and none of its ten records had that address.

## Cause

An address is given up only after a failed call back, which takes company. Until then the peer writes the old one as tested.

## Tests

[Its script](../../outside/bugs/open/hang_129_rendezvous_never_learns_a_running_peers_new_address.py) is expected to fail.

## What is left

Also write the address that the DHT sees, whenever it is not among the tested ones.
