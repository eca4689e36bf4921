# HANG 16: a peer that was ahead was silent until the swarm had counted up to it

**Fixed.** A young round skips to that peer's mark even if it has a draft.

## How it showed

The review of b89677d found it.
In seed 11024906 a peer came back from a cut with a higher mark, and told no epoch for minutes.

## Cause

`verdict::skip_to` never skipped once there was a draft. A host that meets the target alone has one before anybody checks in.

## Fix

In a round's first 3 s, a mark beyond the next epoch is skipped to in spite of a draft.

## Tests

`a_swarm_that_always_has_a_draft_still_skips_…` in `crates/lab/tests/round_endings.rs`, on six seeds.

## Cost

That draft's samples, once.

## Attacks

The test's case also passed on seeds 7 to 14.
