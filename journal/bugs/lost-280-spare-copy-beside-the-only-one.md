# LOST 280: with the key offline, a forced order's spare copy is kept beside the only one

**Fixed.** The command refuses to keep its spare beside the only copy, and `--spare` names another folder.

## How it showed

An independent test of the organiser's orders ran `rollback --force --offline` from the folder of the target's only holder. That folder was lost as the order spread, and both copies with it.

## Cause

The spare copy goes into `--dir`, which with `--offline` is a peer's folder.
The organiser's folder may hold the first peer's too, and then the key need not be offline.

## Fix

If fewer than two peers have the state, and `--dir` or its `first-peer` is one, the order needs `--spare FOLDER`, outside `--dir`. With the key offline that is checked before the request is printed too.
A recovery that keeps the floor is exempt: it rules out no other disk's state, so a lost disk costs what it would have cost without it.

## Tests

`a_forced_rollback_keeps_its_spare_copy_outside_the_only_holders_folder`, in `crates/cli/tests/organiser/orders.rs`.

## Cost, and what is left

One more option. A folder that the organiser names is taken even on the holder's file system, with a warning, since a machine may have no other.
The command knows nothing of the disks of peers whose folders it was not given.
