# WRONG 591: the loser of a long cut is not told that its epochs were discarded

**Narrowed.** Where the lineages have forgotten the parting, the anchor's trail of floors now shows it. It cannot always.

## How it showed

An independent check of a record of real peers found it at aca1f257. A trainer was cut off and closed 20 epochs alone, while the others changed view 20 times.
Afterwards `epochs_discarded` was 0 and nothing warned. All 20 stayed in its chart, `samples_counted` said 992 where 352 had counted, and `batches_dropped` missed them. The model was right.

## Cause

A lineage keeps 16 branches before the anchored head. The count, the status's ledger and the dropped batches all took a branch that was forgotten for one that was kept.

## Fix

All three now ask `Trail::kept_of` when two lineages have no branch in common. The peer has lost epochs if a floor lies further along a branch than where it left that, or lies on a foreign branch at an epoch that it has passed.

## Tests

`the_floors_show_a_parting_that_the_lineage_has_forgotten`, in `crates/protocol/src/tests/lineage.rs`. The test after it shows that a peer which was only away is told of no loss.
Both test only that rule. Its three users have no test. The case was run again on real peers, with restarts of one peer and of four: all 20 epochs were told of and left the chart.

## Cost

A branch that has missed a floor and had none counts as lost from its start. That is too many if the winner too had its first few epochs.

## What is left

The trail has only the last floor of each branch. If the winners too changed view at the cut, and stayed on that branch beyond the loser's last epoch, the loser looks like a peer that was only away, and is told of too few epochs or none.
To tell them apart, an anchor would need each branch's first floor too, which changes the wire and the disk's format. The expected failure is `a_parting_shows_though_the_winners_next_branch_outlasted_the_lost_one`.
