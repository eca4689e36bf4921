# HANG 30: a holder whose own checkpoints had filled its disk never deleted them

**Fixed.** A full holder deletes what a saved checkpoint has replaced, though it has no seat. If nothing can be saved without it, it deletes what it needs least. A shortage of under ten minutes costs it no older checkpoint.

## How it showed

A tester of the core found it at 0c8a5b6, on real processes whose disks had room for eight states and needed two.

- Two voters of five slept for a minute. The others trained on, and stored checkpoints until no other would fit. When the two woke a checkpoint was saved, but the three deleted nothing. Soon no epoch closed.
- Three holders of eight peers were cut off for a minute. After the healing they kept their checkpoints, and told their last epoch for good.
- With no fault at all, a holder with room for 2.8 states and a slow disk stayed at an early epoch. With two such of five, the sound holders deleted nothing either.

## Cause

A circle. With no room for a state the mark fails ([LOST 12](lost-12-backed-epochs-on-full-disks.md)), so the peer gets no seat, so it has no quorum, and only a peer with a quorum deleted anything.
Where two fifths of the voters had no seats, nobody had a quorum, though they voted as guests and checkpoints were saved.

## Fix

- A peer whose mark fails, or whose roster lacks a quorum, deletes by the same rules as one with a quorum. It must have caught up in a lively round, on the branch of an anchor that is fresh and has three receipts (`storage/mod.rs`).
  What is kept goes by [the records](lost-02-saved-checkpoints-deleted-after-a-fork.md) and the anchor, and never went by the seat. Deleting an unsaved checkpoint for room still takes a quorum.
- A peer whose mark fails also deletes a state that is no checkpoint, once the saved floor has passed it and all of its journal (`delete_spent_bases`). Only a later state used to replace that.
- A test of this fix found that a swarm whose disks had all filled up made no anchors. Its one seated peer counted as a holder that had gone, so the round was begun again every 15 s, and a leader with no fresh
  anchor waits for a round to be 30 s old. A round of one in which nobody is ready is now left as it is (`needs_upkeep` in `commit/decision.rs`).

## Tests

`crates/protocol/tests/hostile/room.rs`, whose four plain tests failed before. `a_full_guest_deletes_its_base_once…` is in `storage/tests.rs`. The model `finality/models/keeping.rs`
has a holder with a full disk and no seat, with checkpoints and with states at which it left off.

The tester's first two cases now hold. In the third the small disks keep up to the end, at epochs 124 and 114, and nothing piles up. But such a peer still pauses from the moment that it has two states until
the next checkpoint is saved, for 8 to 12 s of every ten epochs there. So the check from outside, which wants all peers in step and backed, still fails those runs.

## Attacks

A second tester, at 69f08a4, saw three full holders of five go on after two voters slept, also with a blackout or their own restart. It found two cases that were left. Both are fixed.

**The absent voters restart, and not all at once.** Of seven voters three had filled up. One of the other four started, and the rest 35 s later. By then the full three were guests, so the roster listed only peers
that had just started. Those vote only once it has a quorum, and guests do not count. So all seven were online, and nothing was ever saved or deleted.
A voter whose mark fails now takes a seat while it has no fresh anchor and its roster lists a peer that has just started (`sits_to_vote` in `peer/mod.rs`). The rules for voting are as they were.
`holders_that_filled_their_disks_while_the_quorum_was_down…` in `room.rs` failed before. The tester's case failed three times of three on real processes, and now passes three times, in 15 to 16 s.

**Older checkpoints fill the disk.** Four trainers with the default `--history` and room for 8.5 states stopped at epoch 34, with no fault. A holder went by `--history` alone, however small its disk.
The node now tells the protocol how much the disk has for states (`Event::Capacity`), and a holder keeps only as many older checkpoints as leave room for two more states (`worth_keeping`).
It gives up first those that a smaller `--history` would, so the rest [stay spread](lost-14-rollback-targets-all-recent.md). It does not go by the mark, which also fails on a disk that has room.
`a_holder_keeps_only_as_many_older_checkpoints…` in `room.rs` failed before, and `a_holder_gives_up_its_older_checkpoints_when_its_disk_is_full` (`crates/cli/tests/volunteer/disks.rs`) has a disk that is really full.
The tester's four trainers now run to the end, at epoch 233, and so do its three.

