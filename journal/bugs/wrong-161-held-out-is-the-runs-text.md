# WRONG 161: `--held-out` took the run's own text at another size of shard

**Fixed.** It is refused at any size.

## How it showed

An independent test that followed up earlier leads found it. All 256 evaluated rows were training rows.

## Cause

Only whole shards' hashes were compared.

## Fix

The first rows are hashed as the run's first shard would be.

## Tests

`test_the_runs_own_text_is_not_held_out_at_another_size_of_shard`, in `python/tests/test_volunteers_limits.py`.

## Cost, and what is left

A part of the run's text, or its files in another order, is not noticed.
