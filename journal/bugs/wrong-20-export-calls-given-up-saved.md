# WRONG 20: `export --offline` calls a checkpoint saved that an order on the same disk has given up

**Fixed.** What a vote file calls saved is not believed once the log beside it has a later order.

## How it showed

A test that failed now and then found it.
The test `a_saved_checkpoint_that_a_recovery_gave_up_is_warned_of_and_can_be_exported_and_gone_back_to` failed once under load: `export --offline --seal` said "a saved
checkpoint" of one that a recovery had given up. With 0.4 s added to each sync of that peer's vote file, it failed four times of four.

## Cause

A peer writes an order to its log first, and then to its vote file. In between, or after a kill in between, the vote file still names the old checkpoint as saved. A peer that
starts allows for that, and the visitor did not.

## Fix

The visitor allows for it too, in `own_disk` of `crates/node/src/visit.rs`.

## Tests

`a_checkpoint_that_was_given_up_is_not_called_saved_by_a_disk_that_has_the_order_only_in_its_log`, in `crates/cli/tests/organiser/orders.rs`. With the slow
syncs, the first test now passed five times of five.

## Cost

In that moment, a checkpoint that the order keeps is called unconfirmed too.
