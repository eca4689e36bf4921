# WRONG 13: a leader says "saved" before its disk knows

**Fixed.** A peer tells its user only the saved checkpoint that its synced vote file names.

## How it showed

The review of b89677d found it.
In fuzz seed 11058289 a leader died within milliseconds of the anchor that saved a checkpoint, and lost its state. It then found only a cut-off
peer's round, and answered from below what it had called saved.

## Cause

`saved` was read from the log in memory, which is ahead of the vote file.

## Fix

`Assurance::saved`, from which the status and Python take theirs, comes from the synced vote file, for every peer. After an order that may have given
it up, none is told until the disk has caught up. The anchor itself is not held back: the checkpoint is saved whether or not its leader lives.

The lab's record now has both moments. `saved` is the anchor, by which copies and deletions are judged as before. `told_saved` is each peer's
word to its user, and no peer may start below its own.

## Tests

`a_leader_that_dies_as_it_calls_a_checkpoint_saved_does_not_come_back_below_it` and `a_peer_calls_nothing_saved_that_it_cannot_write_down`,
in `crates/lab/tests/one_history.rs`.

## Cost

`saved` is told one sync later. On a full disk it stays where it was.

## Attacks

Every reader of the log's `saved` in memory was traced, and none tells a peer's user. A visitor is told it, and `export` calls a checkpoint saved
on the strength of an anchor or two voters. Real peers whose folders were copied back told the old `saved` of their own files, and the new one
once they had met a sound voter. Nothing was found.
