# HANG 122: after a rollback a full disk makes no room

**Fixed.** Found by an independent test of the organiser's orders.

## How it showed

One of three voters had eight checkpoints and room for none more. After a rollback it deleted nothing, and nothing was saved again.

## Cause

In case the rollback was a mistake, holders deleted nothing until something new was saved. That save needed the room.

## Fix

Once three voters have signed for the rollback's floor, a lack of room deletes older checkpoints as at any time, and the newest undone one last. Until the next save `--history` alone still deletes none of the newest 64.
A holder also makes room for a checkpoint that it is asked to reserve.

## Test

`disks_that_are_full_after_a_rollback_make_room`, in `crates/protocol/tests/hostile/rollbacks.rs`.
