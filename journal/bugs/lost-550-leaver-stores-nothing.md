# LOST 550: a holder with room for only one more state stores nothing as it leaves

**Fixed.** Nothing saved or backed was lost.

## How it showed

An independent check of clients' records found it. Two of four trainers left at epoch 10. The other two had 1.3 states free, trained to epoch 45, and were stopped with SIGTERM. The run then went on from update 11.

## Cause

A state that cannot be saved may not take the room of the next checkpoint. That rule also held for the state that a peer stores as it leaves.

## Fix

A peer that leaves stores its state whenever that fits (`Checkpoints::store_parting`).

## Test

`a_peer_that_leaves_stores_its_state_though_that_takes_the_last_room`, in `crates/protocol/src/storage/tests.rs`, failed before. The finder's case was not played again on real processes.

## Cost

Such a peer starts again on a full disk. It says so, and tells no epoch until it has room. While it runs it still stores no state that cannot be saved, so a crash of all such holders loses the epochs since the last save.
It warns of that (`disk_nearly_full`), which `a_holder_that_stores_nothing_for_want_of_room_says_so_until_it_has_more` tests. To store the state would fill the disk, and a peer on a full disk cannot train.
