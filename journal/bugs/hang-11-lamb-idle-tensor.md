# HANG 11: LAMB ended a run once a tensor had had no gradient for 900 epochs

**Fixed.** A direction that has all but died away counts as zero.

## How it showed

With no weight decay for a tensor, and its gradient exactly zero, the run stuck at epoch 918: "cannot take a step".

## Cause

The first moment became subnormal, the trust ratio passed 1e41, and the rate was infinite in `f32`.

## Fix

The ratio is 1 if the direction's squared length is below 1e-50.

## Tests

`lamb_goes_on_when_a_tensor_without_weight_decay_has_long_had_no_gradient` in `crates/tensor/tests/optimizers.rs`.

## Cost

Such a tensor's steps have other bits than before. The pinned hashes are unchanged.
