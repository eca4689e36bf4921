# WRONG 705: a short step's loss was scaled up though it was the mean

**Fixed.** Only a sum of divided losses is scaled up.

## How it showed

An independent test of the fixes to batch weights found it, before any release had it.
A loop divided each loss by 4, and gave `step()` its batches' mean. With short steps the sealed loss was 5.5 for 3.46. The updates were right.

## Cause

The fix of [WRONG 643](wrong-643-short-steps-shrink.md) scaled the loss with the gradient.

## Fix

The loss is compared with the sum of those that were differentiated.

## Tests

`test_a_short_steps_loss_may_be_its_mean_or_the_sum_of_its_divided_losses`, in `python/tests/test_accumulation.py`, which failed before.

## Cost

None.
