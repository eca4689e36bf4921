# WRONG 2356: a term with a schedule was never compared with the run's

**Fixed.** Found by an independent test of the clients, by a model.

## How it showed

A volunteer weighed a term 4 for 1. It warmed up by `epoch`, so the volunteer was let in, and its updates were 100 to 150% off.

## Cause

Losses were compared at epoch 0 only.

## Fix

One batch is also computed at epochs 10, 300 and 10,000. Where it gives something else than at 0, the reference has figures of two batches for that epoch, and elsewhere those of epoch 0 hold for it. An epoch at which either function raises is passed over, since a schedule may end with the run. A term that is on only between those epochs is still missed, and fingerprints of earlier releases have only epoch 0.

## Cost

Four more batches of two rows for a comparison. With a schedule, up to twice the batches that it took before.

## Test

In `python/tests/test_odd_programs.py`: `test_a_term_that_begins_later_is_compared_with_the_organisers`.
