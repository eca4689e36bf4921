# WRONG 26: with no peer online, `export` replaces a later export, and gives advice that fails

**Narrowed.** It keeps the file of a later epoch unless given `--force`, and says to start a peer.

## How it showed

A tester of the operator's tools found both, with all peers stopped. `export --dir` of a peer that had left early wrote epoch 80 over an export of epoch 90.
From another folder it said that `--newest` would take a later epoch, and that failed with "no peer has answered".

## Cause

Any export of the same run counted as an earlier one. The advice went by the anchor on the disk, and did not ask whether a peer had answered.

## Fix

- If no quorum has confirmed the state, and it was not named by `--epoch` or `--seal`, it replaces an export of a later epoch only with `--force`.
- If no peer has answered, it says so in place of the advice.

## Tests

In `crates/cli/tests/organiser/export.rs`: `a_disk_that_is_behind_replaces_a_later_export_only_by_force` and
`where_no_peer_answers_export_does_not_advise_asking_one_for_the_newest_state`.

## Cost

Without a quorum, it takes `--force` to replace an export that a rollback has undone, or one made with `--newest`, by an earlier checkpoint.

## What is left

**After a rollback, a disk that missed it replaces a good export with the model that was undone**, without `--force`. A second tester of the operator's tools found it: with all
peers stopped, the undone epoch 30 was written over epoch 5, to which the run had gone back. The command compares epochs alone. The remedy is to write the era into the export
and compare that first, which has not been tried. The expected failure is `a_disk_that_missed_a_rollback_does_not_replace_an_export_with_what_was_undone`.
After a rollback, export under a new name.
