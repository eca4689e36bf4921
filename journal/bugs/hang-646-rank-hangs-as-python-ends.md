# HANG 646: after SIGTERM to `torchrun`, rank 0 often never exited

**Fixed.** Collecting garbage calls no meeting off.

## How it showed

An independent test of the clients found it at aca1f257, with a script (`outside/bugs/open/hang_646_sigterm_to_torchrun_hangs_rank_0.py` at c82c81d5).
In three of nine tries rank 0 was still there after 20 seconds, though its peer had left.

## Cause

The signal's exception came just as a `with` block ended, so that block's generator stayed suspended. Python closed it as it ended. That counted as an error to tell the other ranks of, which takes a thread that could no longer run.

## Fix

`Meetings.sharing_errors` lets `GeneratorExit` pass.

## Tests

`test_collecting_garbage_calls_no_meeting_off`, in `python/tests/test_distributed.py`, which failed before.

## Cost

None.
