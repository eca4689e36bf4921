# HANG 12: an update whose step overflowed was tried for ever

**Fixed.** The epoch is skipped, and the next begins with new batches.

## How it showed

With a `gradient_limit` of 1e30, one batch of 1e20 held the run at epoch 3 for good.

## Cause

A round with a draft never skipped, and each muster kept the contributions, which gave the same update again.

## Fix

If the proposer's own step fails, and no majority of the deciders has told it of a result, it proposes a skip. A sole decider
whose two steps both fail no longer blames its machine.

## Tests

`crates/protocol/tests/hostile/overflow.rs`, with 1, 2 and 4 peers.

## Cost

That epoch's samples. A proposer whose step fails for a reason of its own, such as a failed read, costs them too.
