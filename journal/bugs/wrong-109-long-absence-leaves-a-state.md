# WRONG 109: a long absence leaves a state on a holder's disk for good

**Fixed.** Found by an independent test of disk faults.

## How it showed

A holder with `--history 0B` was away while the others changed their view 55 times. It then said that the run had gone on without its saved checkpoint, which was false, and kept the file.

## Cause

An anchor remembers 48 branches. Beyond those, the holder cannot prove that the floor descends from its checkpoint.

## Fix

Every peer keeps every handover, each handover names its own last 48 branches, and every later floor descends from a handover's. So where the newest anchor has forgotten, the first handover after the checkpoint is the proof (`AnchorLog::has_passed`).
To make sure that there is one, the leader proposes a handover once 32 branches have had a floor since the last, even if it changes no voter.

Two other fixes were weighed: to trust that a log with no order keeps its floors, or to keep only the newest such checkpoint.
Both would delete a saved checkpoint if old disks had forked the log meanwhile, which is [LOST 2](lost-02-saved-checkpoints-deleted-after-a-fork.md).

## Test

`a_holder_that_was_away_for_more_branches_than_an_anchor_names_deletes_its_old_checkpoints`, in `crates/protocol/tests/hostile/room.rs`.

## Cost, and what is left

One more handover for every 32 branches, at most. A log has no handovers from before the organiser's last order. So a holder that missed over 48 branches and then an order still sets its checkpoint aside, which that order may indeed have given up.
