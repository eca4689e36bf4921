# WRONG 127: a second `fit()` let DDP mix the ranks' gradients

**Fixed.** Found by an independent test of the connectors.

## How it showed

All updates of the second `fit()` were wrong, by up to 34%.

## Cause

Wrappers were looked for only before the first draw and the first step, and Lightning makes one for each `fit()`.

## Fix

PyTorch's hook for new submodules shows each wrapper of the model as it is made.

## Tests

`python/tests/test_distributed.py`, the cases `with_two_fits` and `with_new_wrappers`.

## Cost, and what is left

A wrapper stays without its averaging after `close()`.
