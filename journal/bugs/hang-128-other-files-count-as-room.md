# HANG 128: other files, and those whose deletion failed, count as room

**Fixed.**

## How it showed

An independent test of the disks found it at 31daad28.
A user kept two copies of a checkpoint in `states/`. A holder with room for ten states then filled its disk with older checkpoints, and saving ended. After 15 s of failing deletions, nine old checkpoints stayed for good.

## Cause

The node added the size of every file in `states/` to the free space, and a state was forgotten as soon as its deletion was asked for.

## Fix

The node now reports only what is free, how large a state's file really is, and what its own updates and logs take (`Event::Space`). The protocol adds the states that it knows and that were in the same listing (`storage/room.rs`).
A deletion that fails is tried again at each listing, for states and updates (`disk/deletions.rs`).

## Tests

`states_that_are_not_the_holders_own_do_not_count_as_its_room` in `crates/protocol/tests/hostile/room.rs`, and the test in `deletions.rs`.

## Cost

`--history` now counts each file's header too, so it may hold fewer checkpoints of a model with many small tensors.
