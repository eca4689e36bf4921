# LOST 2: sound disks deleted saved checkpoints after a recovery or a fork

**Narrowed.** A holder now sets aside whatever may have been saved and warns of it, and two logs are told apart; a holder that had no way to suspect a save can still delete its own copy.

## How it showed

Nine voters were switched off, and the organiser ran `recover`. When they came back they deleted the saved checkpoints 30 to 60.
With two old disks among four voters, the sound holder took the fork's log and deleted its copies too. Nobody was warned.

## Cause

A holder deleted all that was off the anchored branch. A log took any anchor of its voters whose floor had a higher rank. And
the warning of a conflict needed no signature, while an `export` that had the longer log never saw the shorter.

## Fix

- A holder keeps a record of each checkpoint in its vote file (`checkpoints/records.rs`). One that an anchor or a lock has named,
  that was on the disk when an order came, or that has no record, is deleted only once a newer saved one is proved to descend from it,
  or a rollback has undone it. That holds for `delete_superseded`, `make_room` and `on_state_stored`. The table is in docs/history.md.
- When the run goes on without such a checkpoint it is set aside, outside `--history`. The status, the terminal and Python say so
  until its file is deleted. `export --seal` and `rollback --seal` take it.
- The model showed that a backed holder could delete a checkpoint of a rival branch just as the voters turned to that. It now
  keeps every checkpoint that descends from the floor.
- An anchor names the last 48 branches that had a floor (`anchor/trail.rs`), and a log refuses one that lacks its own floor. The
  same list proves descent to a holder that was long away. An order keeps only the past floors that its floor descends from.
- A conflict is told only for an anchor that a quorum of one of the log's own handovers has signed. A peer or a visitor asks further
  back until it finds where the logs parted, and a peer sends the other side its proof. `export` then calls neither the newest.

## Tests

`crates/lab/tests/two_histories.rs`, the model `anchor/models/keeping.rs`, `checkpoints/tests.rs`, `visit/tests.rs`,
`tests/hostile/forks.rs`, and with real processes `a_saved_checkpoint_that_a_recovery_gave_up…` in `crates/cli/tests/organiser/orders.rs`.

## Cost

- The anchor and the vote file have new formats. An anchor is up to 0.5 kB larger, and a holder writes its vote file once or twice more for each checkpoint.
- After a recovery, a holder of the losing branch keeps its last saved checkpoint and all later ones, nine at most, since any may have been saved.
- A holder that missed more than 48 branches with a floor, and 16 musters, sets one state aside though nothing was lost.
- A checkpoint that had a quorum in its round and then lost is kept without a warning. In 200 storms of the fuzzer that happened
  once, on one disk. Nothing was set aside in any storm that had no order.
- A sound voter stays out of a forked log, and waits, until the organiser recovers.

## What is left

A holder deletes a checkpoint that its own log has ruled out, if it never signed for it, never heard it named, and was never in a round
with a quorum after it. That may be saved all the same: in a log that old disks have forked, or under an order that took up the losing branch and
has not reached this holder, or before an order that came before this copy was made. A backed holder with eight unsaved checkpoints also gives up the oldest, which
others may be saving at that moment. In each case the three who signed keep their copies, so the checkpoint is lost only if their disks are lost too.
To keep these as well, a holder would have to keep every checkpoint of every cut for good. The expected failure is
`a_holder_keeps_what_it_stored_with_no_quorum…` in the model.
