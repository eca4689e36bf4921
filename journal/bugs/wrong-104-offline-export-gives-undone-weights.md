# WRONG 104: `export --offline` writes weights that a rollback undid

**Fixed.** Found by an independent test of disk faults.

## How it showed

After a rollback one bit of `handovers.log` flipped. The export gave the undone epoch, with no word of damage.

## Cause

The log was read up to the damage, and nobody noticed that the vote file's anchor was of a later era.

## Fix

If the log lacks the order of the vote file's era, the folder gives only a state that is named by its seal, with `--offline` or without. The refusal lists the seals.
`audit` and `credit`, which would have counted the undone epochs, refuse too.

## Test

`a_disk_whose_log_has_lost_a_rollback_exports_only_a_state_that_is_named`, in `crates/cli/tests/organiser/orders.rs`.
