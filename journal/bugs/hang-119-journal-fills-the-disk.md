# HANG 119: the journal takes the room for the state that would replace it

**Fixed.**

## How it showed

An independent test of the disks found it at 31daad28, with default settings and no fault. One of three holders had room for five states, where the guide asked for two or three.
It held one state and nine updates, and told no more epochs. At epoch 380 nothing was backed or saved, and a restart did not help.

## Cause

A holder wrote up to 16 updates after a state, or 128 with Muon, whatever room it had. Only a new state replaces them, and that no longer fitted.

## Fix

`storage/room.rs` keeps account of the free room between two measurements. A holder stores the state whole, in place of an update, if that update would leave room for under two states.
While the journal is smaller than a state it waits until only one would fit, so that small updates do not cost a whole state each.

The guide's figure was wrong too. It is four states: the saved checkpoint, the next, the journal or its base, and one being written.

We did not let a full holder delete its journal to make room. It may be the only copy of backed epochs, and another program could take the room before the state is written.

## Tests

`a_holders_journal_never_takes_the_room_for_its_next_state`, in `crates/protocol/tests/hostile/room.rs`. It failed before.

## Cost

A holder with little room writes more: at worst a whole state in every epoch. One with room for its longest journal writes what it did.

## What is left

A disk that an earlier release has filled needs room for one state from its user. Other files, failed deletions and unsaved checkpoints are HANG 128 and HANG 30.
