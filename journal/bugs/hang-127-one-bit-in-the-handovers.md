# HANG 127: one bit in `handovers.log` destroys an intact vote file

**Open.** No fix has been tried.

## How it showed

An independent test of the disks found it at 31daad28.
One bit was flipped at one of three voters, which restarted at epoch 10. At epoch 197 nothing more was backed or saved, and no message named the file.

## Cause

All from the first bad record on is dropped without a word (`crates/node/src/disk/votes.rs`), and the vote file, which no longer fits the log, is replaced.

## Tests

[Its script](../../outside/bugs/open/hang_127_one_bit_in_handovers_log_ends_the_saving.py) is expected to fail.

## What is left

Keep the vote file, cast no vote until the log has been fetched again, and name the damage.
