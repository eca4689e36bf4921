# LOST 280: with the key offline, a forced order's spare copy is kept beside the only one

**Open.** The command now says to copy the file elsewhere, which is no fix.

## How it showed

An independent test of the organiser's orders ran `rollback --force --offline` from the folder of the target's only holder. That folder was lost as the order spread, and both copies with it.

## Cause

The spare copy goes into `--dir`, which with `--offline` is a peer's folder.

## Tests

`an_offline_order_keeps_its_spare_copy_outside_the_holders_folder`, in `crates/cli/tests/organiser/orders.rs`, is expected to fail.

## What is left

Have the organiser name a folder on another disk, before anything is delivered.
