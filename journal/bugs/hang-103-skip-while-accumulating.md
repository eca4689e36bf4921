# HANG 103: `skip()` while accumulating ended the loop

**Fixed.** Found by an independent test of the Python client.

## How it showed

`skip()` for the second of four batches raised `DataSetError`. So did the step after the guide's handler for Ctrl-C, and a resumed `StatefulDataLoader`. One rank's `skip()` in mid-step crashed a job under accelerate.

## Cause

`skip()` took the oldest batch and ended the turn, which is a collective call. An interrupted batch stayed in the count, and so did those that a resumed loader drew only to pass over them.

## Fix

In an accumulation `skip()` strikes the latest batch, and keeps the gradients and the turn. After an interrupt the next step may count the lost batches or not. The sampler has an empty `state_dict`, so a resumed loader draws none.

## Tests

`test_a_batch_may_be_skipped_in_the_middle_of_an_accumulation` and `test_a_handler_of_ctrl_c_need_only_clear_the_gradients` in `python/tests/test_optimizer.py`; `with_a_skip_in_mid_step` in `python/tests/test_distributed.py`.

## Cost, and what is left

If the skipped batch has had its backward pass, the whole step is dropped. Ranks must still draw equally many batches for each step.
