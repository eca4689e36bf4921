# WRONG 402: a checkpoint that Lightning evaluated was told as the swarm's state

**Fixed.** Found by an independent test of the connectors.

## How it showed

After `validate(ckpt_path="best")` the model was an old checkpoint, and `swarm.epoch` and `state_hash` still named epoch 8.

## Cause

The fix of [WRONG 267](wrong-267-best-model-told-as-the-state.md) covered only transformers.

## Fix

The parameters are also compared when `validate`, `test` or `predict` has loaded a checkpoint. If they differ, `epoch`, `state_hash` and `report_held_out_loss` raise until `swarm.restore()` or the next `fit`.

## Tests

`python/tests/test_users_parts.py`, `test_a_checkpoint_that_lightning_evaluates_is_not_told_as_the_swarms_state`.

## Cost, and what is left

A program that reads `swarm.epoch` after such an evaluation must call `restore()` first. Weights that a program or a callback writes after the last step are not noticed.
