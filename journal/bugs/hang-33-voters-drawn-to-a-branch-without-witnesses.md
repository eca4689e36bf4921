# HANG 33: after a short cut, voters are drawn again and again to a branch whose state they refuse

**Fixed.** It needs no hostile member.

## How it showed

The author of [a fix for HOLE 3 that was left out](hole-03-one-member-replaces-the-weights.md#a-fix-for-scattered-voters-that-is-not-in-the-tree) tried that on 1,000 randomly cut swarms, and found this in one of them. The cause is older.
Three voters of four were left, and a peer with no vote had the longest branch. The voters settled on one state, and made no anchor in 150 s.

## Cause

A voter stays away from a branch that has no [witnesses](../../docs/history.md#whose-state), unless it lacks the anchored head. It judged that by the seals that it had passed by hash, and those that come with a download need not reach back to the head.
So a voter that had taken another's state left the quorum's round for the longer branch, refused its state after 10 s, and was drawn there again.

## Fix

A state that had witnesses, and whose seal has the head behind it, counts as having the head (`Replica::shuns`). That decides only where a voter goes, and not what it holds or votes for.

It shuts no voter out of the quorum's branch. A branch is shunned only while the anchor is stale, the guard is up, and too few voters are on it for its state to be taken.
Each offer is judged anew, so more witnesses, a new anchor or the fall of the guard ends that.

## Tests

Two in `crates/protocol/tests/hostile/sieges.rs` fail without the fix. `voters_anchor_again_after_a_short_cut_in_which_a_peer_without_a_vote_got_furthest` shows the hang, with no fault but a dead voter and the cut.
`voters_that_have_taken_one_anothers_state_stay_away_from_a_longer_branch_that_no_voter_is_on` shows the cause.

The first test's swarm was also run on seeds 0 to 299, with cuts of 12 s + 0.3 s × (seed mod 40), until all were on one branch and had three new anchors:

| | over 30 s | over 60 s | longest |
| --- | --- | --- | --- |
| before | 46 | 16 | three had not got there in 150 s |
| after | 2 | 1 | 62 s |

In those two, seeds 1 and 200, the voters were on one branch within 14 s and stayed there, yet made no anchor for about 45 s more. That is [LATE 41](late-41-donor-declines-after-a-cut.md), and both were slower before the fix.

## Attacks

A tester at 69f08a4 cut three live voters of four and a quick peer without a vote all apart, 23 times, for 12 to 25 s. Each time all were backed again within 24 s.

## Cost

Such a branch loses to the voters' however long it is, as it already did where they had stepped to their state. No format changes.
