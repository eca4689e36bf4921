# LATE 108: a lowered `--cache` was not kept to

**Fixed.** The cache is trimmed at each start.

## How it showed

An independent test of the volunteer's commands found it. 256 kB stayed under `--cache 50kB`.

## Cause

Only a download trimmed it.

## Fix

The start does so too, and the folder remembers the size.

## Tests

`test_the_cache_is_trimmed_at_the_start_and_never_of_other_files`, in `python/tests/test_shards.py`.

## Cost, and what is left

None.
