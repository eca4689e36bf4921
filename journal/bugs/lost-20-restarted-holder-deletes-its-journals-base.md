# LOST 20: a restarted holder deleted the state that its journal begins with

**Fixed.** A peer keeps every stored state from which its journal leads beyond the floor, whichever life wrote that.

## How it showed

It was found by reading the code, after [LOST 19](lost-19-backed-epochs-given-up.md), and then shown in a unit test. It has not been seen on real processes.
A holder has checkpoint 10 and the updates up to 23, and the floor is 20. Epochs up to 24 may be called backed on that disk's word. The holder restarts and is replaced.
At its first anchor it deletes checkpoint 10 and the updates up to 20. The rest can no longer be replayed there, so if the new holders' disks lag, a blackout loses more than one backed epoch.

## Cause

`delete_superseded` kept the journal only as far as the peer would now *report* it as synced. Updates that were found at the start are not reported, since they may be damaged, and nor is a state
that has not been read. But what the peer had reported in its last life still counted.

## Fix

What may be deleted goes by all that is on the disk (`Checkpoints::bases_beyond`). What is reported is unchanged.

## Tests

`a_restarted_peer_keeps_the_state_from_which_its_journal_leads_beyond_the_floor`, in `crates/protocol/src/storage/tests.rs`, failed before. The models of retention have no journal.

## Attacks

A tester's storms at 69f08a4 restarted holders, and lost no epoch. A replaced holder beside lagging disks was only read, and not staged.

## Cost

A restarted peer may keep an old state and its updates until the floor has passed the last of them, as one that had not restarted already did.
