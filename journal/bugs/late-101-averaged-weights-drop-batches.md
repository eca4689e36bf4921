# LATE 101: a swap of weights that is undone exactly drops sound batches

**Fixed.**

## How it showed

An independent test of the Python package found it at 31daad28.
A loop validated with averaged weights, and put the run's back before it stepped. Six batches were dropped, as if it had changed the parameters.

## Cause

The sums compare the parameters on their own thread, whenever a contribution is cut.

## Fix

A write that was counted after the last step cannot have touched the sum. The thread then goes by the samples that the steps took, and the next step compares all values. Assigning to `.data` counts as a write.

## Tests

`python/tests/test_swapped_weights.py`.

## Cost, and what is left

Such a sum has no full comparison, so it counts even if a small edit through an alias from before the optimizer has touched it ([WRONG 60](wrong-60-loops-that-differ-from-one-process.md)).
PyTorch counts a write when it has ended. A whole comparison that falls within the swap's first write still drops the sum.
