# HANG 127: one bit in `handovers.log` destroys an intact vote file

**Fixed.** The peer keeps its vote file, fetches the handovers, and votes on.

## How it showed

An independent test of the disks found it at 31daad28.
One bit was flipped at one of three voters, which restarted at epoch 10. At epoch 197 nothing more was backed or saved, and no message named the file.

## Cause

All from the first bad record on is dropped without a word (`crates/node/src/disk/votes.rs`), and the vote file, which no longer fits the log, is replaced.

## Fix

A vote file whose anchor does not follow from the log is left on the disk. The peer writes and sends no vote until its log leads there, and then takes the file up with its votes (`finality/vote_writer.rs`). A warning names the damaged file.

## Tests

`a_voter_that_has_lost_only_its_handovers_fetches_them_and_votes_on`, in `crates/protocol/tests/hostile/snapshots.rs`.

## Cost

If no other peer has the handovers, its user must delete `votes` before `recover --force`. The warning says so.

## Attacks

An independent test damaged or deleted the log at the steward and at another voter, also after a rollback, and they voted on. But a log that is missing gets no warning. With both of two missing,
`recover --force` said only that no peer can vote. It now names the remedy.
