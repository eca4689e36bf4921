# WRONG 41: `recover` warned of the loss of epochs that a rollback had undone

**Fixed.** A floor from before the last rollback is no late floor.

## How it showed

A tester of the operator's tools found it at 69f08a4, on real processes. Epoch 40 was saved. A rollback to 5 and then a recovery each arrived as voters died, so no anchor followed either.
The next `recover` said that it gives up the saved epoch 40, advised waiting for a holder, and refused without `--force`. Nothing was lost.

## Cause

A peer notes the floor that an order overrules, as its [late floor](lost-18-recovery-puts-the-floor-back.md#the-late-floor), and keeps it until the next anchor. It hid that only while the newest order was the rollback itself.

## Fix

`AnchorLog::late_floor` gives none whose era is before the last rollback's (`crates/protocol/src/anchor/log/late_floor.rs`).

## Tests

`what_a_rollback_has_undone_is_not_the_late_floor_of_a_recovery_that_follows_it`, in `crates/protocol/src/client/tests/in_time.rs`, failed before.

## Attacks

At cdce093 a tester gave a rollback and two recoveries with no anchor between. There was no false alarm, and the undone epochs stayed undone.

## Cost

None.
