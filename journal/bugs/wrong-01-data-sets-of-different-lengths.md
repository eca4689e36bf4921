# WRONG 1: data sets of different lengths are accepted, and rows count twice

**Narrowed.** Rows are drawn only in a run whose charter says how many there are. Their contents and their order are not checked.

## How it showed

The review of b89677d found it.
With the README's run file, two trainers with 8,192 and 20,000 rows counted up to 73 rows twice in an epoch, with no warning.

## Cause

A sample's id is a place in a shuffle that depends on the count of rows. Without `rows` in the charter, each peer used its own count.

## Fix

`sampler` and `draw` raise `DataSetError` in such a run, and say what the organiser must do. The README's run file has `rows`.

## Tests

`test_rows_are_not_drawn_in_a_run_that_does_not_say_how_many_there_are` (`python/tests/test_inputs.py`), which failed before.

## Cost

A run without `rows` can be trained only by loops with data of their own.

## Attacks

`Peer.draw` with a count of its own is refused too, and now has a test. The examples and the README's walk-through still run.

## What is left

Data sets of one length but other contents, or another order, cannot be told apart. One row then has different ids at two peers, and can count twice in an epoch, with no warning.
No fix was tried. The expected failure is `test_a_peer_that_has_the_rows_in_another_order_is_refused`.
