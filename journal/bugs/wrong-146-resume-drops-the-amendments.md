# WRONG 146: a resumed run steps at the unamended rate

**Narrowed.** An export has the settings in force, and `init` refuses a recipe that would undo the amendments.

## How it showed

An independent test of the organiser's tools found it. After `amend --lr 0.125`, an export, and the same recipe with `resume = true`, the new run stepped at 1. No command spoke of it.

## Cause

An export had nothing of its seal's course.

## Fix

The metadata has the settings by a recipe's keys, each group's rate, and the epochs of pending amendments. A resuming `init` lists every difference. If the run was amended it refuses them,
unless the recipe says `change_settings = true`. Taking the export's values in silence was ruled out, since the recipe would then misdescribe its run.

## Tests

`a_small_run_ends_its_follower_and_is_resumed_only_with_its_amended_settings` in crates/cli/tests/organiser/amendments.rs.

## What is left

A file that 31daad28 exported has no settings. Export it again.

An independent test of this fix paused a run, lowered its rate, ended it and exported it. The export had the old rate, since `InForce::after` reads only the checkpoint's seal, and the amendment is in a later skip.
Its script in `outside/bugs/open` is expected to fail.
