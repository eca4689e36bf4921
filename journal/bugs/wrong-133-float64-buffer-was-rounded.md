# WRONG 133: the constructor rounded a float64 buffer

**Fixed.** Found by an independent test of earlier leads.

## How it showed

A time origin of 1,700,000,060 with `persistent=False` became 1,700,000,000.

## Cause

`save_weights` cast such buffers to float32, so `init` never saw what was lost.

## Fix

One that float32 cannot hold exactly stays out of the run. Each peer keeps its own, and is told to build the same.

## Tests

`python/tests/test_buffers.py`, `test_an_unsaved_buffer_that_float32_cannot_hold_keeps_its_values`.
