# HANG 109: Lightning raised if it started after the run's end

**Fixed.** Found by an independent test of the connectors.

## How it showed

`fit()` went through a hundred empty passes and raised `RunEndedError`. With `min_steps` a running volunteer did so too.

## Cause

The connector looked for the end only after a batch, and Lightning's minimums outrank `should_stop`.

## Fix

It also looks when training starts, and lifts the minimums once it is done.

## Tests

`python/tests/test_users_parts.py`, `test_lightning_stops_at_the_runs_end_whatever_its_minimums_and_if_it_starts_after_it`.

## Cost, and what is left

The minimums stay lifted for a later `fit()` of that `Trainer`.
