# HANG 102: reading `estimated_stepping_batches` made the first step raise

**Fixed.** Found by an independent test of the connectors.

## How it showed

The first step raised "step() was told of 0 batches".

## Cause

That property sets the user's loader up before the run is joined, and Lightning kept it.

## Fix

At the join Lightning is made to ask for its loader again.

## Tests

`python/tests/test_users_parts.py`, `test_lightning_reloads_its_loader_and_may_ask_for_it_or_for_the_optimizer_at_any_time`.

## Cost, and what is left

`train_dataloader()` is then called twice.
