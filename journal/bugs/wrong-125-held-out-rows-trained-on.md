# WRONG 125: a sampler that kept rows out was replaced

**Fixed.** Found by an independent test of the connectors.

## How it showed

With `RandomSampler(range(300))` over 400 rows, 47 of 240 sealed rows were held-out ones.

## Cause

Only the sampler's type was looked at, and under transformers' `Trainer` not even that.

## Fix

All three connectors refuse a sampler unless it is a stock one over all of the data set's rows.

## Tests

`python/tests/test_users_parts.py`, `test_a_loader_that_keeps_rows_out_or_changes_batches_is_refused`.

## Cost, and what is left

A `Trainer` subclass with a sampler of its own is now refused. transformers' own groupings by length are accepted, and their order is still lost.
