# WRONG 109: a long absence leaves a state on a holder's disk for good

**Open.** Found by an independent test of disk faults.

## How it showed

A holder with `--history 0B` was away while the others changed their view 55 times. It then said that the run had gone on without its saved checkpoint, which was false, and kept the file.

## Cause

An anchor remembers 48 branches. Beyond those, the holder cannot prove that the floor descends from its checkpoint.

## Fix

Only the warning has changed: it says that the descent is not known. Two fixes were weighed, and neither was built. The holder could trust that a log with no order keeps its floors, or keep only the newest such checkpoint.
Both would delete a saved checkpoint if old disks had forked the log meanwhile, which is [LOST 2](lost-02-saved-checkpoints-deleted-after-a-fork.md). A proof needs a peer with the older seals to show the way from that checkpoint to the floor.

## Test

None yet. Its script takes ten minutes.
