# LOST 2051: a peer forgets that the log has forked, and deletes its copy of the other side's checkpoint

**Fixed.** It took a forked log, and the copy was not one that its peer had signed for.

## How it showed

A model found it by reading the fix of [LOST 1861](lost-1861-copy-from-a-forked-log.md).

## Cause

A peer knew of a fork only until its next anchor or restart. A checkpoint of the other side that it fetched after that became a spare, which is deleted for room.

## Fix

The fork is noted among the records in the vote file, with the era, so it lasts until an order. The entry has a key that no seal has. An older release drops it, so the folder's format is unchanged.

## Cost

A peer that has once met a forked log keeps the checkpoints of every lost branch until the organiser's next order.

## Test

`a_forked_log_is_remembered_through_anchors_and_restarts_until_an_order`, in `crates/protocol/src/storage/tests.rs`.
