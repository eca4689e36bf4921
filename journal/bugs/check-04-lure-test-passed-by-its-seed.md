# CHECK 4: the test against luring a peer passed only by its seed

**Narrowed.** The test now plays forty seeds and says what is true; the attack that it had hidden still works.

## How it showed

The review of b89677d found it.
`a_member_cannot_lure_a_peer_into_a_round_of_its_own_and_seal_there` played one seed. At b89677d it failed on 16 of the seeds 0 to 39.

## Cause

The attack works whenever the member is the victim's host, and in that seed it was not.

## Fix

The test was split by that condition. The attack itself is [HOLE 3](hole-03-one-member-replaces-the-weights.md).

## Tests

In `crates/protocol/tests/hostile/histories.rs`, on forty seeds each: `a_member_that_is_not_a_peers_host_cannot_lure_it_into_a_round_of_its_own_and_seal_there` passes, and
`a_peers_host_cannot_lure_it_into_a_round_of_its_own_and_seal_there` is an expected failure.

## Cost

None.

## What is left

A hostile host can lead a peer into a round of its own, and seal there. [Stepping only to a seal that a quorum has](hole-03-one-member-replaces-the-weights.md#stepping-only-to-a-seal-that-a-quorum-has) was tried, and does not stop that.
