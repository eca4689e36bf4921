# LOST 14: a large model had nothing older than two hours to roll back to

**Fixed.** The past floors that fit a holder's budget are spread over the run's life.

## How it showed

The review of b89677d found it.
By reading: at 400M parameters three states fit in `--history`, and they were the newest three past floors, 40 to 120 minutes old.

## Cause

`worth_keeping` took the newest that fit. Taking others would not have been enough: which past floor an anchor dropped next could not be
foreseen, and a holder can keep only what it still has.

## Fix

Each floor has a level, the highest `n` for which a multiple of `2^n` updates was reached since the floor before. An anchor names the
newest past floor of each level, so one of a high level is known from the start to be named for long. A holder keeps those of the
highest levels. With room for three, the oldest is at least a quarter of the run back, at every moment.

## Tests

`three_rollback_targets_stay_spread_over_the_runs_life_as_it_grows` in `storage/tests.rs` follows one holder through 200 checkpoints.

## Cost

A holder with little room has no recent target, so a rollback can give up a large part of the run even if the damage is noticed at once. A larger `--history`
on one holder adds the recent ones. With room for only one, that one is sometimes new. A peer that became a holder late has only what it has stored since.

## Attacks

Floors that come unevenly, with gaps of one to twelve checkpoints in four patterns, did not break it: the oldest of three targets
stayed a quarter of the run back (`the_oldest_of_three_rollback_targets…`).
