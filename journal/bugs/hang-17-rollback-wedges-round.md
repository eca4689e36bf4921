# HANG 17: a rollback to the newest seal wedged the round

**Fixed.** The round is begun again at once.

## How it showed

The review of b89677d found it.
In seed 11042818 the proposer refused about 700 of its own proposals, and 40 s were lost. With a large model it would be minutes.

## Cause

A seal names the newest rollback, and only a mustered round may name another than its parent does.

## Fix

The proposer of an inherited round regroups when the anchor has a later rollback than the round's parent (`verdict::predates_rollback`).

## Tests

`a_rollback_to_the_newest_seal_does_not_wedge_the_round` in `crates/lab/tests/round_endings.rs`, on six seeds.

## Cost

None. What was computed is kept.

## Attacks

The test's case also passed on seeds 7 to 14.
