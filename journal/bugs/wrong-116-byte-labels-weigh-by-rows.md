# WRONG 116: labels in uint8 weighed by rows

**Fixed.** Found by an independent test of the Python client.

## How it showed

A segmentation model's updates were 26% to 60% off.

## Cause

Only three integer types were taken for labels.

## Fix

The cross-entropy's own labels are counted, whatever the model was given. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases `bytes`.
