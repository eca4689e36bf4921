# LATE 30: after an order, a swarm at rest can wait again for those who are away

**Open.** It costs time only: up to a minute more before the first answer. The swarm goes on by itself.

## How it showed

The fuzzer found it, with seed 70000302 at ace7f90. After a recovery 63 peers answered in 61.4 s. They took 30 s to muster 50, who made an anchor and sealed a skip. Those then waited for the voters that had missed the muster,
and for 24 s those stayed out. The one that was traced asked for the skip again and again, and dropped it.

## Cause

From the trace of one of those voters, and from reading.

- A swarm at rest waits for nobody while the newest anchor is an order (`lack` in `crates/protocol/src/peer/waiting.rs`). That ends with its own first anchor. If it needs another round before anybody
  has answered, as it does after a skip, that round is at rest again. Its minute for those who are away begins only then.
- That first anchor's head is still the order's. A voter that missed the muster gets the anchor, and its own tip is that head, so its branch counts as vouched for. The skip is by a mustered round that it
  never saw, so it counts for less (`tier_of` in `peer/branches.rs`). The voter follows only when a newer anchor names the skip, or after the 24 s for which an anchor is fresh. But the swarm makes no anchor while it waits for that voter.

## Fix

None was tried. A peer that has seen a quorum meet under an order could count its minute as over. That changes when voters vote, so it needs the models and an attack. The second rule keeps forged seals out, and should stay.

## Tests

`a_swarm_at_rest_goes_on_after_a_rollback_though_one_of_its_voters_misses_the_muster`, in `crates/lab/tests/known_issues.rs`, is expected to fail. One voter of seven falls asleep just after a rollback, and an earlier member is gone.
With a sleep of 10 s, five plays of twenty answered 28 to 77 s after the order, and most others within 7 s. The test tries sixty.

## What is left

All of it. Why 63 peers that start alone need 30 s to muster was not looked into.
