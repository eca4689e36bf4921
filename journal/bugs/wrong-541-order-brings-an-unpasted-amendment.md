# WRONG 541: a forced order puts in force an amendment that was never pasted

**Open.** The order names the amendment, but nothing leaves it out.

## How it showed

An independent test of the fix for WRONG 231 found it. `--lr 64` was signed offline, and its answer never pasted. After an offline `recover --force` the run stepped at 64.

## Cause

Since [that fix](wrong-231-order-puts-amendments-out-of-force.md) an order brings all that the key has signed. With no quorum, an amendment that was never delivered looks like one that only the absent voters had.

## Tests

[Its script](../../outside/bugs/open/wrong_541_order_brings_an_amendment_that_was_never_pasted.py) is expected to fail.

## Cost, and what is left

The fix stays, since it replaced a silent loss of confirmed amendments with a change that is shown before it is signed. `sign` should let the organiser say that the last one was never pasted. That has not been tried.
