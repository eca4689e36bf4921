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

One simulation of each scenario, at b89677d and with the fixes of WRONG 4, HOLE 5 and 8, HANG 1 to 3, 5, 11 to 14, 16 and 17, and
LATE 4 and 8. The second build also had the first fixes to checkpoints and votes.

| `swarmstep lab sim` | epochs an hour | median epoch | longest | longest catch-up |
| --- | --- | --- | --- | --- |
| `scenarios/village.toml` | 181.1, then 182.2 | 19.9 s, then 19.8 s | 23.3 s, then 22.2 s | 27.2 s, then 12.9 s |
| `scenarios/cable-town.toml` | 72.8, then 69.6 | 45.2 s, then 46.6 s | 66.5 s, then 61.0 s | 47.3 s, then 24.5 s |

Single runs of a dozen epochs cannot tell a difference of 4% from chance.
