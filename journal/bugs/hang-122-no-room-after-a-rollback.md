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

## It stopped again

A later script on real peers let another program take the free space of one of three voters, after a rollback. Nothing was saved for the two minutes that it watched.
We expected a fault in the rollback, but its control, which has none, failed too. The cause was [HANG 30](hang-30-holder-fills-its-own-disk.md#a-short-shortage-deleted-saved-checkpoints)'s rule that a holder waits
ten minutes for such room to come back. The test above missed it, since its disks had never said how much room they had.

A holder now waits only while the others can save without it. If they cannot, it takes the room for gone after 30 s, and makes room as after the ten minutes (`storage/relief.rs`).
So in a run of three, a shortage of over 30 s costs that holder a few older checkpoints, the least useful first.
The tests are `a_shortage_that_stops_the_saving_is_not_waited_out_and_costs_few_checkpoints` and `so_do_disks_that_had_room_until_another_program_took_it`, and both failed before.
On real peers the script and its control now save again after 36 and 47 s.
