# WRONG 641: batches counted though `zero_grad()` had cleared their gradients

**Fixed.** Their step is dropped.

## How it showed

An independent test of the clients found it at aca1f257, with a script (`outside/bugs/open/wrong_641_zero_grad_then_skip_counts_rows_with_no_gradient.py` at c82c81d5).
A loop that accumulated three batches handled a bad one with `zero_grad()` and `skip()`. The batches before it still counted, and updates were up to 74% off.

## Cause

Only an interrupt told the sampler that gradients were gone.

## Fix

Each backward pass notes the loop's latest batch. A step is dropped if a pass after its first batch was cleared, and the loop then went on to another batch. One that makes its passes again, or puts the gradients back, counts as before.

## Tests

`test_batches_whose_gradients_were_cleared_beside_a_skip_do_not_count`, in `python/tests/test_accumulation.py`, which failed before, and `test_they_do_if_their_passes_are_made_again`.

## Cost

The step's later batches are lost too. After five such steps in a row, `step()` warns.
