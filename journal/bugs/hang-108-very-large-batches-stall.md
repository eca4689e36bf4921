# HANG 108: legal, very large batches stall the run

**Open.** No fix has been tried.

## How it showed

An independent test of the step found it at 31daad28.
With batches of 512 and gradients of a fifth of `gradient_limit`, a target of 16 ended all epochs.

## Cause

`Charter::limit_for` believes only four targets' worth of samples, while Python checks against the whole limit.

## Tests

[Its script](../../outside/bugs/open/hang_108_batches_of_over_four_targets_are_refused_under_the_limit.py) is expected to fail.

## What is left

Believe as many samples as the package allows in a batch, and a target more.
