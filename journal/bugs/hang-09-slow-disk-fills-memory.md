# HANG 9: a holder with a slow disk queued states without bound

**Fixed.** At most two states wait to be written, and a holder whose disk does not keep up is replaced.

## How it showed

The review of b89677d found it.
A holder whose disk kept up with updates and not with checkpoints grew by 53 states in two minutes, and stayed a holder.

## Cause

The limit on unsaved checkpoints counted from the floor, which the other holders moved on. Only the journal's backlog marked a disk as failing.

## Fix

No checkpoint is stored while two writes are under way, and no copy while one is. A disk is marked as failing when two writes in a row
have each lasted two checkpoints, or one has lasted four (`storage/stride.rs`).

## Tests

`a_holder_whose_writes_do_not_end_queues_two_states_at_most_and_asks_to_be_replaced`, in `crates/protocol/src/storage/tests.rs`.

## Cost

A slow holder skips checkpoints. [HANG 10](hang-10-one-slow-disk-stops-saving.md) says which.

## Attacks

The first reproduction passes, with the slow disk on a holder. Nothing else was tried.
