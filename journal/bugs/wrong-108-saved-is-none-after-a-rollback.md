# WRONG 108: `saved` is `None` for the checkpoint that a rollback went back to

**Fixed.** Found by an independent test of clients' records.

## How it showed

Loops that had been told `saved = 15` were told `None` with the state of saved checkpoint 5, until the next anchor with three receipts.

## Cause

The log knows one saved checkpoint, and none once an order has undone that. The status then forgot all the earlier ones too.

## Fix

It forgets only those that the order gives up. The ledger keeps that list on the disk, so `status()` and a restarted peer know it too.

## Test

`test_the_checkpoint_that_a_rollback_goes_back_to_is_still_called_saved` and the one after it, in `python/tests/test_branches.py`.

## Cost, and what is left

A peer that never heard of any saved checkpoint which the order keeps, such as a newcomer, says `None` until three voters have signed for one again.
