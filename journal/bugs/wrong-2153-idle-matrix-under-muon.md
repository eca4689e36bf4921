# WRONG 2153: under Muon a matrix with no gradient ran away, and with local steps became NaN and stopped the run

**Fixed.** An independent test of the round's arithmetic, by a model, found it. Keepers are mended from version 3004 on, so an older run needs `amend --upgrade`.

## How it showed

A branch that the loss no longer used went on in one direction at full speed. After 300 epochs its loss had gone from 0.016 to 36.
Under local steps the trainer's copy became NaN after about 1,000 steps. Each contribution was refused, and the epoch never closed.

## Cause

Muon scales the momentum up to a full step, however far it has faded. The trainers' norm was 0 in `float32` for values under 1e-23, and the iteration then overflowed.
Nothing took a trainer with unsound weights back to the state.

## Fix

Keepers and trainers take no step for a matrix whose whole gradient is zero, and let its momentum fade. Each matrix of a stack counts by itself. The trainers' norm is at least 1e-15.
A trainer whose cut is unsound, or whose last 16 batches were, goes back to the epoch's state with a fresh optimizer, and warns.

## Tests

`a_matrix_whose_gradient_has_ceased_comes_to_rest_but_in_a_run_of_an_old_version` in `crates/tensor/tests/owners.rs`.
In `python/tests/test_local_steps.py`: `muon_holds_a_matrix_that_has_no_gradient_however_long_that_lasts` and `unsound_own_weights_go_back_to_the_state_and_the_epoch_closes`.

## Cost

A trainer reads each matrix's gradient twice more. If 16 batches in a row are unsound for another reason, its steps in that epoch are lost too.
A keeper sees only the decoded mean. An idle matrix that shares a code's block with another tensor gets that one's noise, and is not held.
