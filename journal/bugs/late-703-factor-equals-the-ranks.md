# LATE 703: a loss was refused if a factor in it equalled the number of ranks

**Fixed.** The ranks compare their divisors.

## How it showed

An independent test of the fixes to batch weights found it, before any release had it.
Two ranks each doubled a masked mean of their own, as distillation multiplies by its temperature's square. The first step was refused. So was a `Trainer` with its own `compute_loss` and two passes for each batch.

## Cause

A mask hides how many values a sum has, so one rank could not tell its own count from that of all.

## Fix

Divisors that differ between ranks are their own. A `Trainer`'s factor is looked for over its batches, not its passes.

## Tests

`test_a_sound_job_is_not_refused`, in `python/tests/test_distributed.py`, which failed before.

## Cost

Such steps are dropped until the divisors have differed, and the fifth is refused. So a mask of a fixed size, with that factor, needs `weight`.
