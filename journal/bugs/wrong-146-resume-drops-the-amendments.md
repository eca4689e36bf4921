# WRONG 146: a resumed run steps at the unamended rate

**Fixed.** An export has the settings with which the run goes on from it, and `init` refuses a recipe that would undo the amendments.

## How it showed

An independent test of the organiser's tools found it. After `amend --lr 0.125`, an export, and the same recipe with `resume = true`, the new run stepped at 1. No command spoke of it.

## Cause

An export had nothing of its seal's course.

An independent test of a first fix paused a run, lowered its rate, ended it and exported it. The export had the old rate, since it went by the checkpoint's seal, and the amendment was in a later skip.

## Fix

The metadata has the settings by a recipe's keys, each group's rate, and the epochs of pending amendments. A resuming `init` lists every difference. If the run was amended it refuses them,
unless the recipe says `change_settings = true`. Taking the export's values in silence was ruled out, since the recipe would then misdescribe its run.

`export` takes the run's newest list from its folder and from the peers, by a new request that needs no quorum. Amendments that began while the run stayed at that state, as in a pause or at a rollback, are in force.
Later ones are listed as pending. If a peer has more than it shows, the file says so, and `init` refuses that too.
A file also says how many amendments were known, and `export --follow` writes its newest again when the run has more.

## Tests

`a_small_run_ends_its_follower_and_is_resumed_only_with_its_amended_settings`, `a_followers_last_file_has_the_amendments_that_were_made_in_a_pause` and `every_export_has_the_amendments_that_were_made_in_a_pause`, in crates/cli/tests/organiser/amendments.rs.

## Cost, and what is left

An export waits up to 10 s for a peer of an older release that does not show its list.
A file knows nothing of amendments that were signed after it was written, and one that 31daad28 exported has no settings. Export it again.
