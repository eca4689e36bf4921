# HANG 125: a volunteer with no vote cannot train in the morning

**Fixed.** The steward of two voters confirms a round by itself.

## How it showed

An independent test of the history found it. All but the first peer had left in good order. The next to come had no vote, and waited for a quorum.

## Cause

The steward signs a warrant only for two or more next voters. Nor could it confirm the round, since one of two is no majority, and so needed a signer to spare.

## Fix

The other of two can do nothing without the steward. So a steward that has had a quorum since its start, and is not in doubt, needs nobody to spare. The newcomer trains, unbacked.

## Tests

`a_newcomer_with_no_vote_trains_beside_a_steward_that_is_alone`, in `crates/protocol/tests/hostile/stewards.rs`. The model in `reading.rs` covers two voters with a steward and an old disk.
