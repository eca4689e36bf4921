# WRONG 141: a run trains through its confirmed end

**Fixed.** A pause or an end that is taken back is withdrawn, and is never taken for a resume.

## How it showed

An independent test of the organiser's tools found it. After `--end --from 5000`, `--end --from 48` and `--resume --from 5000`, the run skipped from 48 to 4,999 and trained on with no end left.

## Cause

A take-back and a resume were the same change, and a halted run skips to a pending resume.

## Fix

From version 3001 a take-back is `Change::Withdraw`. In a run that began earlier, `Course::resumes_at` passes over a resume for the very epoch of an earlier halt.
Until such a run is upgraded, `amend` refuses a take-back behind a sooner halt, since an older peer may propose the skip. `--resume --from` with no halt at that epoch is refused.

## Tests

`an_end_that_is_taken_back_lifts_no_earlier_halt` in crates/cli/src/amend/tests.rs, and `a_halted_run_skips_to_a_resume_but_not_to_one_that_took_a_later_halt_back` in crates/protocol/src/tests/amendments.rs.

## What is left

A peer of 31daad28 that leads a round still skips, in a run at version 3000 whose last word on halts is a take-back.
