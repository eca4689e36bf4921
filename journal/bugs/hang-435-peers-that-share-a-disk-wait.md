# HANG 435: peers that have filled one disk wait for each other

**Fixed.** It came with the fix of [HANG 30](hang-30-holder-fills-its-own-disk.md#a-short-shortage-deleted-saved-checkpoints)'s cost.

## How it showed

An independent test of that fix put three peers' folders on one disk, which their older checkpoints filled. They deleted nothing, and saving stopped.

## Cause

Each took the others' checkpoints for another program's, and waited ten minutes for the room to come back.

## Fix

If fewer than six states were free before a shortage, a holder waits only for the room of its next two, and not for room to grow into (`storage/room.rs`). So each gives up one older checkpoint for each new one.

## Test

`holders_that_share_a_disk_do_not_wait_for_each_other_to_free_it`, in `crates/protocol/tests/hostile/room.rs`.

## Cost

On such a disk, a short shortage costs an older checkpoint for each new one that the holder stores meanwhile.

## Attacks

With this fix, two and three real peers went on saving on one disk. [A program that keeps taking room](hang-510-follower-pauses-a-holder.md) needed a fix of its own.

These held before it: a disk that another program kept full, while its peer was started again and again, lost no checkpoint. Shortages that lasted ended after ten to twelve minutes, even with no room for a vote on any disk.
Over a hundred rounds of full disks, kills, cuts, blackouts and interrupted rollbacks lost nothing that was saved.
