# HANG 100: one lost disk after a rollback leaves nothing to export

**Fixed.** Found by an independent test of the organiser's orders.

## How it showed

The target's only holder lost its disk while the others fetched it. Four disks had a saved checkpoint, but `export` and `rollback` said that none was in reach.

## Cause

The order took force before its floor had a second copy, and the commands listed only what the anchors name.

## Fix

Three disks have the floor first ([LOST 100](lost-100-late-rollback.md)). A command that cannot have what it was asked for names the other states in reach with their seals, and so does `export --offline`.

## Test

`a_rollback_names_the_voters_who_cannot_be_dialled_and_has_them_copy_its_checkpoint_first` in `crates/protocol/tests/hostile/rollbacks.rs`, and `if_the_floor_is_gone_the_seals_of_the_other_states_in_reach_are_named` in the client's unit tests.
