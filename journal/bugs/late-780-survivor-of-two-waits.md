# LATE 780: when the only decider of two peers goes, the other waits for twenty seconds

**Fixed.** It waits under 12 s, of which 6 are the search for others.

## How it showed

An independent test of the fixes to rounds found it. Two real trainers, which could both be dialled, closed an epoch in under a second. One was killed, or left on SIGTERM.
In about half of the runs the other's `step()` then blocked for 18 to 22 s, and in the rest for 3 s at most. aca1f257 does the same.
If the one that goes cannot be dialled, and so never decides, the wait is always short. Nothing is lost.

## Cause

A round of two dialable peers has one decider. The other member gave that round up after 13 s (`STALLED_AFTER`), even though it had seen the connection close. That time is for going past three silent leaders, and there were none to go past.
It then searches for 6 s before it goes on alone (`ALONE_AFTER`).

## Fix

A round no longer counts as working once it has been quiet for 3.5 s, every decider's connection is lost, and another dialable member may be there (`Round::turnout`).
The peer keeps the round while it searches, and goes on in it if a decider answers again. Those who have only a sole server wait as before, since they could only go on one by one.

## Cost

A dialable peer that is no decider, and is cut off from all of them, goes on alone some seconds sooner. It [takes its seat again](hang-08-rounds-stall-under-dropouts.md#what-outlasts-a-leader-or-a-cut) when the cut heals.

## Tests

`the_survivor_of_two_does_not_wait_for_further_leaders…` in `crates/lab/tests/round_endings.rs`, and on real peers `outside/bugs/open/late_780_survivor_of_two_waits_twenty_seconds.py`, which was the expected failure.
