# HANG 36: one voter's unreadable state file keeps a restarted swarm of three waiting

**Fixed.** A peer sends nothing of its state until it has read the chunk that failed.

## How it showed

A tester found it at 4fb538e on real processes, three times of three, and once of once at c73ec37. Three voters had stopped at backed epoch 18. One started, loaded its state and waited for a quorum.
Reads of that one file then began to fail, as on a bad sector, and the other two started with sound disks. Nobody told an epoch for as long as the tester watched: 150 s once, and 45 s twice.

The peer logged "cannot send a chunk from the disk" 4,628 times. It did not stop, and its status had no warning. It said that it reached two of the three voters, and advised starting the others, though all three ran.
No data was lost, and no answer was wrong.

With no fault, all three were in step within 5 s. So they were once that peer was restarted with the fault still there, twice of two. When the reads failed for only 40 s, the swarm went on 10 s after that.
With four voters, the others went on without it after 10 to 40 s.

## Cause

The state stays in its file until it is announced, and was still offered. A chunk that cannot be read fails at `Action::Send` in `crates/node/src/driver/actions.rs`, which hangs up on the receiver.
The protocol was never told why, and sent again as soon as they had met again, some 30 times a second. So the links that the quorum needs never lasted.

Nobody has to ask for a chunk: a seated peer sends the first of its state as filler, to measure its link. [HANG 35](hang-35-failed-read-ends-the-peer.md)'s limit counted only recalls, and those came after the quorum.

## Fix

The driver reports the chunk (`Event::Unsent`). If it is one of the peer's own state, the peer withdraws that state from the exchange, sends no filler, and recalls the chunk each second (`on_unsent` in `replica.rs`).
It offers the state again once that works, and offers any later state at once. It keeps the state and the file, and says that it has them, so the others wait for epochs that are only there.

## Tests

In `crates/node/src/driver/tests.rs`, `a_donor_gives_up_a_state_that_it_cannot_read` failed before. `a_donor_offers_its_state_again_once_it_can_read_it` is its control.

The tester's case was written anew, and hung before. Now all three are in step within 20 s, with the fault still there: that peer downloads the next state.
With the backed epochs only in that file, three voters and five waited while the reads failed, for 45 s and for over two minutes, and then went on with every epoch.

## Attacks

A second tester, at c20566d, tried failing and flapping reads, a rotted file, and an only copy that could not be read, with three and five voters. Nothing was lost, and all were in step in 6 to 18 s if another disk had the state.

## Cost

None in formats or messages. The first failed read still closes one connection. If no later state comes, the peer stops after a minute of failed reads, or at once if the file is damaged, as in HANG 35.
It then has to be started again, and shows `disk` if it needs that file.
