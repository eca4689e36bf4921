# WRONG 250: a buffer that the loop set once was taken back

**Fixed.** Found by an independent test of the clients and connectors.

## How it showed

A temperature that was set after an evaluation had its old value again, with no warning.

## Cause

The change rode on one batch, which was late, and `step()` restored the buffer.

## Fix

Batches that leave a buffer alone hand in its last change again, until the state's value moves. After 20 states it is given up, with a warning.

## Tests

`python/tests/test_buffers.py`, `test_a_buffer_that_is_set_once_reaches_the_run_though_its_batch_does_not`.

## Cost, and what is left

A buffer is still the mean over the batches that changed it. So a reset of one that every batch changes counts as one batch's, and another peer's change that comes first wins.
