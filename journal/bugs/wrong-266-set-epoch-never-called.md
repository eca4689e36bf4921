# WRONG 266: a data set's `set_epoch` was never called

**Fixed.** Found by an independent test of the connectors.

## How it showed

In three passes under `Trainer` or accelerate, the data set stayed at its epoch 0.

## Cause

accelerate's loader makes that call, and the swarm's took its place.

## Fix

The swarm's loader counts passes and makes the call, under those two.

## Tests

`python/tests/test_users_parts.py`, `test_a_data_set_is_told_of_each_pass`.

## Cost, and what is left

None.
