# HANG 108: legal, very large batches stall the run

**Fixed.** From version 3002 on, the limit allows for every batch that the package does.

## How it showed

An independent test of the step found it at 31daad28.
With batches of 512 and gradients of a fifth of `gradient_limit`, a target of 16 ended all epochs.

## Cause

`Charter::limit_for` believes only four targets' worth of samples, while Python checks against the whole limit.

## Fix

`limit_for` believes a target's worth of samples and the largest legal batch. The batches of a sum that is refused all the same count as `too_large` or `not_finite`, at once.

## Tests

`the_largest_batch_that_a_loop_may_give_can_be_at_the_limit` and `the_batches_of_a_sum_that_is_over_the_limit_are_dropped_as_too_large`, in `crates/protocol/src/tests`.

## Cost

A member that lies about its samples is believed for five targets and not four, and for more where the target is under 256 or has been lowered.
