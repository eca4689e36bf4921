# HANG 435: peers that have filled one disk wait for each other

**Open.** It came with the fix of [HANG 30](hang-30-holder-fills-its-own-disk.md#a-short-shortage-deleted-saved-checkpoints)'s cost, which deleted saved checkpoints and so was worse.

## How it showed

An independent test of that fix put three peers' folders on one disk, which their older checkpoints filled. They deleted nothing, and saving stopped.

## Cause

Each takes the others' checkpoints for another program's, and waits ten minutes for the room to come back.

## Tests

`holders_that_share_a_disk_do_not_wait_for_each_other_to_free_it`, in `crates/protocol/tests/hostile/room.rs`, is expected to fail.

## What is left

On a disk that is nearly full, a holder could wait only for the room of its next two states. That was built, but not yet tried with three peers. Until then, set `--history` so that all fit.
