# WRONG 147: `export --follow` says that a resumed run has ended

**Fixed.** It goes by the peers' word on the anchored head.

## How it showed

An independent test of the organiser's tools found it. After `--end` and `--resume`, it wrote the checkpoint of the end, said that the run had ended, and exited with 0.

## Cause

It went by the checkpoint's own seal. After a rollback to such a checkpoint, peers also told visitors of an end that their amendments had lifted.

## Fix

The run has ended when the survey is complete, and every peer in reach that has a state says so of the anchored head. A peer tells of no halt while it has an amendment that its seal lacks.
Peers may all leave during the last download, so their last word stands if none answers after it.

## Tests

`a_follower_goes_on_past_the_checkpoint_at_which_a_resumed_run_had_ended` in crates/cli/tests/organiser/amendments.rs.

## What is left

If the only peers in reach have all missed the resume, their word is taken.
