# LOST 106: the cache deleted the user's own shards

**Fixed.** It deletes only this run's shards, and never in a folder of the user's.

## How it showed

An independent test of the volunteer's commands found it. With `--dir` at a folder that had its own `shards/`, 28 of 32 were deleted.

## Cause

The cache took every `*.tokens` there for its own.

## Fix

It goes by the charter's list. If `shards/` has an `index.json`, or is a source, downloads go to `downloaded-shards/`. Older caches are used as they are.

## Tests

`test_the_cache_is_trimmed_at_the_start_and_never_of_other_files` and `test_a_users_own_shards_are_not_taken_for_the_cache`, in `python/tests/test_shards.py`.

## Cost, and what is left

This run's shards count as cached if they are copied into `shards/` with no index.
