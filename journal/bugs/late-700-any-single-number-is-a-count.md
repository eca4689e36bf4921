# LATE 700: a factor of one element was taken for a count

**Fixed.** Such a factor is a count only if it has always behaved as one.

## How it showed

An independent test of the fixes to batch weights found it, before any release had it.
A masked diffusion loss was refused at its 109th step, in which one token was masked. So was a loss with an annealed temperature of shape `[1]`.

## Cause

Every tensor of one element in a product was compared between batches, to find a `keepdim` count. The input of a last layer that gave one number was read as weights too.

## Fix

It is compared once four of its values have each been a division by a whole number, or by a multiple of the mask's sum. A product of matrices before a loss function is a layer.

## Tests

`test_a_product_that_hides_none_is_not` and `test_a_layer_that_gives_one_number_has_no_weights_of_the_loss`, in `python/tests/test_products.py`, which failed before.

## Cost

A `keepdim` count is refused at its fourth value, not its second. Rows' weights that have one sum by design, as antithetic ones do, look like weights that are normalised over the batch, and need `weight`.
