# HANG 15: an address that came while the disk was full is never written

**Fixed.** The addresses are written again every 20 s, whether or not they have changed.

## How it showed

The review of b89677d found it.
Fuzz seed 11049527. After a restart a peer knew only dead addresses and waited for ever, though its disk had had room for 100 s.

## Cause

`Gossip::write` took the write as done, and only news caused another.

## Fix

A write that is 20 s old counts as not done (`crates/protocol/src/membership/gossip.rs`).

## Tests

`crates/lab/tests/full_disks.rs`, which failed before.

## Cost

One small synced write every 20 s, as a large swarm with churn already had.

## Attacks

The test's case was played on four more seeds, with one or two full disks that had room again 160, 50 or 25 s before the kill. All twelve runs passed.
