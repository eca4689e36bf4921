# WRONG 143: a cool-down that is signed late ends the run at once

**Fixed.** A cool-down counts from the step at which it comes into force.

## How it showed

An independent test of the organiser's tools found it. `--cool-down 20` was signed with an offline key 23 epochs after it was asked for. The run ended at its full rate, and the command said Confirmed.

## Cause

The command turned it into absolute steps before the prompt.

## Fix

`Change::CoolDown` has only a length and a final rate. Its first step and its first rate follow from its onset, which is in the seal.
At version 3000 the steps are worked out again after the prompt, and an offline signature that comes after its epoch is not delivered.

## Tests

`a_cool_down_that_comes_late_has_all_its_steps` in crates/cli/src/amend/tests.rs, and `a_cool_down_begins_again_after_a_rollback_and_a_withdrawn_pause_stays_withdrawn` in crates/lab/tests/amendments.rs.

## Cost

After a rollback to before its onset, a cool-down begins at the checkpoint, since the new history knows no other step for it. It used to wait for its old step.

## What is left

At version 3000, a cool-down that was signed in time and is delivered late is still cut short.
