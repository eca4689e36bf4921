# WRONG 114: compiling or checkpointing made padding count

**Fixed.** Found by an independent test of the Python client.

## How it showed

With `ignore_index=0` a compiled volunteer's row weighed 64, and another's 17.

## Cause

Where autograd hid the loss, every label that was not negative was counted.

## Fix

Compiled code reports the counts of its own reductions. Under a checkpoint, the labels that get a gradient are counted. A fused loss is believed only of a causal class, and otherwise refused. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases `bytes` and `checkpointed`.

## Cost, and what is left

A graph with a loss in it is not kept in PyTorch's cache of traced graphs.
