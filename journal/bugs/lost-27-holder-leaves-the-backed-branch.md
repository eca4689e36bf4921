# LOST 27: a holder that had missed the last anchors took a longer branch, and deleted the only journal with the backed epochs

**Narrowed.** A holder keeps the journals of up to two branches that it has left, and replays one if it hears that epochs were backed there.

## How it showed

A tester of the core found it at 0e61a4b, on five real processes with whole disks. Three of four voters have slow disks, so epochs are backed on the word of the fourth. That one is killed
before it hears the anchors, and then the others are. A peer with no vote has slept since before those epochs, and trains on alone. The quick voter starts first, and takes that peer's longer branch.
The voters then find nobody away, and anchor it. In three runs of five, 3 to 7 backed epochs were lost. Nothing saved was lost.

A test then showed the same for a holder that is only cut over to the longer branch, with no restart.

## Cause

A newly stored state replaced every state and update of lower merit, by the holder's own newest anchor. But what a holder has reported as synced can be backed by anchors that it never sees.
And a running peer never looked at its disk again.

## Fix

- A new state does not replace the journal of another branch, until it has the head of a fresh anchor which that branch lacks (`left_branches` in `crates/protocol/src/checkpoints/journal.rs`).
- Two such branches are kept at most. They are those that agree best with the newest anchor, and of these the shortest, which the holder left first.
- They go with the first anchor that rules them out, since [a disk that they have filled](hang-30-holder-fills-its-own-disk.md) would store no next state.
- A running peer whose branch lacks more than one backed update replays its journal if that has them (`plan_resuming` in `checkpoints/resume.rs`). The newest anchor [chooses the branch](lost-24-journal-replays-a-dead-branch.md), as after a start.

## Tests

In `crates/protocol/tests/hostile/left_branches.rs`, `a_restarted_holder_that_takes_a_longer_branch_keeps_the_epochs_that_were_backed_on_its_word` and `so_does_one_that_is_only_cut_over_to_that_branch` each lost 8 backed updates before.
`a_holder_that_leaves_branch_after_branch_keeps_few_and_only_until_a_quorum_is_back` checks the bound, and `a_holder_whose_disk_a_left_branch_has_filled_goes_on_once_a_quorum_is_back` has room for two and for three states.
The tester's case lost nothing in six runs on real processes. In three the holder took the longer branch, and then replayed the backed one. No model has the journals of left branches.

## Cost

None in formats or messages. While it has no quorum, a holder may keep two more states with their updates. If those fill its disk, it tells no epochs until a quorum is back.

## What is left

A holder that hears no new anchor while it leaves three branches keeps the first two, though epochs may have been backed on the third. They are lost if nobody else has them then.
The expected failure is `a_holder_that_hears_no_anchor_keeps_the_third_branch_that_it_leaves`, in `crates/protocol/src/checkpoints/tests.rs`. It shows the deletion. No run has shown the loss.

The holder cannot tell which branch was backed, so another choice or a higher bound would only move the gap. With no bound, a peer that has no quorum would fill its disk.
