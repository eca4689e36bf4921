# HANG 104: one rank's `skip()` deadlocked DDP

**Fixed.** Found by an independent test of the connectors.

## How it showed

One rank stood in DDP's forward or backward pass, and the other in its step, for good.

## Cause

Only the buckets' all-reduce was turned off. DDP also agrees on used parameters and on new buckets.

## Fix

The wrapper's work before and after a forward pass is replaced, but for moving the inputs to the card. So it makes no collective call.

## Tests

`python/tests/test_distributed.py`, the case `with_new_wrappers`.

## Cost, and what is left

DDP's own mixed precision, delayed all-reduce and Python reducer have other hooks, and are refused. Moving the inputs has not been tried on a card.
