# WRONG 2150: under local steps, weights that were only evaluated reached the swarm's state

**Fixed.** An independent test of the clients, by a model, found it.

## How it showed

Rows of a table that no batch used moved toward weights that the loop had put in the model for a while. There was no warning.

| the loop | what was sent |
| --- | --- |
| swapped other weights in while its sum was cut, before its first step of the epoch | the way to them, for those batches' share |
| put its own back by `.data = ...`, and called `restore()` | the whole way to them |
| changed parameters on rank 0 alone | the whole change |
| changed a parameter in mid-epoch | The epoch's batches were dropped, and still moved it through the first moments |

## Cause

The model's memory was the trainer's own weights, so whatever lay there at a step or a cut counted as its movement.

## Fix

[The own weights have memory of their own](../own-weights.md), which also has the cost. An edit no longer touches them. Where they are lost all the same, the first moments go with them.

## Tests

In `python/tests/test_local_steps.py`: `other_weights_that_are_evaluated_during_a_cut_never_reach_the_run`, `an_edit_costs_one_batch_and_never_reaches_the_run` and `batches_whose_own_weights_are_lost_move_nothing`.
In `test_local_steps_elsewhere.py`: `two_ranks_take_the_references_steps_together`.
