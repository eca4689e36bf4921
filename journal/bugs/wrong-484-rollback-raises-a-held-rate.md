# WRONG 484: a rollback changes the rate at which a cool-down was called off

**Fixed.** `amend` signs each rate that a rollback would move, or refuses until it is named.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. A cool-down from 0.125 was called off with `--decay none`. After a rollback the run stepped at 0.89 for good. 31daad28 did not have this.

## Cause

A cool-down takes the rate at its first step as the peak, and a rollback moves that step. `--decay none` named no rate, so it held whatever the peak became.

## Fix

After a cool-down, `--decay none` also signs and shows the peak and the warm-up as they are. `--lr` also signs and shows the final rate that it gives, if that is above 0 and the change is for the next epoch.

For a later epoch it cannot sign that value, which would undo any change of the final rate in between, such as a cool-down to 0. So it asks for `--final-lr`.
The check is on the list that would result, and so also finds a cool-down, a final rate or a withdrawal that is signed after such an `--lr`.
`--decay none --from` had the same fault until its epoch, and now signs the final rate too.

## Tests

`the_rate_at_which_a_cool_down_was_called_off_outlasts_a_rollback` and the four after it, in `crates/cli/src/amend/tests.rs`.
The test of random commands there demands a refusal exactly when its own model's final rate depends on where a cool-down began.

## What stays as it is

What earlier releases have signed keeps its meaning, so give such a run `--lr` and `--final-lr` before a rollback. A cool-down begins again from the checkpoint's rate, as the guide says.

## Attacks

In an independent test the held rate outlasted a rollback into the warm-up, and exports agreed. If an offline `--decay none` is pasted after a later `--lr` has begun, the rates are right, but the command said that the held rate came too late, and exited with 2. It now checks only the values that were named.
