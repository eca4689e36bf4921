# WRONG 610: a forced order from a backup loses an amendment, and only warns

**Fixed.** It lists the amendments that the run would have, and orders nothing until the organiser vouches for them.

## How it showed

A review of the fix for [WRONG 231](wrong-231-order-puts-amendments-out-of-force.md) found it. An amendment was confirmed after a backup of the organiser's folder, while one peer was off.
`recover --force --yes` from the backup, with that peer alone, succeeded, and the run had its old settings.

## Cause

The backup and that peer are just as they would be had nothing been amended. The command could not know, and went ahead.

## Fix

If the key's folder is a copy, and a quorum may have gone on without the peers in reach, the order needs `--vouch`. The refusal says to keep the trainers stopped until a missing amendment has been given again.
An offline key's answer says whether its folder is a copy.

## Tests

`a_backup_asks_before_its_order_gives_up_amendments_that_nothing_in_reach_has`, in `crates/cli/tests/organiser/amendments.rs`.

## Cost

Such an order takes one more option. Nothing can bring back an amendment of which no trace is in reach, and a folder that does not know that it is a copy does not ask.
