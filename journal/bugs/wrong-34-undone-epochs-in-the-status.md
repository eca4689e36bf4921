# WRONG 34: after a long rollback the status kept undone epochs, and blamed a split

**Fixed.** No undone epoch or sample stays in the status, the warning is true, and a scheduler can be resumed.

## How it showed

A tester of the clients and the organiser's tools found it at 0c8a5b6, on real processes.

- After a rollback from epoch 720 to 5, `status` said "seen 228 of 11 epochs", and credited 7,296 samples where `audit` had 352. The loss chart kept epochs 6 to 222.
- After any rollback every peer warned that "the swarm was split".
- `load_state_dict` followed by `StepLR(optimizer, 3, last_epoch=4)` raised `KeyError`, where the guide says that a scheduler has no effect.

## Cause

- Only the last 500 epochs could be taken back. Older ones were compared with the new epoch's number, which never falls. The same went for the samples of all but the last 20,000 contributors' shares.
- The warning named one cause of a discarded branch, and there are two.
- A resumed scheduler looks in `param_groups` for the notes that it left there, and `load_state_dict` did not put them back.

## Fix

- The older epochs are cut where the two histories parted (`crates/node/src/status/ledger.rs`). Who gave what to them is no longer known, so the counts then begin anew, as a newcomer's do.
- The warning names both causes.
- `load_state_dict` puts back the schedulers' notes, and nothing else.

## Tests

All failed before.

- `a_long_rollback_leaves_no_undone_epoch_in_the_history_or_the_totals` and `a_discarded_branch_whose_shares_are_forgotten_leaves_no_sample_in_the_totals`, in `crates/node/src/status/tests.rs`.
- A further check in `what_a_rollback_has_undone_stays_undone_when_a_sleeper_wakes_and_after_a_blackout`, in `crates/cli/tests/organiser/orders.rs`.
- `test_a_scheduler_that_is_resumed_only_warns`, in `python/tests/test_inputs.py`.

## Attacks

A tester at 69f08a4 rolled 566 epochs back. No running, paused or restarted peer kept an undone epoch.

## Cost

After so long a rollback, the ranking and `samples_counted` leave out the epochs before it too, and the status counts those as not seen. `audit` has them. If the lineages no longer show where the histories
parted, the chart begins anew as well. To keep the counts would take a copy of all totals for each past floor, and a new format for the `history` file.
