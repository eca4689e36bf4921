# LATE 701: a compiled loss with selected weights failed to compile

**Fixed.** It compiles.

## How it showed

An independent test of the fixes to batch weights found it, before any release had it.
`(losses[mask] * weights[mask]).sum()` under `fullgraph=True` raised `BackendCompilerFailed`.

## Cause

The check for counts in products branched on a size that depends on the data.

## Fix

Such factors are left out of that check.

## Tests

`test_a_product_that_hides_none_is_not`, in `python/tests/test_products.py`, which failed before.

## Cost

A count that hides in such a factor is not seen in that compiled code.
