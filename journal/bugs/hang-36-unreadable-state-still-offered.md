# HANG 36: one voter's unreadable state file keeps a restarted swarm of three waiting

**Open.** No fix has been tried. Restart that peer.

## How it showed

A tester found it at 4fb538e on real processes, three times of three, and once of once at c73ec37. Three voters had stopped at backed epoch 18. One started, loaded its state and waited for a quorum.
Reads of that one file then began to fail, as on a bad sector, and the other two started with sound disks. Nobody told an epoch for as long as the tester watched: 150 s once, and 45 s twice.

The peer logged "cannot send a chunk from the disk" 4,628 times. It did not stop, and its status had no warning. It said that it reached two of the three voters, and advised starting the others, though all three ran.
No data was lost, and no answer was wrong.

With no fault, all three were in step within 5 s. So they were once that peer was restarted with the fault still there, twice of two. When the reads failed for only 40 s, the swarm went on 10 s after that.
With four voters, the others went on without it after 10 to 40 s.

## Cause

This is from the logs and from reading. The state stays in its file, and is still offered. Each request for a chunk fails at `Action::Send` in `crates/node/src/driver/actions.rs`, which hangs up on the asker.
The asker comes back and asks again, some 30 times a second, so the links that the quorum needs never last.

The offer is never withdrawn. [HANG 35](hang-35-failed-read-ends-the-peer.md)'s limit counts only recalls, and those come after the quorum. It is not known why the others ask this peer for chunks.

## What is left

All of it. After such failures the peer could withdraw the state, decline without hanging up, or count them towards `MAX_FAILED_RECALLS`.

`a_donor_gives_up_a_state_that_it_cannot_read`, in `crates/node/src/driver/tests.rs`, is expected to fail. It shows the cause with one donor and one asker, and not the wait of three voters.
