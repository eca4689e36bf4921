# WRONG 256: an encoder got a published decoder's weights

**Fixed.** Found by an independent test of the clients and connectors.

## How it showed

`nn.Transformer`'s encoder was loaded with the decoder's weights, and trained those.

## Cause

Two prefixes fitted equally, and the alphabet broke the tie.

## Fix

If several parts of the file fit the model's names and shapes, it is refused, and told to name its part.

## Tests

`python/tests/test_published.py`, `test_a_model_that_fits_two_parts_of_a_file_must_say_which_it_is`.
