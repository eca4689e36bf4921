# WRONG 129: reshuffled floats passed the trainers' comparison

**Fixed.** Found by an independent test of the Python client.

## How it showed

With no fingerprint, a volunteer with another order was neither refused nor warned, and rows counted twice in every epoch.

## Cause

Sketches whose exponents differed by one counted as nothing to compare, and that was silent.

## Fix

A digest says whether rounding could have moved its exponent. If not, another exponent means other rows. Digests that still cannot be compared bring a warning.

## Tests

`python/tests/test_drawn_rows.py`, `test_floats_in_another_order_differ_though_that_gives_their_sketch_another_exponent` and the next.
