# WRONG 380: a buffer that batches overwrite with samples was averaged

**Fixed.** In a run that begins at version 3003, the first batch that changes an unlisted buffer outside a norm layer is refused.

## The fix

No rule could tell samples from a statistic by their values, so the organiser says which they are. A stored run keeps its arithmetic: its buffers stay averaged, and its queues stay each peer's own.

The tests are `test_a_buffer_that_batches_overwrite_is_refused_at_the_first` and `test_but_stays_averaged_in_an_older_run`, in `python/tests/test_buffers.py`.

The rest of this page is about the code at c82c81d5, which has been deleted.

## How it showed

The guides had admitted it. A queue that one batch overwrites whole, or a pool whose rows are replaced at random, became the mean of many batches' samples, with no warning.

## Cause

Whatever changed and was not recognised as a queue was taken for a statistic.

## Fix

`python/swarmstep/overwrites.py` keeps sums over the batches. A buffer is refused if successive batches write unrelated values, and the share of the old values that they keep is under a half by four standard deviations.
A moving average keeps more, a counter keeps all, and a statistic that is replaced is much the same after each batch.
While the old rows are all alike, as zeros are, no share can be measured.

`unshared_buffers` leaves it to each peer. `averaged` keeps the mean, and the charter now says which buffers the organiser listed there. That lifts the refusal of a memory bank too.

## Tests

`test_a_buffer_that_batches_overwrite_with_samples_is_refused` and `test_statistics_are_not_taken_for_samples`, in `python/tests/test_buffers.py`.
`test_a_pool_that_begins_as_zeros_is_refused_before_an_epoch_has_averaged_it` is expected to fail.

## Cost, and what is left

A buffer that begins as zeros looks exactly like a moving average of noise until an epoch has put values into it, so its first epochs are averaged. With eight batches an epoch, one of 32 by 16 values was refused after a median of 54 batches. One of which a batch changes under 16 values is never refused.
Every batch of the first epoch overwrites a cumulative mean too. It is accepted if a buffer beside it counts the samples (`test_nor_is_a_mean_over_all_samples_so_far`). A count of batches looks like a flag, so with that it must be listed.
A codebook that the first batch fills stays refused on purpose: the mean of many batches' samples would be a collapsed one. The error says to run a batch before `save_weights`. Each changed buffer outside a norm layer costs a few more passes on the processor.

## Attacks

An independent test tried 33 kinds of buffer. A first draft refused at once whatever began as zeros and had a row for each sample. That took three sound moving averages, and was taken out. The draft also averaged a recognised queue that a pattern under `averaged` matched.
