# WRONG 124: a `Trainer` with its own `create_optimizer` trained alone

**Fixed.** Found by an independent test of the connectors.

## How it showed

It joined, took 600 steps with its own AdamW, and returned. No epoch closed, and nothing warned.

## Cause

The connector only overrode `create_optimizer`, `create_scheduler` and `get_train_dataloader`, so a subclass's overrides won.

## Fix

While `train()` runs, the connector's three methods are set on the object itself. They call the user's, check what those make, and put the run's in its place.

## Tests

`python/tests/test_users_parts.py`, `test_a_trainer_that_makes_its_own_optimizer_and_loader_trains_for_the_run`.

## Cost, and what is left

It relies on transformers' private `_inner_training_loop`.
