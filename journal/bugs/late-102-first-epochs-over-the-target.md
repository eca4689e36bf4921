# LATE 102: the first epochs can be half over the target

**Open.** No fix has been tried.

## How it showed

An independent test of the connectors found it at 31daad28.
With a target of 24, a quick trainer's first two epochs had 36 samples, where 30 are allowed.

## Cause

Not traced. With the first epochs' equal shares, one peer's third contribution seems not to be trimmed.

## Tests

[Its script](../../outside/bugs/open/late_102_first_epochs_are_half_over_the_target.py) is expected to fail.

## What is left

Trace it.
