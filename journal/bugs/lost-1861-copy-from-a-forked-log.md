# LOST 1861: a peer deleted its copy of a checkpoint that the other side of a forked log had saved

**Fixed.** It took a forked log, and so more old disks than the voters bear. The checkpoint's two other copies stayed.

## How it showed

In storm 110003888, thirteen of eighteen disks went back to snapshots, and made a second log from epoch 2. One of those peers later took the longer history of a peer that had kept its disk, and stored its state of epoch 4, which the first log had saved.
It went back to its own log's branch when that had a quorum again, and deleted the copy three checkpoints later.

## Cause

A checkpoint from a lost branch is kept if the peer was in a round with a quorum on it, or if its seal names a floor that the peer's log lacks. Neither held: the peer was never in such a round, and the floor was from before the fork.

## Fix

While a peer knows that the log has forked, every checkpoint that it has counts as one that a quorum may have saved. After the organiser's order those of lost branches are set aside, as before.

## Test

`a_peer_keeps_a_checkpoint_that_it_has_fetched_from_the_other_side_of_a_forked_log`, in `crates/lab/tests/known_issues.rs`.
