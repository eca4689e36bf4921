# HOLE 103: `shard` published what was in `.Trash`, and doubled Jupyter's copies

**Fixed.** Hidden folders are left out, and named.

## How it showed

An independent test of the volunteer's commands found it. A deleted file was in the shards, and a book was there twice.

## Cause

Only a file's own name was checked for a dot.

## Fix

The walk enters no hidden folder, and none of the systems' own, such as `$RECYCLE.BIN`. Two files with the same text are named.

## Tests

`test_hidden_folders_are_left_out_and_all_that_is_passed_over_or_doubled_is_named`, in `python/tests/test_corpus.py`.

## Cost, and what is left

A hidden folder must be named to be read.
