# WRONG 158: a lowered cap was forgotten at the next start

**Fixed.** The folder gets the caps before the peer starts.

## How it showed

An independent test of the volunteer's commands found it. A volunteer lowered 500 GB to 2 MB, which was used up already. The next plain start moved 12 MB in 20 s.

## Cause

The caps were stored only after a start that succeeded.

## Fix

They are stored first, under the folder's lock. A start that is refused the folder, as when it is in use, stores nothing. `--cache` is remembered too. `service install`
gives caps to the folder, since in the unit they would undo a later one at each boot.

## Tests

`test_caps_hold_after_a_start_that_fails_but_not_one_that_finds_the_folder_in_use` and `test_the_service_has_the_switches_and_paths_and_leaves_caps_to_the_folder`, in
`python/tests/test_volunteers_limits.py`.

## Cost, and what is left

`service install` with a cap needs `train` stopped. A first `join` that never finds the swarm makes no folder, and so keeps nothing.

## Attacks

An independent test found that `service install --max-monthly none` left the old cap in force, since `train` fell back on `consent.json`. The service now changes that file too.
A folder of 31daad28 kept its caps, and a damaged `caps.json` was refused. A first `join` whose port is taken keeps nothing either. A `train` that waits for the next month must be restarted to see a raised cap.
