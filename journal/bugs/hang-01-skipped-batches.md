# HANG 1: a loop that skipped one batch in twenty never closed an epoch

**Fixed.** One trainer may leave out any share of its batches at a target of up to 262,144 batches. Beyond that, gaps that no seal could hold are refused with advice.

## How it showed

The review of b89677d found it.
One trainer with one NaN in twenty batches computed eight times the target of 32,768, and closed no epoch. Nothing warned.

## Cause

Each batch that is left out starts a new span of sample ids. A pile with 128 spans silently dropped every further batch, and
was never cut.

## Fix

A contribution may have 45,000 spans, and a pile is cut when it has no room for another batch's. To keep seals small, a sum
that has the target takes no input that would bring it over 65,536 spans, in either round. Ids from fingerprints still take at most 128.

A seal must name each gap and fit a message of 16 MB, so some limit remains. One peer's six contributions now hold about as many as a seal does. After every 1,024 gaps
`Rows` works out whether a target's worth of such samples would have over 262,144. If so, the next draw raises `DataSetError` and names a batch size that is always safe.

## Tests

`crates/protocol/tests/hostile/skipping.rs`: `a_sole_trainer_may_leave_out_any_share_of_its_batches`, `a_sole_trainer_closes_epochs_with_a_gap_after_every_sample`,
`trainers_that_leave_out_one_batch_in_four_close_epochs` and `many_gaps_do_not_swell_a_seal`.
`a_sole_trainer_closes_an_epoch_with_as_many_gaps_as_a_loop_may_leave` failed while a share held 100,000. The refusal's test is in `crates/protocol/src/training/rows/tests.rs`.

## Cost

Nothing for loops that skip nothing. A gap costs about 40 bytes in the stored seal, and in each check-in from the cut until the seal. For a
sole trainer that skips every other batch at a target of 32,768, that is 160 kB with batches of 8, and 1.3 MB with batches of 1. At the limit it is 11 MB, and a member with made-up gaps
can send 14 MB where it could send 10. A peer does not know the others' gaps, so its loop is refused even where theirs would have left room.

## Attacks

Four trainers with a gap after every sample, at a target of 200,000, sealed 10 MB. In hex that is more than a checkpoint's header could hold, so such a state could not be saved,
as in HOLE 8. One member with made-up gaps could do the same. The header may now have 100 MB (`the_header_has_room_for_the_largest_seal` in `crates/tensor/tests/checkpoint.rs`).
Large check-ins on thin links were not tried, since the simulator's trainers leave no gaps.

Two, four and seven trainers of one invitation closed an epoch with 262,144 gaps and no skip, within one allowance at their host. So did a trainer whose batches had 1 and 700 spans by turns.
Papers took 3 bytes a gap. But a loan to a visitor has up to eight seals unpacked, and so can outgrow a message from about 50,000 gaps an epoch. That is read from the code, and was not tried.
