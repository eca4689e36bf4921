# WRONG 484: a rollback changes the rate at which a cool-down was called off

**Narrowed.** `amend --decay none` signs that rate too, and `--lr` signs the final rate that it scales.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. A cool-down from 0.125 was called off with `--decay none`. After a rollback the run stepped at 0.89 for good. 31daad28 did not have this.

## Cause

A cool-down takes the rate at its first step as the peak, and a rollback moves that step. `--decay none` named no rate, so it held whatever the peak became.

## Fix

After a cool-down, `--decay none` also signs and shows the peak and the warm-up as they are. `--lr` also signs and shows the final rate that it gives, if that is above 0 and the change is for the next epoch.

## Tests

`the_rate_at_which_a_cool_down_was_called_off_outlasts_a_rollback`, `a_final_rate_that_was_scaled_during_a_cool_down_outlasts_a_rollback` and
`a_cool_down_that_is_called_off_after_a_later_rate_has_begun_is_confirmed`, in `crates/cli/src/amend/tests.rs`.

## What is left

What 07173f4d has signed keeps its meaning, so give such a run `--lr` before a rollback. A cool-down that was only changed begins again from the checkpoint's rate, as the guide says.
If an `--lr` that was set ahead by `--from` has followed it, a final rate above 0 is then scaled from that rate too. Name `--final-lr` with it to fix the value.
To sign that value ahead would undo any change of the final rate in between, such as a cool-down to 0. The expected failure is `so_does_one_that_was_scaled_for_a_later_epoch`.

## Attacks

In an independent test the held rate outlasted a rollback into the warm-up, and exports agreed. If an offline `--decay none` is pasted after a later `--lr` has begun, the rates are right, but the command said that the held rate came too late, and exited with 2. It now checks only the values that were named.
