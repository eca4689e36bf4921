# WRONG 112: two tasks lost their coefficients

**Fixed.** Found by an independent test of the Python client.

## How it showed

With half a batch for each, a classifier got 0.06 of its step and a tagger 1.94.

## Cause

Losses whose rows added up were taken for an accumulation, and reweighed during `backward()`.

## Fix

Terms of one backward pass are never reweighed, and nor are passes of different objectives. `weight=` turns all reweighing off. See [the design](../batch-weights.md).

## Tests

`python/tests/test_weighing.py`, `test_two_tasks_on_the_halves_of_a_batch_keep_their_coefficients`.

## Cost, and what is left

Two tasks with the same head, in passes of their own that are weighed alike, cannot be told from an accumulation. They need `weight=`.
