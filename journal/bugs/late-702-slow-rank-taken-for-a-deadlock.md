# LATE 702: a slow rank that had sent more than another was taken for a deadlock

**Fixed.** It is waited for.

## How it showed

An independent test of the fixes to batch weights found it, before any release had it.
Three ranks called `monitored_barrier()`, and rank 0 then took 28 seconds over its step. The others raised.

## Cause

Gloo counts sends and receives among its calls, so ranks that are level have different counts.

## Fix

With Gloo, a rank tells its count only while one of its threads is in `torch.distributed` or `torch.nn.parallel`.

## Tests

`test_a_sound_job_is_not_refused`, in `python/tests/test_distributed.py`, which failed before.

## Cost

A rank that draws alone is not refused if the other waits in the loop's own `work.wait()`.
