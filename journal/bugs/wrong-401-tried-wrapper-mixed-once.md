# WRONG 401: a DDP wrapper that had been tried out still mixed one gradient

**Fixed.** Found by an independent test of the connectors.

## How it showed

A program called its wrapped model once, and then made the `DistributedOptimizer`. With accumulation the first update was 5% to 6% off. If one rank skipped its first batch, the job hung.

## Cause

A forward pass readies the wrapper's reducer for the next backward pass. Only later forward passes were kept from doing that.

## Fix

The optimizer resets the reducer of each wrapper that exists already.

## Tests

`python/tests/test_distributed.py`, the case `with_a_wrapper_that_was_tried_out`.

## Cost, and what is left

It uses one more private method of PyTorch.
