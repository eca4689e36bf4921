# HANG 510: `export --follow` pauses a holder whose older checkpoints fill the same disk

**Fixed.** It came with the fix of [HANG 30](hang-30-holder-fills-its-own-disk.md#a-short-shortage-deleted-saved-checkpoints)'s cost, which deleted saved checkpoints and so was worse.

## How it showed

An independent test of that fix had `export --follow` write to the first peer's disk. Once that was nearly full, the peer paused with a dozen older checkpoints on it, and a run of three saved nothing. 07173f4d deleted those and went on.

Since the fix of [HANG 435](hang-435-peers-that-share-a-disk-wait.md) it has shown with a checkpoint at every epoch, and not with one at every fourth.

## Cause

The follower takes a state's room at each save. The holder waits ten minutes for room that another program has taken, and until then only stops growing (`storage/room.rs`).

## What was tried

A holder with under four states free gave up two older checkpoints for each new one, without waiting. That cured it on real peers. But a short shortage on such a disk then costs saved checkpoints again, so it was left out.

## Fix

A holder notes how much room other programs leave it under each floor (`storage/exports.rs`). If that has shrunk over each of the last two pairs of floors, by no more than about a state for each save,
it does not wait for up to one more state for each save. A sudden shortage is waited out as before.

## Tests

`a_holder_makes_room_for_a_program_that_copies_each_saved_checkpoint_to_its_disk`, in `crates/protocol/tests/hostile/room.rs`, was the expected failure. `storage/exports.rs` has a unit test.

## Cost

Any program that fills a nearly full disk at that pace costs older checkpoints at once, even if it later gives the room back. Beside such a program, a sudden shortage costs two.
A follower that begins on a disk which is already full is recognised only after four saves, so the holder can still pause at first.
