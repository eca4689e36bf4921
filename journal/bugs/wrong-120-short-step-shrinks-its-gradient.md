# WRONG 120: a short step counted in full, with a part of its gradient

**Fixed.** Found by an independent test of the connectors.

## How it showed

After `skip()`, or at Lightning's `limit_train_batches`, updates were 30% off.

## Cause

The framework divided each of k losses by N.

## Fix

The connectors tell the optimizer their divisor, and it multiplies gradient and loss by N / k. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases with `with_short_steps`.
