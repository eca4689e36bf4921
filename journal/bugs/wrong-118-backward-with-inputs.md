# WRONG 118: `backward(inputs=...)` accumulated a mean of means

**Fixed.** Found by an independent test of the Python client.

## How it showed

Updates were 49% to 75% off.

## Cause

Such a pass was taken for one of `autograd.grad`.

## Fix

A pass is told by whether it adds to `.grad`. Batches that a loop adds up from `autograd.grad` are refused if they would be a mean of means. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases with `with_inputs`.
