# WRONG 611: a rollback takes force after `sign --abandon`

**Fixed.** A folder whose command has begun to deliver an order refuses to abandon it.

## How it showed

An independent test of the fix for [HANG 281](hang-281-reserved-states-fill-disks.md) froze one of three peers just as a rollback was delivered. The command said that the order may be in force, and a second one advised `sign --abandon`.
That said that no peer was expected to have the order, which took force when the peer woke.

## Cause

The folder let any order be abandoned until a later request had shown that peers had it, even one that its own command had sent.

## Fix

The command notes in `final-order` that the delivery begins. If it ends in doubt, it says that a peer may take the order when it wakes, and that another order with `--force` settles it.

## Tests

`an_order_whose_delivery_has_begun_cannot_be_abandoned`, in `crates/cli/tests/organiser/orders.rs`. The case with a frozen peer was not played again.

## Cost

The rollback stays in doubt while the third peer is frozen, since nobody can tell whether it has taken the order. Going on with two reserved copies would break the rule of [LOST 100](lost-100-late-rollback.md).
A command that is killed between that note and its first message must be run again with `--force`. An offline key still has only the organiser's word that an answer was not pasted.
