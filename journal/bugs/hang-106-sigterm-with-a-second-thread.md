# HANG 106: SIGTERM never ended a program with a second thread

**Fixed.** Found by an independent test of the Python client.

## How it showed

30 s after the signal the loop had stopped, and the peer was still in the run.

## Cause

The handler raised `SystemExit`, and the peer was closed only after Python had joined every thread.

## Fix

The peer leaves before the threads are joined. They then have 5 s, and the process ends.

## Tests

`test_sigterm_makes_the_peer_leave_and_ends_the_program_in_spite_of` in `python/tests/test_process.py`.

## Cost, and what is left

If threads are still there by then, the program's `atexit` functions do not run, as under the signal alone.