A third, at 4fb538e, restarted seven voters by degrees, ran small disks with the default history, and five storms on tight disks. All held. With every disk filled while `rollback` waited at its prompt, the holders kept its target.
They deleted it in one run in which that command's terminal was blocked, which was not repeated.

**A quota** need not show in the free space, so older checkpoints still filled it. Now a disk whose last try for room ran into a quota is reported to have room only for the states that it has (`crates/node/src/disk/room.rs`).
No other error counts. The test is `a_disk_that_is_over_its_quota_has_no_room…`, in that file. Four real trainers whose writes failed with EDQUOT from six states on stopped at epoch 20 before, and now pass 110 in 100 s. A real quota was not tried.

A tester, at c20566d, ran an imitated quota with trainers, helpers, large updates, kills and a blackout, and the newest saved checkpoint was never deleted. But where another program filled the disks of two voters of four to the last byte, neither could write its vote file.
With no fresh anchor they deleted nothing, and the saving stopped until 64 kB were freed. That is [HANG 4](hang-04-voters-leave-in-a-long-epoch.md)'s case of two fifths of the disks. A reserve file might end it, and has not been tried.

A tester at c20566d imitated a file system that cannot be asked for room ahead, as NFS before 4.2. There the try for room wrote one byte, which fitted, so the quota was never found, and `saved` stayed at 18 for good.
Now the try writes as many random bytes as a state has, which costs such a disk one more write after each that failed. `a_file_system_that_cannot_be_asked_for_room_…` failed before. The tester's case now saves epoch 135.

At db6553c a tester saw such a disk save on to epoch 117, and to 108 with kills and a blackout. In that last run three peers ended up each counting one online, which was not traced.

## The last three cases

These stayed open for a time, since only a save let a holder delete anything:

- Five voters are cut into three and two. The three fill up and stop. The two store no pile, since two can save nothing, so their branch is the longer and wins.
- One of three voters has room for only two states, and its second is one that the others have given up.
- Two voters of four have no room even for a vote file, so there is no fresh anchor.

Now a holder that has been full for 30 s with no new floor, while anchors are made or wait for its vote, deletes one thing at a time (`storage/relief.rs`). First goes an unsaved checkpoint that it has not signed for, then the older checkpoint that
is worth least, and last its journal, once another voter's disk has got further. The target of a rollback that it has missed is [reserved on three disks](lost-100-late-rollback.md) by then.

It also fills up less often. No update, and no state that cannot be saved, takes the room of the next state (`storage/room.rs`). No state or update takes the last 64 kB, which are for the vote file.
The three expected failures in `room.rs` now pass.

## A short shortage deleted saved checkpoints

The first fix went by the free space of the moment. So another program that filled the disk for seconds cost a holder all its older checkpoints. A holder now goes by the room that it had when two more states last fitted, until that is 300 listings ago, which is ten minutes of running.
After a start it takes itself to have had room for what it kept. Its own states, updates and logs are no shortage, so it makes room for those at once.
The tests are `a_shortage_of_minutes_costs_no_checkpoint_even_if_the_holder_restarts_meanwhile`, and one with a real disk in `crates/cli/tests/volunteer/disks.rs`.

## Cost

None in formats or messages. A full peer may delete the last state on its disk, and then downloads one after its next start.
If another program fills a holder's disk, the holder tells no epoch for up to ten minutes, and saving pauses if it is needed. Each restart begins those minutes anew. After them it gives up older checkpoints.
A quota that does not show in the free space is found only by reaching it, and the holder cannot tell whose files did that. It then gives up older checkpoints at once, so set `--history` below it.
A holder with room for under three states pauses at each checkpoint, and may have no journal between them.

## A short shortage still cost checkpoints

The test on a real small disk failed in 1 run of 30. Since HANG 435's fix the remembered room was a whole number of states, so one more update in the journal cost a checkpoint. Counting only the floor and the next as staying did not mend that: 5 of 70 failed.
A holder now keeps as many states through a shortage as it had when that began, and none of 180 runs failed. No independent test has attacked that change.
