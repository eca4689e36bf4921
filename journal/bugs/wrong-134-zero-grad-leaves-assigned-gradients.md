# WRONG 134: `zero_grad(set_to_none=False)` left a loop's own gradients

**Fixed.** Found by an independent test of the Python client.

## How it showed

A loop added to `.grad` tensors of its own. Every batch counted again in each later epoch, and updates were 870% off.

## Cause

`step()` sets such a tensor aside, since it may be a constant, and `zero_grad` did the same.

## Fix

The optimizer's and the model's `zero_grad(set_to_none=False)` zero it, as in PyTorch.

## Tests

`test_zero_grad_clears_such_a_tensor_if_it_is_told_to_keep_the_tensors` in `python/tests/test_gradients.py`.
