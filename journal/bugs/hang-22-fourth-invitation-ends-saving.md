# HANG 22: a fourth invitation can end the saving

**Open.** A handover is proposed though no quorum of the next voters is able to vote. Nothing saved is lost.

## How it showed

Ten peers in memory voted under three invitations, eight of them under one. A peer with a fourth invitation came, and so only one machine of each was to vote.

- With two of those four away, the handover was made, and nothing more was saved, though nine peers of eleven were there.
- With three of them behind, the [rule for handovers](wrong-05-backed-epoch-discarded.md) refused it. The leader proposed it again and again, and no other anchor was made, though seven voters of ten were in step.

## Cause

The leader proposes a handover whenever the voters should change, without asking whether the next ones can anchor.

## What was tried

In `Leader::next_voters`, where the voters are not short, a handover was made due only if a quorum of the next voters is new, or is able to vote by `Leader::voting`. Until then the present voters go on with
ordinary anchors, and the shared invitation keeps its many votes. That made both cases pass, and broke none of the protocol's or the lab's tests. It has not been fuzzed, and so is not in.
It does not cover a handover that resignations or a revocation force.

## Tests

Both cases are expected failures in `crates/protocol/tests/hostile/fourth_invitation.rs`.
