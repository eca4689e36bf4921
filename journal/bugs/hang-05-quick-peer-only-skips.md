# HANG 5: one quick peer that only skipped stopped everybody

**Fixed.** A pace counts the time of the batches that were left out.

## How it showed

The review of b89677d found it.
A peer with most of the swarm's speed began to skip every batch. No epoch closed again.

## Cause

Its pace stayed that of its last good batch. The others cut too early six times, and could then offer no more. There was
always a forecast, so the epoch was never skipped.

## Fix

A trainer's period is the time from one batch that counts to the next, and is at least the time that it has spent since the last.
So the forecast is right for any share of skipped batches. After a minute and 32 periods of nothing but skips, it reports no pace.

## Tests

`crates/protocol/tests/hostile/skipping.rs`: `a_quick_trainer_that_skips_nearly_every_batch_holds_nobody_up`, for four patterns of skipping.

## Cost

None for loops that skip nothing.

## Attacks

One to three of four trainers kept one batch in 2 to one in a million, at 5 ms to 9 s a batch, at both stalenesses. Eight epochs closed within 28 s each time, and none was skipped.
