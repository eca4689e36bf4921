# HANG 2: one owner whose disk stalled stopped the whole swarm

**Fixed.** An owner that does not finish its sum loses its chunks, and owns none until it has.

## How it showed

With a large state, owners shelve parts. One owner's write stalled, and its sum waited for it. It went on checking in, and no
epoch closed again, at 800 simulated peers too.

## Cause

Owners were barred if they were gone, forged, or took parts slowly, but never if they had all their parts and did not vouch.

## Fix

Once one owner has vouched for a set, the others have 10 s, and a second for each 25 MB that they must add up
(`Reducer::bar_overdue`). Where none has vouched nobody is barred, so a swarm of slow machines goes on as before. A peer with an overdue
sum from an earlier round says that it may not own. That spares later epochs the wait, and covers a round that was given up first.

## Tests

`crates/protocol/tests/hostile/owners.rs`: `an_owner_whose_sums_never_end_holds_the_others_up_only_once`, and the control `owners_that_all_sum_slowly_close_epochs`.

## Cost

A stalled owner costs one epoch that wait. A slow owner beside quick ones loses its chunks for the round, and its parts are sent again.
