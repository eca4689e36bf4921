# WRONG 2353: an old checkpoint's averaged tensors replaced the swarm's

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

A volunteer loaded a checkpoint between making the `Optimizer` and `minimize`. Its parameters were restored, but its old target network became everybody's.

## Cause

`_begin` noted the changed buffers to hand them in, and did not forget them when it found an edit, as the check after a batch does.

## Fix

It forgets them too.

## Cost

A buffer that the loop sets in the same pause as it edits or casts the model is restored with it.

## Test

In `python/tests/test_odd_programs.py`: `test_averaged_tensors_that_came_with_a_checkpoint_are_restored_with_its_parameters`.
