# LOST 27: a holder that had missed the last anchors took a longer branch, and deleted the only journal with the backed epochs

**A limit.** A holder keeps no journal of a branch that it has left for a better one. `backed` no longer says that a disk has the epoch ([one-promise-about-disks](../one-promise-about-disks.md)), and what follows describes the code up to c82c81d5. What holds is in `a_restarted_holder_that_takes_a_longer_branch_costs_at_most_a_hundred_updates`.

## How it showed

A tester of the core found it at 0e61a4b, on five real processes with whole disks. Three of four voters have slow disks, so epochs are backed on the word of the fourth. That one is killed
before it hears the anchors, and then the others are. A peer with no vote has slept since before those epochs, and trains on alone. The quick voter starts first, and takes that peer's longer branch.
The voters then find nobody away, and anchor it. In three runs of five, 3 to 7 backed epochs were lost. Nothing saved was lost.

A test then showed the same for a holder that is only cut over to the longer branch, with no restart.

## Cause

A newly stored state replaced every state and update of lower merit, by the holder's own newest anchor. But what a holder has reported as synced can be backed by anchors that it never sees.
And a running peer never looked at its disk again.

## Fix

- A new state does not replace the journal of another branch, until it has the head of a fresh anchor which that branch lacks (`left_branches` in `crates/protocol/src/storage/journal.rs`).
- Two such branches are kept, and up to 32 as far as `--history` and the disk have room to spare. They are those that agree best with the newest anchor, and of these the shortest, which the holder left first.
- They go with the first anchor that rules them out. A holder whose mark has failed on [a disk that is full](hang-30-holder-fills-its-own-disk.md), or does not say how full, waits for none: it keeps only the best journal that it has (`keep_one_journal`), also after a start.
- A running peer whose branch lacks more than one backed update replays its journal if that has them (`plan_resuming` in `storage/resume.rs`). The newest anchor [chooses the branch](lost-24-journal-replays-a-dead-branch.md), as after a start.

### The first fix made a hang

At bec331a a full holder kept a left branch until a fresh anchor ruled it out. A tester gave two of five voters room for 1.7 more states, and cut them off for 40 s. They kept both branches for good, and nothing was backed again.
The anchor's head was looked for in the stored state, which is mostly older, and not in the tip. A restarted holder did not look at all. And a voter that has just started makes no anchor with one that has lost its seat.

`a_swarm_is_backed_again_after_a_cut_…` and the two tests after it in `left_branches.rs` failed before. In the tester's three cases on real processes, all are now backed again within 12 s.

## Tests

In `crates/protocol/tests/hostile/left_branches.rs`, `a_restarted_holder_that_takes_a_longer_branch_keeps_the_epochs_that_were_backed_on_its_word` and `so_does_one_that_is_only_cut_over_to_that_branch` each lost 8 backed updates before.
`a_holder_that_leaves_branch_after_branch_keeps_few_and_only_until_a_quorum_is_back` checks the bound, and `a_holder_whose_disk_a_left_branch_has_filled_goes_on_once_a_quorum_is_back` has room for two and for three states.
The tester's case lost nothing in six runs on real processes. In three the holder took the longer branch, and then replayed the backed one. No model has the journals of left branches.

## Attacks

A second tester, at bec331a, ran three storms and five runs in which the quick voter slept and woke beside a longer fork. Nothing saved was lost, nor more than the one allowed backed epoch, and no epoch went down. No rollback was tried.

A third, at 88a36c4, found that the rule for full disks deleted two journals which c20566d kept, in three runs of three each. With that tester's mends both stayed, in two runs of two.

- A full holder's journal of the anchored branch fell behind, and so ranked below a longer branch that had lost. The tip's journal now stays if the tip outranks the best on the disk: `a_full_holder_keeps_its_journal_of_the_anchored_branch_…` failed before.
- A holder took a longer branch while a file could not be opened, and deleted the backed one once it could. Six backed epochs were lost. Such a holder now waits for a fresh anchor, though only until it restarts:
  `a_full_holder_keeps_the_branch_that_it_left_while_a_file_could_not_be_opened` failed before.

A fourth, at 18c0948, ran two of those cases again, and both held. By reading, a full holder that waits so, and whose seat the quorum needs, may stay full until it is restarted.

## Cost

None in formats or messages. While it has no quorum, a holder may keep two more states with their updates, beside `--history`. If those fill its disk, it gives them up.

## Deletions that no lack of room called for

The bound was two branches on any disk, and a mark that failed or hung for any reason was taken for a full disk. A review of the limits found both.
The test is `a_holder_that_may_keep_more_keeps_the_journals_of_further_branches_though_its_mark_fails`, in `crates/protocol/src/storage/tests.rs`.

## A holder filled its own disk

A holder stored a state that took its last room if that seemed to replace another. But the state of a left branch is not replaced, so the disk stayed full, and the holder then deleted that branch.
Now it counts on no room from a left branch (`would_fill_disk` in `storage/room.rs`). While it keeps one, no checkpoint takes the last room either, unless the run halts there.

`a_full_holder_keeps_the_only_journal_of_backed_epochs` was the expected failure. The cost is that such a holder stores nothing of its new branch until a quorum has ruled the old one out.

## What is left

**A holder whose disk is filled in another way** gives up its left branches, and with them the epochs that only it had. That takes another program, the state that it stores as it leaves, or the run's last checkpoint.
It cannot tell which branch was backed. Keeping them all was tried, and made the hang above. `so_does_one_whose_disk_another_program_fills`, in `left_branches.rs`, is expected to fail.
