# LATE 101: a swap of weights that is undone exactly drops sound batches

**Open.** No fix has been tried.

## How it showed

An independent test of the Python package found it at 31daad28.
A loop validated with averaged weights, and put the run's back before it stepped. Six batches were dropped, as if it had changed the parameters.

## Cause

The sums compare the parameters on their own thread, whenever a contribution is cut.

## Tests

[Its script](../../outside/bugs/open/late_101_validating_averaged_weights_drops_sound_batches.py) is expected to fail.

## What is left

Ignore a write that came after the sum's last batch.
