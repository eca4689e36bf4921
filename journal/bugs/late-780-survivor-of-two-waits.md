# LATE 780: when the only decider of two peers goes, the other waits for twenty seconds

**Open.**

**What a user can do.** Have three dialable peers.

## How it showed

An independent test of the fixes to rounds found it. Two real trainers, which could both be dialled, closed an epoch in under a second. One was killed, or left on SIGTERM.
In about half of the runs the other's `step()` then blocked for 18 to 22 s, and in the rest for 3 s at most. aca1f257 does the same.
If the one that goes cannot be dialled, and so never decides, the wait is always short. Nothing is lost.

## Cause

This is from reading. A round of two dialable peers has one decider. The other member gives that round up after 13 s (`STALLED_AFTER`), even though it has seen the connection close.
It then searches for 6 s before it goes on alone (`ALONE_AFTER`).

## What is left to try

Give a round up once most of its deciders' connections are known to be lost. It was not tried: a connection also closes when a link fails for a moment, and more rounds would then fork.

## Test

`outside/bugs/open/late_780_survivor_of_two_waits_twenty_seconds.py`, an expected failure.
