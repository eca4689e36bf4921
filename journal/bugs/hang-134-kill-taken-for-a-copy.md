# HANG 134: where times of birth are whole seconds, a kill can cost the vote

**Fixed.** No note is left that could accuse the newest vote file.

## How it showed

An independent test of the disks found it at 31daad28.
On an imitation of such a file system, a sole voter that had been killed said that its folder was a copy, and asked for `claim`.

## Cause

The note of the vote file before, born in the same second, is taken for a newer one (`crates/node/src/disk/place.rs`).

## Fix

If the note would accuse a new vote file, it is emptied and synced before that file gets its name.

## Tests

`no_note_is_left_to_accuse_a_file_that_was_born_in_the_same_second_as_the_one_before`, in `crates/node/src/disk/place.rs`.

## Cost

On such a file system, one more sync for most votes.
