# WRONG 618: `credit` counts undone epochs if its peer was off for two rollbacks

**Fixed.** Epochs that a missed rollback or forced recovery may have undone are of unknown standing, and are not counted.

## How it showed

An independent test of the operator's tools found it. While the first peer was off, one rollback undid all of a volunteer's epochs, the swarm restarted 55 times, and a second rollback followed. The first peer's `credit` then gave her 26%.

## Cause

A returning peer gets only the last order. A floor that was older than that order's trail was taken to be kept.

## Fix

A floor links seals across an order only if that order's trail has it (`crates/node/src/audit/floors.rs`). We first also believed an older floor if the folder had every rollback since. But a missed forced recovery leaves no such mark.

## Tests

`a_floor_that_is_older_than_the_last_orders_trail_links_nothing`, in that file. [The finder's script](../../outside/bugs/open/wrong_618_credit_counts_rolled_back_epochs.py) takes about 12 minutes.

## Cost

Such a folder also leaves out the epochs that were kept, until its peer has fetched [the missing seals](../missing-seals.md).
