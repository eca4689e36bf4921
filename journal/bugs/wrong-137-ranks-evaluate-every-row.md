# WRONG 137: every rank evaluated every row

**Fixed.** Found by an independent test of the connectors.

## How it showed

Under Lightning a logged sum over 40 validation rows was 80.

## Cause

The connector turned `use_distributed_sampler` off for all loaders.

## Fix

Only the swarm's loader is exempt.

## Tests

`python/tests/test_distributed.py`, the case `with_two_fits`.

## Cost, and what is left

Each rank's `predict()` now returns its share, as in Lightning itself.
