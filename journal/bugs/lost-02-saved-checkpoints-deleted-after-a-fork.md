# LOST 2: sound disks deleted saved checkpoints after a recovery or a fork

**Fixed.** A peer that has signed for a checkpoint keeps it. A holder that had no way to suspect a save keeps its spare copy too, while `--history` and its disk have room.

## How it showed

The review of b89677d found it.
Nine voters were switched off, and the organiser ran `recover`. When they came back they deleted the saved checkpoints 30 to 60.
With two old disks among four voters, the sound holder took the fork's log and deleted its copies too. Nobody was warned.

## Cause

A holder deleted all that was off the anchored branch. A log took any anchor of its voters whose floor had a higher rank. And
the warning of a conflict needed no signature, while an `export` that had the longer log never saw the shorter.

## Fix

- A holder keeps a record of each checkpoint in its vote file (`storage/records.rs`). One that an anchor or a lock has named,
  that was on the disk when an order came, or that has no record, is deleted only once a newer saved one is proved to descend from it,
  or a rollback is proved to have undone it. So is one whose seal names a floor that the holder's log lacks. That holds for `delete_superseded`, `make_room` and `on_state_stored`. The table is in docs/history.md.
- A seal names the era of the last order that its proposer knew, and no voter in an earlier era reports its state or signs a receipt for it. So a checkpoint that overruled voters may have saved
  shows that in its seal, and counts as one that was on the disk when the order came, however late it is copied. The model finds a loss without either half.
- When the run goes on without such a checkpoint it is set aside, outside `--history`. The status, the terminal and Python say so
  until its file is deleted. `export --seal` and `rollback --seal` take it.
- The model showed that a backed holder could delete a checkpoint of a rival branch just as the voters turned to that. It now
  keeps every checkpoint that descends from the floor.
- An anchor names the last 48 branches that had a floor (`types/anchor/trail.rs`), and a log refuses one that lacks its own floor. The
  same list proves descent to a holder that was long away. An order keeps only the past floors that its floor descends from.
- A conflict is told only for an anchor that a quorum of one of the log's own handovers has signed. A peer or a visitor asks further
  back until it finds where the logs parted, and a peer sends the other side its proof. `export` then calls neither the newest.

## Tests

`crates/lab/tests/two_histories.rs`, the model `finality/models/keeping.rs`, `storage/tests.rs`, `client/tests/mod.rs`,
`tests/hostile/forks.rs`, and with real processes `a_saved_checkpoint_that_a_recovery_gave_up…` in `crates/cli/tests/organiser/orders.rs`.

## Cost

- The anchor and the vote file have new formats. An anchor is up to 0.5 kB larger, and a holder writes its vote file once or twice more for each checkpoint.
- After a recovery, a holder of the losing branch keeps its last saved checkpoint and all later ones, nine at most, since any may have been saved.
- After an order a seal is a few bytes larger. A checkpoint that is sealed by peers who have yet to hear of the order, and then loses, is set aside with a warning though it may never have been saved.
  A hostile proposer can bring that about too, or name a later era so that its checkpoint is not saved.
- A holder that missed more than 48 branches with a floor, and 16 musters, sets one state aside though nothing was lost.
- A checkpoint that had a quorum in its round and then lost is kept without a warning. In 200 storms of the fuzzer that happened
  once, on one disk. Nothing was set aside in any storm that had no order.
- A sound voter stays out of a forked log, and waits, until the organiser recovers.

## Attacks

A tester of the eras in seals found nothing on real processes. With overruled voters still saving, all five holders set their last checkpoint aside, and three ordinary recoveries set none aside. A copy made after the order was only read.

Three attacks broke the fix. Each is mended, and has a test that failed first.

- Voters who were cut off from a recovery and then from a rollback took their own saved checkpoints for undone, once 16 musters had made
  their seals forget the rollback's target. All of them would have deleted their copies, unwarned. Now the seal or the anchors from before the order
  must prove the descent (`a_rollback_to_long_ago…`). A holder that can prove neither sets its checkpoint aside, though it may be undone.
- A copy that was made after an order was deleted, although its seal named a floor that the overruled voters had saved
  (`a_checkpoint_whose_seal_names_a_floor_of_another_log…`). That left the first to be saved since two histories parted, which names no such floor. The era in the seal mends it
  (`a_checkpoint_that_is_copied_after_an_order…`, and the model, in which a holder now copies whenever it pleases).
- Two copies of the organiser's folder can give two orders of one era. No peer or `export` warned of those two logs, since none asked
  for the order itself (`two_logs_are_found_that_begin_with_two_orders…`, and `peers_warn_of_two_logs…` in `tests/hostile/forks.rs`).

The two seeds of the first report:

- 14048097 loses no bytes. All four who knew that epoch 5 was saved are wiped 0.15 s later, and a recovery goes on from another branch. The fifth
  holder, which never heard of the save, sets its copy aside and warns. The fuzzer still reports the seed as "given up", which is true,
  but nobody was left who could have told the organiser.
- 14072562 was the checker's mistake. A rollback reached only a peer that was cut off, and the checker did not count what the others went on saving. It passes now.

`swarmstep lab fuzz --seeds 20000000..20005000 --add empty-folders,old-disks` found no sound disk that deleted a saved checkpoint too soon, last copy or not.
Those storms saved 33,629 checkpoints, and had 1,904 recoveries, 146 rollbacks and 30 forked logs. The first 3,500 seeds ran before the three mends, so the
fuzzer does not find what those mend. One seed failed, 20000591: a peer on a restored folder gave an unbacked first answer from below a saved checkpoint, which
survived (WRONG 6). The three larger anchor models passed, in 85 s together.

The records also brought a hang. On a full disk a record came with a checkpoint's write, the vote file's write failed, and the record went when the checkpoint's
failed too. The file then needed no writing, so it stayed marked as failing, and its peer did not vote. If that vote was needed, nothing was ever saved again
(`lab fuzz --seeds 30000008 --add full-disks,failed-reads,hung-disks`; also 30000040 and 30000066). A failed write is now repeated each second until one succeeds:
`a_failed_write_is_tried_again_though_its_change_has_been_taken_back` in `finality/vote_writer.rs`.

## Spare copies

A holder that never signed for a checkpoint, and never heard it named, used to delete its own copy of one that was saved, however much room it had:

- one that it stored with no quorum, and that is saved only in a log that old disks have forked;
- one that is saved under an order which took up the losing branch and has yet to reach this holder;
- the oldest of eight unsaved, to make room, just as others save it.

Each now gets the record `Spare`, which needs folder format 7. It no longer counts among the unsaved, and is kept after the older saved checkpoints, within `--history`.
The tests are `a_holder_with_room_keeps_what_is_saved_without_its_knowing…` in the model, which fails if spare copies are dropped, and `a_holder_that_may_keep_more_keeps_its_oldest_unsaved_checkpoint…` in `storage/tests.rs`.

## What is left

With no room, or beyond [1,024 older checkpoints](wrong-107-spike-warning-names-a-deleted-checkpoint.md), a spare copy is the first to go. The three who signed keep theirs.
No finite disk can keep them all: what the holder has seen is the same as after an ordinary cut in which nothing was saved, and old disks can fork the log at any later time.
