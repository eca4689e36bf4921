# LATE 760: a straggler that had met no voter never caught up without a quorum

**Fixed.** The rule that caused it is undone. It was in no release.

## How it showed

An independent test of the fixes found it at f1ed17b2, on real processes. The only dialable peer had `--no-vote`, and five voters could not be dialled. Two of those were killed, and a `--no-vote` trainer slept for 40 s.
Ninety seconds after it woke it was still over 250 epochs behind, and `waits_for` was empty. That was so with QUIC and without.
It caught up in 3 s at aca1f257, or if no voter was killed, or if the dialable peer had a vote.

## Cause

To narrow [HOLE 3](hole-03-one-member-replaces-the-weights.md), 7e975dbe had a peer with no vote refuse every state without witnesses until a voter had spoken to it directly. Here none ever does.

## Fix

That rule is gone. Such a peer cannot tell a member who hides the voters from an honest one whose voters have left, and a time limit would only make the former wait.

## Test

`a_sleeper_that_can_reach_no_voter_catches_up_without_a_quorum`, in `crates/protocol/tests/hostile/sieges.rs`, failed before.

## Cost

As at aca1f257, a member who changes the code can impose its weights on a newcomer that has met nobody else. That test is an expected failure.
