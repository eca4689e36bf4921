# WRONG 121: a padded loss of one's own weighed by rows

**Fixed.** Found by an independent test of the connectors.

## How it showed

Updates were up to 88% off, with no warning, and no connector took a weight.

## Cause

Only losses that a module returned were counted.

## Fix

Any cross-entropy is counted. Another mean is refused once its count is seen not to follow the rows. Connectors have `swarm.weigh(N)`. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases `own loss`, `own sum`, `class weights` and `stated`.

## Cost, and what is left

That refusal takes two batches with as many rows, so the first has been handed in by then.
