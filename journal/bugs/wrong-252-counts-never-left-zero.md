# WRONG 252: counts by class never left zero

**Fixed.** Found by an independent test of the clients and connectors.

## How it showed

After 10 epochs, 100 integer counts added up to 0, where 80 were due.

## Cause

Each epoch rounded its mean, so a mean change of under a half was lost.

## Fix

In a new run the state keeps the fraction, and loads and exports round it. See [WRONG 132](wrong-132-large-integers-stuck.md).

## Tests

`python/tests/test_buffers.py`, `test_integers_that_most_batches_leave_alone_advance_and_are_exported_as_they_are_loaded`.

## Cost, and what is left

Runs that are signed keep their rule. A fraction is kept to 2^-14, as far as float32 holds it. Only `export --optimizer` has it.
