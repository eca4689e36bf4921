# WRONG 2155: guessed weights shrank to zero

**Fixed.** An independent test of the round's arithmetic, by a model, found it.

## How it showed

`Peer` loops gave `weight=0` for one batch in three, and no weight for the others. After 290 epochs every batch weighed 0, and epochs closed with no gradient.

## Cause

A batch with no weight was given the last epoch's mean weight for each sample. That mean had the empty batches and the last guesses in it.

## Fix

A guess is made only where the mean is over 1, as beside peers that count tokens. Otherwise a batch weighs its rows, so these loops get the exact result.

## Test

`empty_batches_do_not_shrink_the_weight_of_those_that_name_none` in `python/tests/test_peer.py`.

## Cost

Beside peers whose counts are under 1 for each row, a batch with no weight is no longer scaled down to theirs.
