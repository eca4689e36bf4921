# LATE 1762: during a cut, the larger side could take minutes for an epoch

**Fixed.** A peer that waits for a quorum sums for the round that it has caught up to.

## How it showed

The fuzzer found it, in a run of version 3000 with 61 peers. Most had just lost their folders when a tenth were cut off. The other 55 then took 143 and 138 s for two epochs, where 6 s is usual, and only 8 to 15 of them counted.

At 4bbcaec5 and 4c69c8ec the same case has epochs of 24 to 29 s, with as few contributors, and passes. It takes another course from its second epoch on, so we do not know whether a later change made it worse.

## Cause

The 55 had no quorum, so 49 of them waited for their first answer, and neither trained nor summed. When the lot put none of the running, dialable peers in one of the two groups, its chunks fell to its leader, which refused every part.
The forecast took those uploads to be as late again as they were already. So for 80 s it asked nobody to make them up, and the other group's trainers worked ahead on the next epoch.

The commits were not bisected: which group a peer is in follows from the last seal's hash, so any change draws other lots.

## Fix

A leader that has no candidate for owner, and may not sum itself, reports that nothing will arrive. The other groups are then asked for the whole target at once.

That left the three epochs during the cut at 129, 72 and 92 s, and in version 3003 the case passed and failed by turns as other changes moved its course.

A sum tells the user nothing. So a peer that has the state of a running round, and waits only for a quorum, now takes parts and may be an owner (`Peer::catch_up_in_private`). It still neither trains nor answers.
The record says so with `caught_up_in_private`, and the checker lets a peer sum only after that line or an answer in the same life.

## Cost

One more note. No message changes, and a round with a quorum is as it was.

## Tests

`peers_that_wait_for_a_quorum_sum_for_those_who_train_on_and_tell_nothing`, in `crates/lab/tests/first_answers.rs`. There the only two dialable peers restart beside four that train on with no quorum. Epochs took 50 s before the fix, and the test demands 15 in 100 s.

`the_larger_side_of_a_cut_keeps_its_pace_after_many_folders_were_emptied`, in `known_issues.rs` beside it, plays the storm in version 3000 and in the newest.
