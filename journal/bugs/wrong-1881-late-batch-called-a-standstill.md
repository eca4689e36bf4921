# WRONG 1881: one late batch was called a standstill

**Fixed.** A tester who followed the README on a processor was told in each epoch that no trainer was handing in sound batches. Its own were all counted.

## Cause

A trainer whose batch is overdue drops out of the forecast for a moment. The warning took a minute with no new epoch, and no forecast just now. So in any epoch of over a minute, one late batch raised it.
On a real peer with epochs of 90 s, a batch of 8 s in place of 1.4 showed that.

## Fix

There must have been no forecast for the whole minute. `a_late_batch_in_a_long_epoch_is_no_standstill_and_a_trainer_that_has_gone_is`, in `crates/node/src/status/stalls.rs`, has both cases.
