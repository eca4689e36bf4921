# WRONG 132: integer buffers stuck far below 2^24

**Fixed.** Found by an independent test of the step.

## How it showed

With 512 batches an epoch, a counter at 500,000 never moved, and untouched entries of a table did.

## Cause

Batches handed in whole values, which were added up in float32.

## Fix

In a new run an integer buffer's flag has each value's change too (`Optimizer::Changes`). The step adds the mean change if that agrees with the mean value to within 2^-14 of it, and otherwise takes the mean value. Changes alone would be applied twice at staleness 1, and a value that the loop sets would swing for ever.

## Tests

`python/tests/test_buffers.py`, `test_large_integers_count_exactly_and_those_beside_them_stay`, and `crates/tensor/tests/buffers.rs`.

## Cost, and what is left

Integer buffers take twice the room and traffic. Runs that are signed keep their rule. By reasoning, at staleness 1 an integer that batches overwrite, and that moves by less than 2^-14 of itself, can be off by that share. The mean of some thousands of batches on one peer can also be rounded by more than that, and is then taken as it is.
