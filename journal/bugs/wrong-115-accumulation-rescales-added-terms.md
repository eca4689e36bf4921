# WRONG 115: accumulation rescaled a term that the loop added

**Fixed.** Found by an independent test of the Python client, and one of the connectors.

## How it showed

A penalty was applied 0.2 to 1.8 times, and a z-loss was missing from the run's curve.

## Cause

Only the model's loss was reweighed, and the whole gradient was then scaled back.

## Fix

Each batch's whole gradient and whole loss are reweighed. The correction waits beside `.grad` until the step. See [the design](../batch-weights.md).

## Tests

`python/tests/test_loops.py`, the cases `added terms`.

## Cost, and what is left

If the counts differ, the correction takes 4 bytes for each trained parameter.
