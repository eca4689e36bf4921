# WRONG 107: the warning of a spike names a checkpoint that no disk has

**A limit.** The warning is right, and a holder keeps up to 1,024 older checkpoints while it has room, as the help of `--history` says. Found by an independent test of the saved history.

## How it showed

The loss jumped at epoch 97. At 135 the warning still said `rollback --to 90`, which every holder had deleted, though the state had 64 bytes and `--history` 16 GB.

## Cause

The warning offered every saved ancestor. Holders kept only the anchor's past floors, whatever room they had.

## Fix

The warning names only a checkpoint that the anchor names and that is on the peer's own disk. Holders keep the other checkpoints too, newest first, as far as `--history` and the disk allow.
At first that was 64 at most, because a catalogue lists only 128 states. Now a catalogue lists the past floors first, and a visitor names the epoch or seal that it seeks (`Visit::Seek`).
A refused `--to` or `--epoch` lists those with their seals. They are not taken by epoch alone, since no anchor names them, and a member could make one up.

## Test

In `crates/protocol/tests/hostile/rollbacks.rs`: `no_recent_checkpoint_is_deleted_while_there_is_room_for_it`, `nor_is_an_old_one` and `a_visitor_gets_a_checkpoint_that_is_older_than_a_catalogue_lists`.
The warning's test is in `crates/cli/tests/volunteer/trouble.rs`.

## Cost, and what is left

A holder reaches its `--history` much sooner, and its vote file can grow by 34 kB.

Beyond 1,024 older checkpoints it still keeps only the past floors, which with the default `--history` concerns states under 16 MB. Each has its seal in memory and a record in the vote file, which is written with every vote,
and 16 GB of a tiny model would be millions of them. To keep more, they would need an index of their own. The test is `a_holder_keeps_1024_checkpoints_if_there_is_room_for_more`, in `storage/tests.rs`.
