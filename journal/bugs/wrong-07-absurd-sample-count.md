# WRONG 7: `step(gradient, 10**6)` takes all of an epoch's weight

**Fixed.** A batch of over four targets, and over 1,024 samples, raises `DataSetError`.

## How it showed

The review of b89677d found it.
One volunteer with the stock package gave a count of a million. The other three had none of 20,000,000 samples in 20 epochs.

## Cause

Any count up to 2^36 was believed.

## Fix

`Member._hand_in` refuses it, whether it is a number or drawn rows. This catches mistakes. A member that changes the package is HOLE 11.

## Tests

`test_a_batch_of_an_absurd_number_of_samples_is_refused` (`python/tests/test_inputs.py`), which failed before.

## Cost

A true batch of that size must be handed in as several.

## Attacks

NumPy's integers, tensors, floats, zero and negative counts: none gets past the limit.
