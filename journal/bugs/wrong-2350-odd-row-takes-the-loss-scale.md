# WRONG 2350: one odd row took the loss scale to 1

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

With float16 and `loss_scale=65536`, one row of 16,384 had a finite loss and no finite gradient. The trainer ended its checks with a scale of 1, and updates were 20 to 24% off.

## Cause

The checks seek odd rows out. They halved the trainer's own scale until the batch had a finite gradient, and left it there when it never had.

## Fix

Each batch of a check begins at the trainer's scale, and lowers a copy by 16 at a time. The trainer's own is fitted once, to the best of three ordinary batches.

Keeping any lower scale that works was not chosen: one row with a huge gradient would still set it for all. Never touching the trainer's scale was tried first, and it then dropped a batch for each halving.

## Cost

One more batch at the start, with a loss scale. A batch with such a row takes five passes in a check.

## Test

In `python/tests/test_odd_programs.py`: `test_a_row_whose_gradient_is_never_finite_leaves_the_loss_scale_alone`.
