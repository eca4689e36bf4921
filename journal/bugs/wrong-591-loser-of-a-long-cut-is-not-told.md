# WRONG 591: the loser of a long cut is not told that its epochs were discarded

**Fixed.** Epochs that are not proved to be kept are left out of the counts, with a warning, until the seals between have been fetched.

## How it showed

An independent check of a record of real peers found it at aca1f257. A trainer was cut off and closed 20 epochs alone, while the others changed view 20 times.
Afterwards `epochs_discarded` was 0 and nothing warned. All 20 stayed in its chart, `samples_counted` said 992 where 352 had counted, and `batches_dropped` missed them. The model was right.

## Cause

A lineage keeps 16 branches before the anchored head. The count, the status's ledger and the dropped batches all took a branch that was forgotten for one that was kept.

## Fix

All three now ask `Trail::kept_of` when two lineages have no branch in common. The peer has lost epochs if a floor lies further along a branch than where it left that, or lies on a foreign branch at an epoch that it has passed.

That was not enough. The trail has only the last floor of each branch, so a loser can look like a peer that was only away. And it counted a branch as lost from its start, though the winner might share that.
So the trail now gives only what is surely lost, and [the missing seals](../missing-seals.md) decide on the rest.

## Tests

`a_parting_shows_though_the_winners_next_branch_outlasted_the_lost_one` and its neighbours, in `crates/protocol/src/tests/lineage.rs`.
For the status, `epochs_before_a_long_gap_are_not_counted_until_its_seals_show_whether_they_were_kept`, in `crates/node/src/status/tests.rs`.
For the batches, `so_are_those_of_a_branch_that_only_the_seals_in_a_long_gap_show_to_be_abandoned`, in `crates/protocol/src/tests/training.rs`.
On real peers, a loser was away through 19 restarts of the others. At c82c81d5 it counted 168 samples where 40 had counted, and was told nothing. Now its count was exact, and it was told of its five epochs.

## Cost

If the seals never come, the epochs since the peer's last floor stay out of its counts though the run may have kept them. Their batches are then not counted as dropped.
