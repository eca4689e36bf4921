# LATE 110: a router or a forward that is back goes unnoticed for minutes

**Open.** No fix has been tried.

## How it showed

An independent test of home networks found it at 31daad28.
After its router had been off for 83 to 385 s, the swarm was in step 68 to 293 s after it was back. After a forward had been gone for 150 s, that took 100 s.

## Cause

The waits for a port mapping and for a call back double, up to ten and five minutes, also for a peer that was dialable a moment ago.

## Tests

[Its script](../../outside/bugs/open/late_110_router_is_not_asked_again_for_minutes.py) is expected to fail.

## What is left

Keep both waits short for a peer that has been dialable.
