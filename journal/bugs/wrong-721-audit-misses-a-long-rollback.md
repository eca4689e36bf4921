# WRONG 721: `audit` and `credit` counted the epochs that a long rollback had undone

**Fixed.**

## How it showed

It was found by looking for the mistake of [WRONG 720](wrong-720-restart-wipes-counts.md) elsewhere. A folder has a rollback over more than 16 view changes, and no seal since. All the undone epochs counted.

## Cause

The audit heeded the order only if the last seal's lineage still had the order's floor.

## Fix

It heeds the last rollback that is later than the last seal, whatever the lineage says. The history then ends at the floor, or at the last kept seal before that.

## Tests

The second half of `an_audit_counts_no_epoch_that_a_rollback_has_undone_though_nothing_was_sealed_since`, in `crates/cli/tests/organiser/orders.rs`. Its order is real, and the seal with the long lineage is made up.

## Cost

None.
