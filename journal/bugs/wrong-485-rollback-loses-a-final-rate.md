# WRONG 485: a rollback into the warm-up loses a cool-down's final rate

**Fixed.** From protocol version 3002 on, a cool-down begins no lower than it ends.

## How it showed

An independent test of the organiser's tools found it at 07173f4d. `--cool-down 5 --final-lr 0.5` was over. After a rollback into the warm-up the run stayed at 0.125. 31daad28 did not have this.

## Cause

The cool-down began again from the checkpoint's rate, and a final rate is never above the peak.

## Fix

Its peak is at least its final rate. All peers must agree on that, so it holds for cool-downs that come after version 3002 is in force.

## Tests

`a_cool_downs_final_rate_outlasts_a_rollback_into_the_warm_up`, in `crates/cli/src/amend/tests.rs`.

## What is left

A cool-down from before a run's upgrade keeps its meaning. Give `--lr` after such a rollback.
