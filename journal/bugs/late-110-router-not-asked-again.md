# LATE 110: a router or a forward that is back goes unnoticed for minutes

**Fixed.** A peer that has been dialable goes on asking.

## How it showed

An independent test of home networks found it at 31daad28.
After its router had been off for 83 to 385 s, the swarm was in step 68 to 293 s after it was back. After a forward had been gone for 150 s, that took 100 s.

## Cause

The waits for a port mapping and for a call back double, up to ten and five minutes, also for a peer that was dialable a moment ago.

## Fix

A router that has ever granted a port is asked every 5 s, and so is any router in a peer's first five minutes. A peer that has been dialled asks for a call back at least every 15 s.

## Tests

`a_router_that_may_be_starting_is_asked_again_within_seconds`, in `crates/node/src/net/port_mapping/mod.rs`, and `a_peer_that_was_dialable_goes_on_asking_several_times_a_minute`, in `reach.rs`.
