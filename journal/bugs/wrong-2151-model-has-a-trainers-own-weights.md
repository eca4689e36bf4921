# WRONG 2151: under local steps, a saved or evaluated model was a trainer's own, or a mix

**Fixed.** Independent tests of the clients and of public models, each by a model, found it.

## How it showed

`epoch` and `state_hash` named the swarm's state, and the model had other weights:

- through `parameters()`, a compiled call, or a method such as `model.forward(x)`;
- after the loop had evaluated other weights, after `train()` or `fit()`, and after `close()` from another thread;
- after Ctrl-C, in 13 to 17 of 300 saved files, with some tensors of each set;
- in a loader's forked worker, where they were mostly zeros.

## Cause

The model kept the trainer's own weights between batches. Hooks put the state in, but only for some ways of reading, and could be taken off, interrupted, or run in a child that had no state.

## Fix

The hooks are gone, and [the state is put back after every batch](../own-weights.md). That page has the cost. If the copying is interrupted, it is done again where no signal's handler can run.

## Tests

In `python/tests/test_local_steps.py`: `between_batches_the_model_has_the_swarms_state_and_no_hooks`, `ctrl_c_while_the_weights_are_exchanged_leaves_the_swarms_state_and_costs_one_batch` and `close_from_another_thread_in_mid_batch_leaves_the_swarms_state_at_once`.
`test_local_steps_elsewhere.py` looks in Lightning's hooks and on two ranks.
