# LATE 46: members whose host changed as a round was begun again stayed in the old round

**Fixed.** It cost them 13 s, or up to 24 s after an anchor, and the others sealed without them meanwhile.

## How it showed

The fuzzer found it, with seed 100003375 and all five kinds of disk fault, at c73ec37: "is at epoch 4 while server-8 is at epoch 20". Hung disks had kept the swarm waiting until 30 s after the last churn.
Then 13 peers of 48 sealed fifteen epochs, while the other 35 stayed in a round that had been replaced. The bug is older: the test's scenario shows it at 0c8a5b6 too.

## Cause

A host that leaves a round hands the next one's papers to those who have checked in with it. Here a group's host stepped down, and the next in line left the round 22 ms after taking over, before most members had reached it.

It then hailed them. But a hail draws a peer only to a greater round. Both rounds claimed 48 heads, so their ids decided, and for the old one. By the time that the old one was no longer lively, the new one had counted its few heads.

Its seals did not draw them either. A fresh anchor vouched for their own tip, and a mustered round's seals do not outrank that. The 13 were no quorum, so the 35 waited until the anchor was stale.

## Fix

A member whose own host hails it from another lively round on the same seal asks that host for its papers (`peer/status_exchange.rs`). It takes them by the rule for papers that a host sends unasked, which is only for a higher term.
So a host can do nothing that it could not before.

## Tests

`members_follow_a_new_host_that_has_gone_on_to_the_next_round_before_they_reach_it`, in `crates/lab/tests/round_endings.rs`, failed before: a member had no host for 13.6 s.
The seed plays the same until the muster, and its next seal now lists all 48.

## Attacks

A tester at af60f9c killed, paused and cut off the busiest server of 7 to 10 real peers, about 107 times before the fix and as often after. Every complete record held, and the median wait for a full seal was 3.7 s against 3.9.
The fix has a cost: where two servers came back from a round of their own just as the host died, members followed them into it in 7 of 47 trials, and in none before. The next seal then took up to 11 s, which is less than the bug cost.
The first stall was not reproduced on real processes, and one split of 18 s after the fix was not traced.

## Cost

A request and its answer for each such hail. A member that misses a muster in some other way still [waits for proof](late-09-other-late-seeds.md) before it takes its seals.
