# HANG 268: SIGTERM hung a Lightning job of two ranks

**Fixed.** Found by an independent test of the connectors.

## How it showed

Both ranks were still there 40 s later, and the peer had not left.

## Cause

Lightning's handler makes a collective call before swarmstep's handler runs, and the other rank was in a different one.

## Fix

The connector replaces that handler with one that only notes the signal and passes it on. A rank that learns of another's `SystemExit` exits with 0, so that no launcher kills the peer as it leaves.

## Tests

`python/tests/test_distributed.py`, `test_sigterm_ends_all_ranks_under_lightning`.

## Cost, and what is left

It relies on Lightning's private `_sigterm_notifier_fn`.
