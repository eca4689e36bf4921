# WRONG 117: after a second `Optimizer`, accumulated steps had a random scale

**Fixed.** Found by an independent test of the Python client.

## How it showed

A program joined again without `close()`, and updates were up to 298% off.

## Cause

The first optimizer's hooks went on rewriting gradients.

## Fix

Hooks only read. A gradient changes only in the `step()` that hands it in. See [the design](../batch-weights.md).

## Tests

`python/tests/test_weighing.py`, `test_the_hooks_of_an_optimizer_that_was_never_closed_change_nothing`.
