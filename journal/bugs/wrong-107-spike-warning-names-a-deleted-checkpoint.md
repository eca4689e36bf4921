# WRONG 107: the warning of a spike names a checkpoint that no disk has

**Narrowed.** The warning is right, and very old checkpoints are still thinned out. Found by an independent test of the saved history.

## How it showed

The loss jumped at epoch 97. At 135 the warning still said `rollback --to 90`, which every holder had deleted, though the state had 64 bytes and `--history` 16 GB.

## Cause

The warning offered every saved ancestor. Holders kept only the anchor's past floors, whatever room they had.

## Fix

The warning names only a checkpoint that the anchor names and that is on the peer's own disk. Holders keep the newest 64 other checkpoints too, as far as `--history` and the disk allow.
A refused `--to` or `--epoch` lists those with their seals. They are not taken by epoch alone, since no anchor names them, and a member could make one up.

## Test

`no_recent_checkpoint_is_deleted_while_there_is_room_for_it` in `crates/protocol/tests/hostile/rollbacks.rs`, and the test in `crates/cli/tests/volunteer/trouble.rs`. `nor_is_an_old_one` is the expected failure.

## Cost, and what is left

A holder reaches its `--history` much sooner. With states under about 200 MB it still thins out what is over 64 checkpoints old, since each tick and each write of the vote file goes through them all.
