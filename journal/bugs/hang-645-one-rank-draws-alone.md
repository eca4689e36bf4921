# HANG 645: a job hung if one rank alone looked at a training batch

**Fixed.** That rank raises after some 25 seconds, and says why.

## How it showed

An independent test of the clients found it at aca1f257, with a script (`outside/bugs/open/hang_645_one_ranks_look_at_the_loader_hangs_the_job.py` at c82c81d5).
Rank 0 called `next(iter(loader))` to log a batch. The job then hung, under each of the three connectors.

## Cause

Ranks draw their batches together. The other rank was waiting for rank 0 in one of the framework's collective calls.

## Fix

A thread on each rank tells the others how many collective calls it has begun since they last met. A rank that waits for a meeting raises once another has been ahead of it for 20 seconds. One that is only slow is waited for as before.

## Tests

`test_a_batch_that_one_rank_draws_alone_is_refused`, in `python/tests/test_distributed.py`.

## Cost

The look is refused, though the frameworks allow it. Only calls in the job's default group are counted.
