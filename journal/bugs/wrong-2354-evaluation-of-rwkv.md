# WRONG 2354: under local steps, a batch after an evaluation of RWKV lacked the trainer's own weights

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

RWKV halves some weights for an evaluation, and doubles them in the next training pass. The trainer's steps before it were lost, and their batches were still sealed.

## Cause

The own weights are not put into a model that has an edit, since the edit is found after the batch. This batch took the edit back. Once [the own weights had memory of their own](../own-weights.md) no step was lost, but that one gradient was still computed at the swarm's state.

## Fix

The loss is first called on other rows, as for a check. If that takes the edit back, the own weights go in. Dropping the batch was not chosen: a loop that evaluates after each would count none.

## Cost

One more batch after each edit.

## Test

In `python/tests/test_odd_programs.py`: `test_a_batch_that_takes_an_evaluations_edit_back_has_the_trainers_own_weights`.
