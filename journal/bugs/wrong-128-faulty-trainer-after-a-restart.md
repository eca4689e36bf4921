# WRONG 128: after a restart a faulty trainer counts for good

**Open.** No fix has been tried.

## How it showed

An independent test of the step found it at 31daad28.
One of two trainers gave gradients 1,000 times too large, and was left out. After the sound one was restarted, the faulty one counted in 60 epochs of 60. With gradients far too small, it was the sound one that was left out.
After a blackout, one fast faulty trainer also closed 92 epochs of 92 beside three slow sound ones.

## Cause

The last epoch's median breaks a tie, and one epoch alone makes that the faulty peer's norm (`types/norms.rs`). A trainer whose batches all miss their epochs reports no norm.

## Tests

[Its script](../../outside/bugs/open/wrong_128_faulty_trainer_counts_for_good_after_the_sound_one_restarts.py) is expected to fail.

## What is left

Break ties by whose norm has moved from its own past, and report the norms of batches that missed their epochs.
