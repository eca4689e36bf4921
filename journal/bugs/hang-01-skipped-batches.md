# HANG 1: a loop that skipped one batch in twenty never closed an epoch

**Narrowed.** At a target of 32,768, and up to about 100,000, one trainer may leave out any share of its batches.

## How it showed

One trainer with one NaN in twenty batches computed eight times the target of 32,768, and closed no epoch. Nothing warned.

## Cause

Each batch that is left out starts a new span of sample ids. A pile with 128 spans silently dropped every further batch, and
was never cut.

## Fix

A contribution may have 32,768 spans, and a pile is cut when it has half of that. To keep seals small, a sum
that has the target takes no input that would bring it over 65,536 spans, in either round. Ids from fingerprints still take at most 128.

## Tests

`crates/protocol/tests/hostile/skipping.rs`: `a_sole_trainer_may_leave_out_any_share_of_its_batches`, `a_sole_trainer_closes_epochs_with_a_gap_after_every_sample`,
`trainers_that_leave_out_one_batch_in_four_close_epochs` and `many_gaps_do_not_swell_a_seal`.

## Cost

Nothing for loops that skip nothing. A gap costs about 40 bytes in the stored seal, and in each check-in from the cut until the seal. For a
sole trainer that skips every other batch at a target of 32,768, that is 160 kB with batches of 8, and 1.3 MB with batches of 1.

## Attacks

Four trainers with a gap after every sample, at a target of 200,000, sealed 10 MB. In hex that is more than a checkpoint's header could hold, so such a state could not be saved,
as in HOLE 8. One member with made-up gaps could do the same. The header may now have 100 MB (`the_header_has_room_for_the_largest_seal` in `crates/tensor/tests/checkpoint.rs`).
Large check-ins on thin links were not tried, since the simulator's trainers leave no gaps.

## What is left

One peer's share of an epoch holds about 100,000 gaps: six contributions of 16,384. That takes a target of over 100,000 batches, with
one or two trainers. The epoch is then skipped every 40 s or so, and none closes. Use larger batches, or filter the data set
beforehand. The expected failure is `a_sole_trainer_closes_an_epoch_with_more_gaps_than_all_its_contributions_hold`.
