# WRONG 618: `credit` counts undone epochs if its peer was off for two rollbacks

**Fixed.** Epochs that a missed rollback may have undone are of unknown standing, and are not counted. That is shown for rollbacks only, by a script that CI does not run.

## How it showed

An independent test of the operator's tools found it. While the first peer was off, one rollback undid all of a volunteer's epochs, the swarm restarted 55 times, and a second rollback followed. The first peer's `credit` then gave her 26%.

## Cause

A returning peer gets only the last order. A floor that was older than that order's trail was taken to be kept.

## Fix

An order and its floor each name the last rollback before them. An older floor is taken to be kept only if the folder has those too (`crates/node/src/audit/floors.rs`).

## Tests

[The finder's script](../../outside/bugs/open/wrong_618_credit_counts_rolled_back_epochs.py), which takes about 12 minutes.

## Cost

Such a folder also leaves out the epochs that the missed rollback kept, unless the last order lists their floors. Use a peer that stayed. A missed forced recovery leaves no such mark, and that case was not tested.
