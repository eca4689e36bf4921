# LATE 2401: a program with two phases ended every trainer at the switch

**Fixed.** Found by an independent test of the reference, by a model. It came with [the reference](../one-reference.md), and no release had it.

## How it showed

All volunteers called `minimize` with one loss until epoch 10, and then with another. The second call raised on every peer, and the run stood at epoch 10. A second `collate`, count or data set did the same.

## Cause

A run had one loss and one set of rows until the organiser amended it.

## Fix

A trainer that has matched the reference may go on to another phase, and [tells the run](../one-reference.md#phases), so that newcomers are let in too. Its folder notes its last batch, for a restart at the switch.
[Some newcomers](late-2405-newcomer-in-an-unannounced-phase.md) are still refused.

## Cost

In a run that has had phases a wrong loss is only warned of, as in every run with no fingerprint before version 3004. A refusal waits for one more answer from the proposer. A trainer writes about 60 bytes an epoch, unsynced.

## Tests

The four with `phase` in their names in `python/tests/test_later_trainers.py`.
