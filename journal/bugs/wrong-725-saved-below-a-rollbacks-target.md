# WRONG 725: `saved` fell below the checkpoint that a rollback went to

**Fixed.** That is, for peers that have run since the checkpoint was saved. One that has restarted can still say less.

## How it showed

An independent check of a record of real peers found it at aca1f257. After `rollback --seal` to the saved epoch 22, all four peers' `saved` was 16, for 8 s.

## Cause

After an order the status fell back on the ledger's saved checkpoints, which are only those that the anchors name.

## Fix

It also goes by all that it has known to be saved in this life.

## Tests

`test_so_is_one_that_the_anchors_no_longer_named`, in `python/tests/test_branches.py`.

## Cost

None. A peer that has restarted since such a checkpoint was saved no longer knows that it was. Like the newcomer of [WRONG 108](wrong-108-saved-is-none-after-a-rollback.md), it says less until three voters have signed again.
