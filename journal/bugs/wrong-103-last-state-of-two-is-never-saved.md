# WRONG 103: a run that ends with two peers online never saves its last state

**Narrowed.** A checkpoint whose seal halts the run is saved once three voters hold it.

## How it showed

An independent test of the history found it. The schedule ended at night, with two peers online. In the morning four voters had epoch 50 on their disks, and `saved` stayed at 5.

## Cause

A checkpoint that fewer than three had made could never be saved, and after a halt no other comes.

## Fix

That rule no longer applies to a seal that halts (`has_holders`).

## Tests

`a_last_state_that_two_peers_made_is_saved_once_others_come`, in `crates/protocol/tests/hostile/amendments.rs`.

## What is left

If a halt is signed just after a regular checkpoint that two peers made, and takes force with no further update, that checkpoint's own seal does not halt. It stays unsaved, and `export --newest` takes it.
