# WRONG 47: `Peer.step` mishandled some batches in silence

**Fixed.** It counts batches that come from an iterator, and raises `DataSetError` for the two mistakes below.

## How it showed

A tester of the clients found it at 0e61a4b, on real processes.

- A loop drew its rows, and gave `step` only their number. One seal of 280 samples had 224 distinct rows, under a target of 256.
- A loop gave `step` one batch twice, or an iterator of batches. Every step was dropped with no warning, and no epoch closed.

## Cause

A number has no ids, so nothing stopped a quick peer whose lane had wrapped. Ids that overlap are dropped in silence, since two honest draws can have them. And the iterator was used up in counting the samples.

## Fix

`Peer._used` makes a list of the batches, and refuses one that is empty or has the same object twice. It refuses a number if a batch has been drawn since `step` was last given any, or `skip` was called.

## Tests

In `python/tests/test_peer.py`, `test_one_batch_may_not_be_handed_in_as_two`, `test_batches_may_come_from_an_iterator` and `test_a_loop_that_draws_its_rows_may_not_give_only_their_number` failed before.

## Attacks

A second tester, at c20566d, ran the three cases again, and got 122 exact epochs under kills, pauses and 422 interrupts. By reading, a copy of a batch beside its original is still dropped in silence, and a loop that draws ahead can still give a number for every other batch.

## Cost

A loop that mixes drawn rows with data of its own must hand in or skip what it has drawn before it gives a number.
