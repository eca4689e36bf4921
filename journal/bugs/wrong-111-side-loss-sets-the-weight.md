# WRONG 111: a side loss set the whole batch's weight

**Fixed.** Found by an independent test of the Python client.

## How it showed

A submodule with `targets` got a tenth of the rows. A batch without such a row weighed 0, and updates were up to 318% off.

## Cause

Any submodule's count was taken for the batch's.

## Fix

All terms of the loss are read, and a sum counts by what it was divided by. If the terms' counts do not keep their proportions, a batch weighs at least its rows. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases `side loss`; `python/tests/test_weighing.py`, `test_a_cross_entropy_over_a_few_rows_does_not_cost_the_others_their_term`.

## Cost, and what is left

No weight makes means over different counts exact. They train, with a warning.
