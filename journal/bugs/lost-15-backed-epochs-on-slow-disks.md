# LOST 15: where every holder's sync is slower than an epoch, backed epochs were on no disk

**Fixed.** An epoch is called backed only once a voter's disk has the one before. Epochs and anchors do not wait for that.

## How it showed

An attack on the fix of HANG 21 found it. Five simulated peers close an epoch in a second and a half. Their marks and votes are quick, and each state and update is made to take long to sync.
The table has the most backed updates that were on no disk at one time. It counts writes.

| a sync takes | dialable peers | if every sync holds seals back | if only its first 10 s do ([HANG 21](hang-21-hung-mark-stops-the-host.md)) |
| --- | --- | --- | --- |
| 2 s | 2 | 1 | 1 |
| 8 s | 2 or 5 | 2 | 2 |
| 15 s | 5 | 4 | 18 |
| 15 s | 2 | 5 | 15 |
| 40 s | 2 | 17 | 58 |

Since then a sync holds them back for twice as long as the last took, or 10 s. At 15 s and five dialable peers that leaves 10 as the disks slow down, and at most 5 after the first minute.
With marks and votes as slow as the rest, at 15 s, it was none. Six blackouts, with syncs of 8 to 40 s, then lost up to 15 backed epochs.

## Cause

An anchor's head was backed without waiting for any disk to have its update. Only the hold for stragglers kept holders in step, and one that is merely syncing gets just seconds of that.

## Fix

- Each voter reports the newest seal that its disk could bring back: a synced state, and the synced updates after it with no gap (`Checkpoints::synced`). An anchor names the newest of those as *synced*.
- The next anchor names as *lasting* its backed seal if that is at most one update further, and else the synced one. Users are told that as backed. It takes the next anchor because after a blackout the voters may lack the newest.
- A branch that has the synced seal is of a higher tier than one that lacks it. Otherwise a sleeper's longer branch would win against all that the slow disks have.
- A holder keeps that state and those updates until the floor has passed them, even if it is replaced or is writing a newer state.
- A leader under which the lasting seal lags by 16 epochs is passed over, as one that saves nothing is.

The other fix that was thought of, that voters refuse a head until it is synced, would let the anchors go stale on slow disks. Peers would lose their quorum, and holders could delete nothing.

## Tests

In `crates/protocol/tests/hostile/blackouts.rs`, where a blackout drops every write that has not ended:

- `a_blackout_loses_one_backed_epoch_at_most_though_every_sync_is_slow` plays those six blackouts, and `at_most_one_backed_update_is_on_no_disk_though_every_sync_is_slow` counts writes. Both failed before.
- `a_sleepers_branch_yields_to_slow_holders_that_are_far_behind_the_anchored_head` fails without the new tiers.
- `epochs_close_and_are_backed_while_one_holders_disk_is_left_that_does_not_hang` is the control.

The model in `finality/models/lasting.rs` has the real anchors and tiers. It finds a loss if no disk is waited for, and if the tiers ignore the disks.
`a_former_holder_keeps_its_journal_until_the_floor_has_passed_it` is in `storage/tests.rs`.

## Attacks

A tester played about 40 blackouts on slow, hung and failing disks, some with sleepers. None lost more than one backed epoch.

- **A swarm that stopped training while its disks lagged was never backed again.** A tester found it on real processes. A holder leaves an epoch out of its journal when it has too much to write or a write fails, and closed
  that gap only at the next epoch. It now does so once its disk is idle. The test is `the_last_epoch_is_backed_once_the_disks_work_again_though_nobody_trains_on`, and the tester's case held when played once more.

## Cost

While every holder that votes lags, `backed` is false and `backed_epoch` lags as they do. A holder that is no voter does not count. A blackout still loses those epochs, but none was called backed.

An anchor is about 150 bytes larger and a report about 75, so messages and vote files have a new format. A holder sends one more report for each epoch. It may keep one more state until the next is saved.

A report is the voter's own word, and its leader's. Either can lie that a disk has an epoch, and all is then as before this fix.

## Attacks

**One failed sync on each voter stopped all backing for a minute.** A tester of this fix found it, with eight real peers of which three, or one, had a vote. A disk that has failed once is
doubted for 60 s, and the five other peers took the voters' places as holders. But only voters' disks count, so `backed_epoch` and `saved` stayed at 15 while the epoch went to 57.

Now a doubted voter is replaced as before, but also goes on holding if fewer than three voters would hold without it (`Voters::holders`).
`backing_goes_on_after_one_failed_sync_on_each_voter_among_peers_that_have_no_vote` (`blackouts.rs`) and
`voters_whose_disks_have_failed_stay_beside_five_sound_holders_until_three_voters_hold` (`finality/tests.rs`) both failed before.

The cost is up to eight holders in place of five while that lasts. A voter with a slow disk that stays for this reason holds seals back, as any slow holder does.
