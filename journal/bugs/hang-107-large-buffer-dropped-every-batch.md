# HANG 107: one large value in a buffer dropped every batch

**Fixed.** Found by an independent test of the step.

## How it showed

With a running maximum that began at `finfo.min`, every batch was `too_large`, and the run stayed at epoch 0.

## Cause

Buffers are held to `gradient_limit` after a factor of 2^-40, so no value beyond 1.1e16 can be handed in.

## Fix

`save_weights` treats such a value as an infinity, and leaves the buffer to each peer. If a run averages it all the same, the first step that changes it raises, and names it.

## Tests

`python/tests/test_buffers.py`, `test_a_buffer_that_begins_at_the_lowest_float_is_left_to_each_peer` and the next.
