# HANG 105: an interrupt or a failure on one rank hung the others

**Fixed.** Found by an independent test of the connectors.

## How it showed

Ctrl-C in a paused run reached only rank 0. A wrong base on rank 1 hung the job, and nothing was said of it.

## Cause

Ranks waited for each other in collective calls, which cannot be interrupted. Only rank 0's `Exception`s were passed on, and a failed load made its collective calls again.

## Fix

Ranks meet at a barrier whose wait can be interrupted (`meetings.py`). One value in the job's store decides whether a meeting is held, or called off for an exception that the others then raise. A meeting that is held runs with signals put off. Each rank says what it has come for, so ranks that are out of step find each other again. A load makes no collective call, and a rank that has missed a turn's start hands in nothing.

Only passing `KeyboardInterrupt` on would not do: in a running job, one rank gets it in its own code while another already waits.

## Tests

`python/tests/test_distributed.py`, the cases `with_mishaps`, `with_a_failed_load` and `with_an_interrupted_wait`.

## Cost, and what is left

A batch takes three meetings, each with a barrier and a round trip to the store. NCCL has not been tried.
An exception in the loop's own code is not passed on: the others wait until that rank comes back or exits, or until they are interrupted. While rank 0 waits for the swarm, it hears of another rank's exception only afterwards.
