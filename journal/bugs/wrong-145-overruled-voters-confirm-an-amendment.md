# WRONG 145: voters whom a rollback has overruled confirm an amendment

**Fixed.** Found by an independent test of the organiser's orders.

## How it showed

A quorum that had missed a rollback confirmed `amend --cool-down 15`. It was counted in the undone history's steps, so the true run ended at once when the peers met.

## Cause

The organiser's folder checked for a missed order before warrants and orders, and not before amendments.

## Fix

`amend`, also when it only lists, and `sign` refuse without `--force` while no peer in reach has the last order.

## Test

`peers_that_have_missed_the_last_order_confirm_no_amendment_unless_it_was_never_delivered`, in `crates/cli/tests/organiser/orders.rs`.

## Cost, and what is left

An order that was signed offline and never delivered stops `amend` too, until `sign --abandon` ([HANG 200](hang-200-abandoned-order.md)).
