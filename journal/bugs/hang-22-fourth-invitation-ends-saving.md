# HANG 22: a fourth invitation could end the saving

**Fixed.** Unless resignations or a revocation force it, a handover waits until a quorum of the next voters is able to vote.

## How it showed

Ten peers in memory voted under three invitations, eight of them under one. A peer with a fourth invitation came, and so only one machine of each was to vote.

- With two of those four away, the handover was made, and nothing more was saved, though nine peers of eleven were there.
- With three of them behind, the [rule for handovers](wrong-05-backed-epoch-discarded.md) refused it. The leader proposed it again and again, and no other anchor was made, though seven voters of ten were in step.

## Cause

The leader proposed a handover whenever the voters should change, without asking whether the next ones could anchor.

## Fix

`Leader::could_anchor`. Until it holds, the present voters go on with ordinary anchors. What voters accept is unchanged.

## Tests

Both cases are in `crates/protocol/tests/hostile/fourth_invitation.rs`, and failed without the fix.

## Cost

Until then the shared invitation keeps its many votes, and no other change of voters is made, unless resignations or a revocation force one.

## Attacks

None yet. A fourth invitation that comes together with a revocation, or with so many resignations that the rest are no quorum, was not tried, and is not covered.
