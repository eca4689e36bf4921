# WRONG 267: the best checkpoint was told as the swarm's state

**Fixed.** Found by an independent test of the connectors.

## How it showed

After `load_best_model_at_end`, `swarm.epoch` was 5, and the model was an older one.

## Cause

Nothing looked at the parameters after the last step.

## Fix

They are compared after that load. If they differ, `epoch`, `state_hash` and `report_held_out_loss` raise until `swarm.restore()` or the next `train()`.

## Tests

`python/tests/test_users_parts.py`, `test_the_best_checkpoint_is_not_told_as_the_swarms_state`.

## Cost, and what is left

A program that prints `swarm.epoch` after such a training must call `restore()` first. Weights that a program loads itself after its last step are not noticed.
