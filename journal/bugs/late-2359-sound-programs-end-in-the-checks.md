# LATE 2359: four kinds of sound program ended in the checks

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

1. A `collate` that filters out unreadable rows ended with `IndexError`.
2. A data set whose `__getitems__` gives a whole batch ended with `TypeError`.
3. With `loss_tolerance = 1`, a framework's mean squared error ended at its first batch.
4. A loss on a matrix of one column was refused in 13 of 150 starts.

## Cause

1. The checks made batches of one row twice.
2. They read its rows one by one, and gave `collate` a list. The connectors also took the length of such a batch for its rows.
3. The first kind of count was taken untried.
4. The checks fold each matrix's gradient into one row, here one number, which can cancel down to its rounding.

## Fix

1. Rows are passed over if `collate` fails on them alone and not among others.
2. The checks keep such rows' numbers, and read each batch as the loader does. The connectors count the numbers.
3. The first count that the first batch shows is taken.
4. A matrix of under 16 columns is folded into up to 65,536 sums. None of the same 150 starts was refused. Fingerprints keep their figures.

## Cost

A data set with `__getitems__` reads one more row.

## Test

In `python/tests/test_odd_programs.py`: `test_collate_may_filter_out_unreadable_rows`, `test_a_data_set_may_give_whole_batches_and_each_row_counts`, and the last two.
