# HANG 436: an update takes the room of the checkpoint that is being written

**Fixed.** It came with the fix of [HANG 30](hang-30-holder-fills-its-own-disk.md), and an independent test of that found it.

## How it showed

A holder with room for 4.5 states wrote a checkpoint and its update at once, where only one fitted. The checkpoint failed, and a run of three saved nothing for half a minute or more, again and again.

## Cause

An update was left out only if a state fitted before it and not after. A state that was being written already counted as taken, so none fitted, and the update was written.

## Fix

While a state is being written, an update is left out unless both fit (`is_cramped` in `storage/room.rs`).

## Test

`no_update_is_written_beside_a_checkpoint_that_needs_the_last_room`, in `crates/protocol/tests/hostile/room.rs`.
