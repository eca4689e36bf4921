# WRONG 2351: under `Trainer` and Lightning the order of the rows was never watched

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

A `Dataset` served the run's rows through a shuffle of its own. `minimize` refused it, and both connectors trained: 20 of 20 updates were of other rows than their seals named.

## Cause

The connectors wrap each batch in a named tuple, and the watch looked only into plain tuples, lists and dictionaries.

## Fix

The watch gets the batch itself, and looks into subclasses too, and at a batch's only part without its name. The wrapper also hid a `None` from the checks, which leave such a batch out. Rows that were changed on the way still tell the watch nothing.

## Cost

None.

## Test

In `python/tests/test_odd_programs.py`: `test_a_framework_refuses_a_data_set_that_shuffles_the_runs_rows`.
