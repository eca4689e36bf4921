# WRONG 725: `saved` fell below the checkpoint that a rollback went to

**Fixed.**

## How it showed

An independent check of a record of real peers found it at aca1f257. After `rollback --seal` to the saved epoch 22, all four peers' `saved` was 16, for 8 s.

## Cause

After an order the status fell back on the ledger's saved checkpoints, which are only those that the anchors name.

## Fix

It also goes by all that it has known to be saved in any life. Those are in its ledger, the newest 1,024.

## Tests

`test_so_is_one_that_the_anchors_no_longer_named`, in `python/tests/test_branches.py`.

## Cost

Up to 120 KB in the ledger. A peer that never heard of the save says less until three voters have signed again, like the newcomer of [WRONG 108](wrong-108-saved-is-none-after-a-rollback.md).
