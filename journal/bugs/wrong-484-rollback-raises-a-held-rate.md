# WRONG 484: a rollback changes the rate at which a cool-down was called off

**Narrowed.** `amend --decay none` signs that rate too.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. A cool-down from 0.125 was called off with `--decay none`. After a rollback the run stepped at 0.89 for good. 31daad28 did not have this.

## Cause

A cool-down takes the rate at its first step as the peak, and a rollback moves that step. `--decay none` named no rate, so it held whatever the peak became.

## Fix

After a cool-down, `--decay none` also signs and shows the peak and the warm-up as they are.

## Tests

`the_rate_at_which_a_cool_down_was_called_off_outlasts_a_rollback`, in `crates/cli/src/amend/tests.rs`.

## What is left

What 07173f4d has signed keeps its meaning, so give such a run `--lr` before a rollback. A cool-down that was only changed begins again from the checkpoint's rate, as the guide says.
If `--lr` has followed it, a final rate above 0 is then scaled from that rate too. Name `--final-lr` with it to fix the value. [That script](../../outside/bugs/open/wrong_484_rollback_changes_a_scaled_final_rate.py) is expected to fail.

## Attacks

In an independent test the held rate outlasted a rollback into the warm-up, and exports agreed. If an offline `--decay none` is pasted after a later `--lr` has begun, the rates are right, but the command now says that the held rate came too late, and exits with 2.
