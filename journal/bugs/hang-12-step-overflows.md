# HANG 12: an update whose step overflowed was tried for ever

**Fixed.** The epoch is skipped, and the next begins with new batches.

## How it showed

The review of b89677d found it.
With a `gradient_limit` of 1e30, one batch of 1e20 held the run at epoch 3 for good.

## Cause

A round with a draft never skipped, and each muster kept the contributions, which gave the same update again.

## Fix

A decider whose step fails tells the proposer so. Once a majority has, the proposer proposes a skip. A sole decider's step
counts as failed if both of its tries fail.

## Tests

`crates/protocol/tests/hostile/overflow.rs`, with 1, 2 and 4 peers.

## Cost

That epoch's samples.

## Attacks

The first fix skipped as soon as the proposer's own step failed. One faulty machine of four so had nearly a quarter of the epochs skipped, as many as it proposed.
A sole decider skipped after one failed try. Both are mended, and tested in `overflow.rs`.

With the mended rule, an overflow cost one skip at both stalenesses with 1 to 4 peers, also with any one of 3 or 4 frozen. With every step failing on two machines of four,
ten epochs took from 22 s to 6 minutes. With three, none closed in 400 s, as no majority can compute one.
