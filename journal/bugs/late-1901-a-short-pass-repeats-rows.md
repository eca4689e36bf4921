# LATE 1901: a short pass repeats a little more than the guide says

**Open.** It costs a little compute. No row counts twice in an epoch.

**What a user can do.** Use more than 100 targets of rows.

## How it showed

[The guide](../../docs/python.md#rows) says that 98% or more of a pass's rows are distinct, from 100 targets on. In `short-passes` of [the check from outside](../../outside/README.md), with seed 19016, 6,268 of the first 6,400 were: 97.9%.
That case has exactly 100 targets and eight trainers, of whom some are killed, frozen or cut off every few seconds.

## Cause

Not traced. All repeats came in the last five epochs, so the next pass probably began while some rows were still leased to peers that had failed.

## Tests

**No test reproduces it.** The case shows it only now and then, since a seed does not fix the peers' timing.
