# HANG 111: `export --follow` waits for ever if the last state is unsaved

**Fixed.** It says so, names `--newest`, and exits with 2.

## How it showed

An independent test of the organiser's tools found it. A run of two peers ended. Two minutes later the command was still running, and had printed nothing.

## Cause

It ended only on a saved last checkpoint, and never noticed that the swarm had gone.

## Fix

Once the run has ended it waits as long as the peers do for the saving, or 4 s with fewer than three voters. It also says when the peers have gone out of reach.

## Tests

`a_small_run_ends_its_follower_and_is_resumed_only_with_its_amended_settings` in crates/cli/tests/organiser/amendments.rs.
