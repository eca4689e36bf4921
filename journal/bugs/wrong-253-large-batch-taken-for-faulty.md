# WRONG 253: a large batch was taken for faulty by its buffer

**Fixed.** Found by an independent test of the clients and connectors.

## How it showed

A volunteer with batches of 256, beside three with 4, counted in 0 of 10 epochs. A buffer held the tokens for each expert.

## Cause

Every float buffer's growth was multiplied into the gradient's norm, though a sum over the batch grows with the batch.

## Fix

Outside norm layers, growth counts only beyond the batch's number of samples.

## Tests

`python/tests/test_buffers.py`, `test_a_sum_over_the_batch_is_no_garbage_at_any_batch_size`.

## Cost, and what is left

Garbage in such a buffer must be larger by that factor to be left out.
