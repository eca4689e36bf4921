# HANG 11: LAMB ended a run once a tensor had had no gradient for 900 epochs

**Fixed.** A tensor that has no gradient moves no faster than under AdamW, and a direction that has all but died away counts as zero.

## How it showed

The review of b89677d found it.
With no weight decay for a tensor, and its gradient exactly zero, the run stuck at epoch 918: "cannot take a step".

## Cause

The first moment became subnormal, the trust ratio passed 1e41, and the rate was infinite in `f32`.

## Fix

The ratio is 1 if the direction's squared length is below 1e-50. That was not enough at a `beta1` of 0.99 and a rate of 0.01: LAMB moved the idle tensor by a hundredth of
its length for thousands of steps, until it overflowed. So the ratio is also at most 1 in a step in which the tensor's whole gradient is zero.
And weights count toward the ratio only up to a root mean square of 10, so that no gradient can make them grow faster than linearly.

## Tests

`lamb_goes_on_when_a_tensor_without_weight_decay_has_long_had_no_gradient` and `lamb_goes_on_when_an_idle_tensor_has_a_high_rate_and_a_long_memory`, in `crates/tensor/tests/optimizers.rs`.

## Cost

Such a tensor's steps have other bits than before, and differ from LAMB as published. So do those of a tensor whose weights are over that bound. A journal that has such a step
from an older version cannot be replayed. The pinned hashes are unchanged.

## Attacks

An idle tensor took 20,000 steps in 120 settings: epsilon from 1e-30 to 1e-6, `beta1` of 0, 0.9 and 0.99, weights from 0 to 10,000, with weight decay and without.
Only those with `beta1` 0.99, a rate of 0.01 and no decay failed, before the ratio was bounded.

A rotating codec broke the second fix. It spreads its noise over a block of 256 values, so an idle tensor that shares one with a busy tensor never has a gradient of zero.
It overflowed at step 14,324. Hence the bound on the weights: `lamb_goes_on_when_an_idle_tensor_gets_its_neighbours_noise_from_the_codec` failed before it. [Exact zeros now stay zero](../unused-rows.md), and the bound remains.
