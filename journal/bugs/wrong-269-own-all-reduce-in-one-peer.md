# WRONG 269: `DistributedOptimizer` did not notice a loop's own `all_reduce`

**Fixed.** Found by an independent test of the connectors.

## How it showed

It was a lead, which a test confirmed: a loop that summed its ranks' gradients trained on with no error.

## Cause

Only ranks that are each a peer compared their gradients.

## Fix

Ranks compare hashes of their gradients until they have differed once. The first step with equal ones is dropped, and the second raises.
That missed a loop that reduces only some tensors, or begins to later. So an `all_reduce` of a gradient's memory now raises by itself.

## Tests

`python/tests/test_distributed.py`, the cases `with_an_own_all_reduce` and `with_a_late_all_reduce_of_one_tensor`.

## Cost, and what is left

The first step hashes its gradient. Each `all_reduce` looks at every parameter. One of a copy, which is then written back, is an edit of the gradient like any other ([WRONG 60](wrong-60-loops-that-differ-from-one-process.md)).
