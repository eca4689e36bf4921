# WRONG 269: `DistributedOptimizer` did not notice a loop's own `all_reduce`

**Fixed.** Found by an independent test of the connectors.

## How it showed

It was a lead, which a test confirmed: a loop that summed its ranks' gradients trained on with no error.

## Cause

Only ranks that are each a peer compared their gradients.

## Fix

Ranks compare hashes of their gradients until they have differed once. The first step with equal ones is dropped, and the second raises.

## Tests

`python/tests/test_distributed.py`, the case `with_an_own_all_reduce`.

## Cost, and what is left

The first step hashes its gradient. A loop that reduces only some tensors, or begins to do so later, is not noticed.
