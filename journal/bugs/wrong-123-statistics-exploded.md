# WRONG 123: running statistics exploded

**Fixed.** Found by an independent test of the step.

## How it showed

With InstanceNorm and four batches to a step, `running_mean` swung to -1e15, was saved so, and stopped the run.

## Cause

With no counter in the run, a layer was taken to have run once. The change of four calls was extrapolated as that of one.

## Fix

A forward hook counts the calls of each layer that has no counter in the run. If it has seen none, nothing is extrapolated.

## Tests

`python/tests/test_buffers.py`, `test_statistics_that_a_step_updates_several_times_settle_with_no_count_in_the_run`.

## Cost, and what is left

It costs one addition for each call of such a layer. One that is called through `forward` directly advances by one step's updates an epoch.
