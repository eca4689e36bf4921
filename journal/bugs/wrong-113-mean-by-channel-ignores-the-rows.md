# WRONG 113: a mean in two stages ignored the batch size

**Fixed.** Found by an independent test of the Python client.

## How it showed

With `errors.mean(0).mean()`, batches of 2 and 32 rows weighed the same.

## Cause

The size of the last mean was taken, though the rows had been reduced before it.

## Fix

A mean of values that were reduced before weighs by rows. It is refused if its count does not follow them. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases `by channel`.
