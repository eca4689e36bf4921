# HANG 129: the public DHT never gets a running peer's new address

**Fixed.** It writes the address that the DHT sees too.

## How it showed

An independent test of home networks found it at 31daad28.
The only dialable peer got a new IP address. 150 s later all three peers were alone, and none of its ten records had that address.

## Cause

An address is given up only after a failed call back, which takes company. Until then the peer writes the old one as tested.

## Fix

Whenever the DHT sees it at another IP address than its tested one, that goes among the record's untested addresses.

## Tests

`a_peer_that_the_dht_sees_elsewhere_than_at_its_tested_address_is_named_at_both`, in the protocol's `rendezvous.rs`. In the finder's case the peers are now in step 25 s after the move.
