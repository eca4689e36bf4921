# WRONG 233: a cool-down that is planned in a pause ends the run at its full rate

**Fixed.** A cool-down counts from its onset, as in [WRONG 143](wrong-143-late-cool-down.md).

## How it showed

A second independent test of the organiser's tools found it. `--cool-down 20 --from 47` was signed while the run was paused at 17. It ended at 46.

## Cause

The command counted no updates up to `--from` in a halted run.

## Fix

It counts them now, which matters for what it shows, and for runs at version 3000.

## Tests

`so_has_one_that_is_planned_during_a_pause` in crates/cli/src/amend/tests.rs.
