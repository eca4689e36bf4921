# WRONG 26: with no peer online, `export` replaces a later export, and gives advice that fails

**Fixed.** It keeps the file of a later epoch or order unless given `--force`, and says to start a peer.

## How it showed

A tester of the operator's tools found both, with all peers stopped. `export --dir` of a peer that had left early wrote epoch 80 over an export of epoch 90.
From another folder it said that `--newest` would take a later epoch, and that failed with "no peer has answered".

## Cause

Any export of the same run counted as an earlier one. The advice went by the anchor on the disk, and did not ask whether a peer had answered.

## Fix

- If no quorum has confirmed the state, and it was not named by `--epoch` or `--seal`, it replaces an export of a later epoch only with `--force`.
- If no peer has answered, it says so in place of the advice.
- A second tester found that a disk which had missed a rollback still wrote the undone epoch 30 over epoch 5, to which the run had gone back. So an export also records the era of the last order
  that was known, and whoever has missed that order replaces it only with `--force`, or by naming a state.

## Tests

In `crates/cli/tests/organiser/export.rs`: `a_disk_that_is_behind_replaces_a_later_export_only_by_force` and
`where_no_peer_answers_export_does_not_advise_asking_one_for_the_newest_state`. In `orders.rs` beside it: `a_disk_that_missed_a_rollback_does_not_replace_an_export_with_what_was_undone`.

## Attacks

A third tester found no way to have a stale disk replace an export.

## Cost

Without a quorum, it takes `--force` to replace an export that a rollback has undone, or one made with `--newest`, by an earlier checkpoint.
An export's metadata has one more key, `swarmstep.era`. A file without it is compared by its epoch alone.
