# WRONG 2203: with `batch_size`, a guessed count was never tested

**Fixed.** Found by a model that read the journal for faults that were not listed.

## How it showed

With `batch_size` set, Lightning's `(losses * mask).sum() / mask.sum()` weighed by rows.

## Cause

Rows may affect each other in such a run, so no swap was made, and the first guess was believed.

## Fix

A guessed count gets the swap. If the four gradients do not add up, but would under other positive weights, the rows are independent and the count is wrong. The next guess is then tried, divisors last, and at the end the program is asked to state it.
Where rows do affect each other no weights will do, and the first guess stands. The run's reference holds all trainers to it.

## Tests

`test_a_guessed_count_is_tested_though_the_batch_size_is_fixed`, in `python/tests/test_first_trainer.py`, which failed before.

## Cost

Three more batches in each trial of such a program. A `loss_tolerance` of 1 still turns all checks off.
