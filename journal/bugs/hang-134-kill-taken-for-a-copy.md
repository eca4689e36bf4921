# HANG 134: where times of birth are whole seconds, a kill can cost the vote

**Open.** No fix has been tried.

## How it showed

An independent test of the disks found it at 31daad28.
On an imitation of such a file system, a sole voter that had been killed said that its folder was a copy, and asked for `claim`.

## Cause

The note of the vote file before, born in the same second, is taken for a newer one (`crates/node/src/disk/place.rs`).

## Tests

[Its script](../../outside/bugs/open/hang_134_a_kill_is_taken_for_a_copy.py) is expected to fail.

## What is left

Put a counter in the vote file and in the note.
