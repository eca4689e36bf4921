# WRONG 647: Lightning's `overfit_batches` trained on all rows

**Fixed.** It is refused before the run is joined.

## How it showed

An independent test of the clients noted that the option was accepted. Lightning alone repeats the same few batches, and under the connector each pass had new rows.

## Cause

The option only shortens a pass and turns shuffling off, and the swarm chooses the rows whatever the loader's order.

## Fix

`fit` raises `DataSetError`. `limit_train_batches` is still accepted, since programs use it for the length of a pass. The guide says that it keeps no rows out.

## Tests

`test_so_is_lightnings_overfit_batches`, in `python/tests/test_users_parts.py`, which failed before.

## Cost

None.
